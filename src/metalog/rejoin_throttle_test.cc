#include "metalog/rejoin_throttle.h"

#include <gtest/gtest.h>

namespace stripeline::metalog {
namespace {

class RejoinThrottleTest : public testing::Test {
 protected:
  void Join(const std::string& name, int incarnation) {
    pb::Generation generation;
    pb::Generation::Member* member = generation.add_members();
    member->set_name(name);
    member->set_incarnation(std::to_string(incarnation));
    throttle_.NoteGeneration(generation, now_);
  }

  Duration GetRequiredUptime(const std::string& name, int incarnation) const {
    pb::MemberStatus voter;
    voter.set_name(name);
    voter.set_incarnation(std::to_string(incarnation));
    return throttle_.GetRequiredUptime(voter, now_);
  }

  RejoinThrottle throttle_;
  TimePoint now_;
};

TEST_F(RejoinThrottleTest, DoublesTheUptimeOfOneVoterUntilItStaysUp) {
  int incarnation = 0;
  for (const Duration expected : {0s, 0s, 0s, 2s, 4s, 8s, 16s, 32s, 32s}) {
    EXPECT_EQ(GetRequiredUptime("meta0", ++incarnation), expected);
    now_ += expected;
    Join("meta0", incarnation);
    now_ += 10s;
  }
  EXPECT_EQ(GetRequiredUptime("meta0", incarnation), 0s);
  EXPECT_EQ(GetRequiredUptime("meta1", 1), 0s);
  now_ += 90s;
  EXPECT_EQ(GetRequiredUptime("meta0", incarnation + 1), 0s);
}

TEST_F(RejoinThrottleTest, CountsNoGenerationOfTheSameProcess) {
  for (int count = 0; count < 10; ++count) Join("meta0", 1);
  EXPECT_EQ(GetRequiredUptime("meta0", 2), 0s);
}

}  // namespace
}  // namespace stripeline::metalog
