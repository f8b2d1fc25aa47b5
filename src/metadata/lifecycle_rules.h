#pragma once

// When the rules of a bucket's lifecycle configuration are due. As in S3, an object expires and an
// upload is aborted at the first midnight (UTC) at which it has the rule's age.

#include <cstdint>
#include <optional>
#include <string_view>

#include "proto/lifecycle.pb.h"

namespace stripeline {

struct DueRule {
  int64_t due_unix_ms = 0;
  const proto::LifecycleRule* rule = nullptr;
};

// Return the time from which the age counts.
int64_t GetAgeOrigin(const proto::ObjectRecord& object);
int64_t GetAgeOrigin(const proto::UploadRecord& upload);

// Return the enabled rule that is due first.
std::optional<DueRule> FindExpiration(const proto::LifecycleConfiguration& lifecycle,
                                      std::string_view key, uint64_t size,
                                      int64_t age_origin_unix_ms);
std::optional<DueRule> FindUploadAbort(const proto::LifecycleConfiguration& lifecycle,
                                       std::string_view key, int64_t age_origin_unix_ms);

// Returns the latest write time for which `rule` demands a transition at `now_unix_ms`, or 0.
int64_t GetTransitionCutoff(const proto::LifecycleConfiguration& lifecycle,
                            const proto::LifecycleRule& rule, int64_t now_unix_ms);

// Returns whether an enabled rule expires objects or aborts uploads.
bool HasRemovalRules(const proto::LifecycleConfiguration& lifecycle);

}  // namespace stripeline
