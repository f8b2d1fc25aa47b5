#pragma once

// The guard's rules: which voters may start a generation, and from which log. Free of I/O.
// models/guard.pml checks them.

#include <cstdint>
#include <vector>

#include "base/status.h"
#include "metalog/log_entry.h"

namespace stripeline::metalog {

enum class RecoveryMode : uint8_t {
  // Every voter must answer, unless three are verified.
  kAllVoters,
  // One voter may be absent; used after waiting for it.
  kOneVoterAbsent,
  // The operator accepts the loss of acknowledged writes: three voters, one with a log, suffice.
  kForced,
};

// Returns OK if the most advanced of `voters` holds every acknowledged entry, provided that at most
// two voters are absent, empty or rolled back. Otherwise returns Unavailable with the reason.
absl::Status CheckRecoveryQuorum(const std::vector<pb::MemberStatus>& voters, RecoveryMode mode);

// Returns the generation `number` of `voters` (not empty), based on the most advanced log.
pb::Generation MakeGeneration(uint64_t number, const std::vector<pb::MemberStatus>& voters,
                              RecoveryMode mode);

}  // namespace stripeline::metalog
