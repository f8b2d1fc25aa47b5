#include "metalog/recovery_quorum.h"

#include <gtest/gtest.h>

namespace stripeline::metalog {
namespace {

// One letter for each reachable voter: verified, joined, restored, empty or pristine.
std::vector<pb::MemberStatus> MakeVoters(std::string_view states) {
  std::vector<pb::MemberStatus> voters;
  for (const char state : states) {
    pb::MemberStatus& voter = voters.emplace_back();
    voter.set_is_verified(state == 'v');
    voter.set_has_joined(state == 'v' || state == 'j');
    voter.set_is_pristine(state == 'p');
    voter.mutable_position()->set_index(voter.has_joined() || state == 'r' ? 1 : 0);
  }
  return voters;
}

bool HasQuorum(std::string_view states, RecoveryMode mode) {
  return CheckRecoveryQuorum(MakeVoters(states), mode).ok();
}

TEST(RecoveryQuorumTest, AcceptsThreeVerifiedOrAllVoters) {
  for (const char* states : {"vvv", "vvve", "vvvj", "jjjjj", "jjjee", "ppppp"}) {
    EXPECT_TRUE(HasQuorum(states, RecoveryMode::kSafe)) << states;
    EXPECT_FALSE(MakeGeneration(1, MakeVoters(states)).is_forced()) << states;
  }
}

TEST(RecoveryQuorumTest, AcceptsFourVotersOnlyIfConfiguredAndFreezesDeletes) {
  for (const char* states : {"jjjj", "vvjj"}) {
    EXPECT_FALSE(HasQuorum(states, RecoveryMode::kSafe)) << states;
    EXPECT_TRUE(HasQuorum(states, RecoveryMode::kOneVoterAbsent)) << states;
    EXPECT_TRUE(MakeGeneration(1, MakeVoters(states)).is_forced()) << states;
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

TEST(RecoveryQuorumTest, PrefersALaterGenerationToALongerLog) {
  std::vector<pb::MemberStatus> voters;
  for (const auto& [generation, index] : {std::pair(1, 90), std::pair(2, 11), std::pair(2, 10)}) {
    pb::MemberStatus& voter = voters.emplace_back();
    voter.set_name(absl::StrCat("meta", voters.size()));
    voter.mutable_position()->set_generation(generation);
    voter.mutable_position()->set_index(index);
  }
  const pb::Generation generation = MakeGeneration(3, voters);
  EXPECT_EQ(generation.source(), "meta2");
  EXPECT_EQ(generation.base().index(), 11);
  EXPECT_EQ(generation.members_size(), 3);
}

}  // namespace
}  // namespace stripeline::metalog
