#include "metalog/recovery_quorum.h"

#include <algorithm>
#include <utility>

#include "base/version.h"
#include "config/cluster_config.h"
#include "metalog/identity.h"

namespace stripeline::metalog {
namespace {

absl::Status CheckForcedQuorum(const std::vector<pb::MemberStatus>& voters) {
  // An empty log would start a new cluster, which every node refuses, and outrank the real one.
  const auto has_log = [](const pb::MemberStatus& voter) { return voter.position().index() > 0; };
  if (std::ranges::none_of(voters, has_log)) {
    return absl::UnavailableError(absl::StrFormat(
        "no reachable voter holds metadata: reachable_voters=%d; start a voter that does, or "
        "restore a backup",
        voters.size()));
  }
  if (voters.size() >= kCommitQuorum) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("too few voters for a forced recovery: reachable_voters=%d (required %d)",
                      voters.size(), kCommitQuorum));
}

// Among equal logs it prefers a verified voter: one that has just restarted may do so again.
const pb::MemberStatus& GetMostRecent(const std::vector<pb::MemberStatus>& voters) {
  return *std::ranges::max_element(voters, {}, [](const pb::MemberStatus& voter) {
    return std::pair(GetOrder(voter.position()), voter.is_verified());
  });
}

}  // namespace

RecoveryMode GetModeAfterTimeout(const MetalogOptions& options) {
  return options.require_all_voters ? RecoveryMode::kAllVoters : RecoveryMode::kOneVoterAbsent;
}

absl::Status CheckVoterEligibility(const pb::MemberStatus& voter,
                                   const std::vector<pb::MemberStatus>& voters,
                                   const std::string& voter_set) {
  if (voter.is_disk_stalled()) {
    return absl::UnavailableError(absl::StrCat("the disk of ", voter.name(), " is stalled"));
  }
  if (voter.voter_set().empty()) {
    return absl::FailedPreconditionError(voter.name() + kUnsupportedReleaseMessage);
  }
  for (const pb::MemberStatus& other : voters) {
    if (std::max(voter.protocol_version(), kPreviousProtocolVersion) < other.cluster_version()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "%s runs an earlier version than this cluster: cluster_version=%d; install %s on its "
          "machine and restart it",
          voter.name(), other.cluster_version(), kVersion));
    }
  }
  if (voter.voter_set() == voter_set) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s is configured with other voters: voters=%s expected_voters=%s; restart all voters with "
      "the same configuration",
      voter.name(), voter.voter_set(), voter_set));
}

std::vector<pb::MemberStatus> SelectEligibleVoters(const std::vector<pb::MemberStatus>& voters,
                                                   const std::string& voter_set) {
  std::vector<pb::MemberStatus> eligible_voters;
  for (const pb::MemberStatus& voter : voters) {
    if (CheckVoterEligibility(voter, voters, voter_set).ok()) eligible_voters.push_back(voter);
  }
  return eligible_voters;
}

absl::Status CheckRecoveryQuorum(const std::vector<pb::MemberStatus>& voters, RecoveryMode mode) {
  if (const auto common_id = GetCommonClusterId(voters); !common_id.ok()) {
    return absl::UnavailableError(absl::StrCat(
        common_id.status().message(), "; stop the voter that has the wrong data directory"));
  }
  const auto verified_count = std::ranges::count_if(voters, &pb::MemberStatus::is_verified);
  const auto joined_count = std::ranges::count_if(voters, &pb::MemberStatus::has_joined);
  const auto pristine_count = std::ranges::count_if(voters, &pb::MemberStatus::is_pristine);
  if (verified_count >= kCommitQuorum || pristine_count == kMetaVoterCount ||
      (voters.size() == kMetaVoterCount && joined_count >= kCommitQuorum)) {
    return absl::OkStatus();
  }
  if (mode == RecoveryMode::kOneVoterAbsent && joined_count == kMetaVoterCount - 1) {
    // A voter that has copied the latest log has not necessarily heard from the client since.
    const auto is_incomplete = [&latest = GetMostRecent(voters)](const pb::MemberStatus& voter) {
      return voter.lacks_witnessed_entry() && !IsBefore(voter.position(), latest.position());
    };
    if (std::ranges::none_of(voters, is_incomplete)) return absl::OkStatus();
    return absl::UnavailableError(
        "no metadata recovery quorum: a client has seen acknowledged writes that the four "
        "reachable voters lack. Start the fifth voter, or see `stripeline metadata force-recover`");
  }
  if (mode == RecoveryMode::kForced) return CheckForcedQuorum(voters);
  return absl::UnavailableError(absl::StrFormat(
      "no metadata recovery quorum: reachable_voters=%d voters_with_data=%d; expected all five "
      "voters, three of them with data%s. Start every voter, with an empty data directory if its "
      "disk is lost, on a new machine with its name and address if need be. Otherwise run "
      "`stripeline metadata force-recover --accept-data-loss`, then `stripeline fsck`",
      voters.size(), joined_count,
      mode == RecoveryMode::kOneVoterAbsent ? ", or four with data" : ""));
}

pb::Generation MakeGeneration(uint64_t number, const std::vector<pb::MemberStatus>& voters,
                              RecoveryMode mode) {
  const pb::MemberStatus& source = GetMostRecent(voters);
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
