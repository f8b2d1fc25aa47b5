#include "metalog/recovery_quorum.h"

#include <gtest/gtest.h>

#include "base/version.h"

namespace stripeline::metalog {
namespace {

// One letter for each reachable voter: verified, joined, restored, empty or pristine.
bool HasQuorum(std::string_view states, RecoveryMode mode) {
  std::vector<pb::MemberStatus> voters;
  for (const char state : states) {
    pb::MemberStatus& voter = voters.emplace_back();
    voter.set_is_verified(state == 'v');
    voter.set_has_joined(state == 'v' || state == 'j');
    voter.set_is_pristine(state == 'p');
    voter.mutable_position()->set_index(voter.has_joined() || state == 'r' ? 1 : 0);
  }
  return CheckRecoveryQuorum(voters, mode).ok();
}

TEST(RecoveryQuorumTest, AcceptsAtOnce) {
  for (const char* states : {"vvv", "vvve", "vvvj", "jjjjj", "jjjee", "ppppp"}) {
    EXPECT_TRUE(HasQuorum(states, RecoveryMode::kAllVoters)) << states;
  }
}

TEST(RecoveryQuorumTest, AcceptsAfterWaitingForTheFifthVoterUnlessAllAreRequired) {
  for (const char* states : {"jjjj", "vvjj"}) {
    EXPECT_FALSE(HasQuorum(states, GetModeAfterTimeout({.require_all_voters = true}))) << states;
    EXPECT_FALSE(HasQuorum(states, GetModeAfterTimeout({}))) << states;
    EXPECT_TRUE(HasQuorum(states, GetModeAfterTimeout({.require_all_voters = false}))) << states;
  }
}

TEST(RecoveryQuorumTest, AcceptsOnlyWhenForced) {
  for (const char* states : {"jjj", "jjje", "vvj", "vvee", "jjeee", "jjppp", "reeee", "rpp"}) {
    EXPECT_FALSE(HasQuorum(states, RecoveryMode::kOneVoterAbsent)) << states;
    EXPECT_TRUE(HasQuorum(states, RecoveryMode::kForced)) << states;
  }
  EXPECT_FALSE(HasQuorum("vv", RecoveryMode::kForced));
}

TEST(RecoveryQuorumTest, RefusesToForceWithoutAnyLog) {
  for (const char* states : {"eee", "eeeee", "ppppe", "pppp"}) {
    EXPECT_FALSE(HasQuorum(states, RecoveryMode::kOneVoterAbsent)) << states;
    EXPECT_FALSE(HasQuorum(states, RecoveryMode::kForced)) << states;
  }
}

std::vector<pb::MemberStatus> MakeJoinedVoters(std::string_view cluster_ids) {
  std::vector<pb::MemberStatus> voters;
  for (const char cluster_id : cluster_ids) {
    pb::MemberStatus& voter = voters.emplace_back();
    voter.set_has_joined(true);
    voter.mutable_position()->set_index(voters.size());
    if (cluster_id != '-') voter.set_cluster_id(std::string(1, cluster_id));
  }
  return voters;
}

TEST(RecoveryQuorumTest, NeverMixesClusters) {
  for (const RecoveryMode mode : {RecoveryMode::kAllVoters, RecoveryMode::kForced}) {
    EXPECT_TRUE(CheckRecoveryQuorum(MakeJoinedVoters("-aa-a"), mode).ok());
    EXPECT_FALSE(CheckRecoveryQuorum(MakeJoinedVoters("aaaab"), mode).ok());
    EXPECT_FALSE(CheckRecoveryQuorum(MakeJoinedVoters("--a-b"), mode).ok());
  }
}

TEST(RecoveryQuorumTest, CountsNoVoterOfAnotherSetOrWithAStalledDisk) {
  std::vector<pb::MemberStatus> voters = MakeJoinedVoters("aaaaa");
  for (pb::MemberStatus& voter : voters) voter.set_voter_set("own");
  EXPECT_EQ(SelectEligibleVoters(voters, "own").size(), 5);
  voters[1].set_voter_set("other");
  EXPECT_EQ(SelectEligibleVoters(voters, "own").size(), 4);
  voters[0].set_is_disk_stalled(true);
  EXPECT_EQ(SelectEligibleVoters(voters, "own").size(), 3);
}

TEST(RecoveryQuorumTest, CountsNoVoterOfAnOldReleaseOrBelowTheClusterVersion) {
  std::vector<pb::MemberStatus> voters = MakeJoinedVoters("aaa");
  voters[1].set_voter_set("own");
  voters[2].set_voter_set("own");
  voters[2].set_protocol_version(kProtocolVersion);
  voters[2].set_cluster_version(kPreviousProtocolVersion);
  EXPECT_EQ(SelectEligibleVoters(voters, "own").size(), 2);
  voters[2].set_cluster_version(kProtocolVersion);
  EXPECT_EQ(SelectEligibleVoters(voters, "own").size(), 1);
}

TEST(RecoveryQuorumTest, WaitsForTheFifthVoterIfTheLatestLogLacksAWitnessedEntry) {
  std::vector<pb::MemberStatus> voters = MakeJoinedVoters("aaaa");
  voters.front().set_lacks_witnessed_entry(true);
  EXPECT_TRUE(CheckRecoveryQuorum(voters, RecoveryMode::kOneVoterAbsent).ok());
  voters.back().set_lacks_witnessed_entry(true);
  EXPECT_FALSE(CheckRecoveryQuorum(voters, RecoveryMode::kOneVoterAbsent).ok());
  EXPECT_TRUE(CheckRecoveryQuorum(voters, RecoveryMode::kForced).ok());
}

TEST(RecoveryQuorumTest, WaitsIfAnyCopyOfTheLatestLogLacksAWitnessedEntry) {
  std::vector<pb::MemberStatus> voters = MakeJoinedVoters("aaaa");
  *voters.front().mutable_position() = voters.back().position();
  voters.back().set_lacks_witnessed_entry(true);
  EXPECT_FALSE(CheckRecoveryQuorum(voters, RecoveryMode::kOneVoterAbsent).ok());
}

TEST(RecoveryQuorumTest, PrefersAVerifiedSourceOnlyAmongEqualLogs) {
  std::vector<pb::MemberStatus> voters(2);
  voters[0].set_name("restarted");
  voters[1].set_name("verified");
  voters[1].set_is_verified(true);
  EXPECT_EQ(MakeGeneration(1, voters, RecoveryMode::kAllVoters).source(), "verified");
  voters[0].mutable_position()->set_index(1);
  EXPECT_EQ(MakeGeneration(1, voters, RecoveryMode::kAllVoters).source(), "restarted");
}

TEST(RecoveryQuorumTest, PrefersALaterGenerationToALongerLog) {
  std::vector<pb::MemberStatus> voters;
  for (const auto& [generation, index] : {std::pair(1, 90), std::pair(2, 11), std::pair(2, 10)}) {
    pb::MemberStatus& voter = voters.emplace_back();
    voter.set_name(absl::StrCat("meta", voters.size()));
    voter.mutable_position()->set_generation(generation);
    voter.mutable_position()->set_index(index);
  }
  const pb::Generation generation = MakeGeneration(3, voters, RecoveryMode::kAllVoters);
  EXPECT_EQ(generation.source(), "meta2");
  EXPECT_EQ(generation.base().index(), 11);
  EXPECT_EQ(generation.members_size(), 3);
}

}  // namespace
}  // namespace stripeline::metalog
