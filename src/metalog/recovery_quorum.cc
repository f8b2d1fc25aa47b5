#include "metalog/recovery_quorum.h"

#include <algorithm>

#include "config/cluster_config.h"

namespace stripeline::metalog {

absl::Status CheckRecoveryQuorum(const std::vector<pb::MemberStatus>& voters, RecoveryMode mode) {
  const auto reachable_count = std::ssize(voters);
  const auto verified_count = std::ranges::count_if(voters, &pb::MemberStatus::is_verified);
  const auto joined_count = std::ranges::count_if(voters, &pb::MemberStatus::has_joined);
  const auto pristine_count = std::ranges::count_if(voters, &pb::MemberStatus::is_pristine);
  if (verified_count >= kCommitQuorum || pristine_count == kMetaVoterCount) return absl::OkStatus();

  // An empty log would start a new cluster, which every node refuses, and outrank the real one.
  const auto has_log = [](const pb::MemberStatus& voter) { return voter.position().index() > 0; };
  if (mode == RecoveryMode::kForced && std::ranges::none_of(voters, has_log)) {
    return absl::UnavailableError(absl::StrFormat(
        "no reachable voter holds metadata: reachable_voters=%d; start a voter that does, or "
        "restore a backup",
        reachable_count));
  }

  int required_reachable = kMetaVoterCount;
  if (mode == RecoveryMode::kOneVoterAbsent) required_reachable = kMetaVoterCount - 1;
  if (mode == RecoveryMode::kForced) required_reachable = kCommitQuorum;
  const int required_joined = mode == RecoveryMode::kForced ? 0 : kCommitQuorum;
  if (reachable_count >= required_reachable && joined_count >= required_joined) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(absl::StrFormat(
      "no metadata recovery quorum: reachable_voters=%d (required %d) voters_with_data=%d "
      "(required %d, or a new cluster with all %d voters reachable)",
      reachable_count, required_reachable, joined_count, required_joined, kMetaVoterCount));
}

pb::Generation MakeGeneration(uint64_t number, const std::vector<pb::MemberStatus>& voters,
                              RecoveryMode mode) {
  const pb::MemberStatus& source =
      *std::ranges::max_element(voters, IsBefore, &pb::MemberStatus::position);
  pb::Generation generation;
  generation.set_number(number);
  *generation.mutable_base() = source.position();
  generation.set_source(source.name());
  generation.set_is_forced(mode == RecoveryMode::kForced);
  for (const pb::MemberStatus& voter : voters) {
    pb::Generation::Member* member = generation.add_members();
    member->set_name(voter.name());
    member->set_incarnation(voter.incarnation());
  }
  return generation;
}

}  // namespace stripeline::metalog
