#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "metadata/reader.h"
#include "proto/lifecycle.pb.h"

namespace stripeline::metadata {

// Matches replicated blocks against the transition rules of their buckets. A packed block is due
// once a rule is for any of its objects, by the time of its last append.
class TransitionMatcher {
 public:
  TransitionMatcher(const Reader& state, int64_t now_unix_ms)
      : state_(state), now_unix_ms_(now_unix_ms) {}

  // Sets `is_transition_due` or `due_prefixes` of `cold`, if any.
  void Match(const proto::BlockRecord& block, const proto::UnarchivedRecord& entry,
             proto::ColdBlock& cold);

 private:
  const proto::LifecycleConfiguration& GetLifecycle(std::string_view bucket);

  const Reader& state_;
  const int64_t now_unix_ms_;
  std::map<std::string, proto::LifecycleConfiguration, std::less<>> lifecycles_;  // By bucket.
};

}  // namespace stripeline::metadata
