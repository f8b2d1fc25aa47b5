#pragma once

#include <cstdint>

#include "client/meta_client.h"

namespace stripeline {

// What the archiver needs to know about the buckets' transition rules. The metadata groups match
// blocks against the rules themselves; see metadata/transitions.h.
struct TransitionSummary {
  int64_t written_before_unix_ms = 0;  // No rule is due for a later block. 0 if none is due at all.
  int64_t day_ms = 0;                  // The shortest of the buckets with a rule that is due.
  int64_t bucket_count = 0;            // With or without rules.
};

Task<absl::StatusOr<TransitionSummary>> FetchTransitionSummary(MetaClient& root,
                                                               int64_t now_unix_ms);

}  // namespace stripeline
