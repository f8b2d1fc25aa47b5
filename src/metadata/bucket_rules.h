#pragma once

#include <cstdint>
#include <string_view>

#include "metadata/reader.h"
#include "proto/lifecycle.pb.h"

namespace stripeline::metadata {

// What a change of an object needs to know about its bucket. See Transaction::GetBucketRules.
struct BucketRules {
  bool is_open = false;  // It exists, and no deletion has closed it.
  proto::LifecycleConfiguration lifecycle;
  int64_t retention_ms = 0;
};

BucketRules ReadBucketRules(const Reader& state, std::string_view bucket);

// A recovery may have brought back a rule that its owner had removed. So it *suspends* the removals
// by each configuration, until that is stored again or resumed.
bool IsLifecycleSuspended(const Reader& state, const proto::LifecycleConfiguration& lifecycle);

// Gives the lifecycle configuration of `bucket`, which the root is about to store, the root's
// recovery number.
void ConfirmLifecycle(const Reader& state, proto::BucketRecord& bucket,
                      const std::string& settings_id);

}  // namespace stripeline::metadata
