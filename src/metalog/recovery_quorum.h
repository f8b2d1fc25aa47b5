#pragma once

// The guard's rules: which voters may start a generation, and from which log. Free of I/O.
// models/guard.pml checks them.

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "metalog/log_entry.h"
#include "metalog/options.h"

namespace stripeline::metalog {

enum class RecoveryMode : uint8_t {
  // Every voter must answer, unless three are verified. Loses no acknowledged entry while at most
  // two disks are empty or rolled back.
  kAllVoters,
  // Also accepts four voters that all have data. Loses none unless two of those are rolled back
  // and no client reports a later entry.
  kOneVoterAbsent,
  // The operator accepts the loss of acknowledged writes: three voters, one with a log, suffice.
  kForced,
};

// Returns the mode that applies once the voters have waited for an absent one.
RecoveryMode GetModeAfterTimeout(const MetalogOptions& options);

// Returns OK if `voter`, one of `voters`, may count for a quorum of `voter_set`, a result of
// FormatVoterSet. Quorums of different sets need not intersect, and a voter below the cluster
// version would misread the state: FailedPrecondition. A stalled disk cannot store a promise:
// Unavailable.
absl::Status CheckVoterEligibility(const pb::MemberStatus& voter,
                                   const std::vector<pb::MemberStatus>& voters,
                                   const std::string& voter_set);

std::vector<pb::MemberStatus> SelectEligibleVoters(const std::vector<pb::MemberStatus>& voters,
                                                   const std::string& voter_set);

// Returns OK if `voters` may start a generation, otherwise Unavailable with the reason.
absl::Status CheckRecoveryQuorum(const std::vector<pb::MemberStatus>& voters, RecoveryMode mode);

// Returns the generation `number` of `voters` (not empty), based on the most advanced log.
pb::Generation MakeGeneration(uint64_t number, const std::vector<pb::MemberStatus>& voters,
                              RecoveryMode mode);

}  // namespace stripeline::metalog
