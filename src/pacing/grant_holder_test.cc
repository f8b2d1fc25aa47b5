#include "pacing/grant_holder.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

constexpr GrantLease kFirst{.epoch = 1, .session = 1};
constexpr GrantLease kSecond{.epoch = 1, .session = 2};
constexpr TimePoint kStart(100s);

TEST(GrantHolderTest, HoldsNothingAtFirst) { EXPECT_FALSE(GrantHolder().Holds({}, kStart)); }

TEST(GrantHolderTest, LeaseRunsFromTheRequest) {
  GrantHolder holder;
  holder.ApplyRenewal(kFirst, kStart, 2s, kStart + 1s);
  EXPECT_TRUE(holder.Holds(kFirst, kStart + 1999ms));
  EXPECT_FALSE(holder.Holds(kSecond, kStart));
  EXPECT_FALSE(holder.Holds(kFirst, kStart + 2s));
}

TEST(GrantHolderTest, ASessionOutlastsOnlyAShortLapse) {
  GrantHolder holder;
  holder.ApplyRenewal(kFirst, kStart, 2s, kStart);
  EXPECT_TRUE(holder.HasSession(kFirst, kStart + 5s));
  EXPECT_EQ(holder.GetLease(kStart + 2s + kMaxLeaseLapse), GrantLease{});
  holder.ApplyRenewal(kFirst, kStart + 4s, 2s, kStart + 5s);
  EXPECT_TRUE(holder.Holds(kFirst, kStart + 5s));
  EXPECT_EQ(holder.GetLapseTime(kStart + 5500ms), 3s);
  EXPECT_EQ(holder.GetLapseTime(kStart + 7s), 4s);
}

TEST(GrantHolderTest, ALateReplyDoesNotReviveAReplacedSession) {
  GrantHolder holder;
  holder.ApplyRenewal(kSecond, kStart + 500ms, 2s, kStart + 1s);
  holder.ApplyRenewal(kFirst, kStart, 2s, kStart + 1s);
  EXPECT_EQ(holder.GetLease(kStart + 1s), kSecond);
}

}  // namespace
}  // namespace stripeline
