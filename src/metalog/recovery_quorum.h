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
  kSafe,
  // Also accepts four voters with data. See MetalogOptions::absent_voter_timeout.
  kOneVoterAbsent,
  // The operator accepts the loss of acknowledged writes: three voters, one with a log, suffice.
  kForced,
};

// Returns OK if `voters` may start a generation, otherwise Unavailable with the reason. In kSafe,
// the most advanced of them then holds every acknowledged entry, provided that at most two disks
// are empty or rolled back, however many voters are absent.
absl::Status CheckRecoveryQuorum(const std::vector<pb::MemberStatus>& voters, RecoveryMode mode);

// Returns the generation `number` of `voters` (not empty), based on the most advanced log. It is
// forced, and so freezes deletes, unless they are a quorum in kSafe.
pb::Generation MakeGeneration(uint64_t number, const std::vector<pb::MemberStatus>& voters);

}  // namespace stripeline::metalog
