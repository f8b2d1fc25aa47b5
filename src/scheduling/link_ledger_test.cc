#include "scheduling/link_ledger.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/units.h"

namespace stripeline {
namespace {

constexpr double kUplinkRate = 10e6;

class LinkLedgerTest : public testing::Test {
 protected:
  // Returns a grant with `fraction` of the highest speed that fits.
  Grant AcquireGrant(const std::vector<Flow>& flows, double fraction = 1) {
    Grant grant = ledger_.CreateGrant(flows);
    ledger_.RaiseSpeed(grant, fraction * ledger_.GetReachableSpeed(grant, 1000).plans_per_s);
    return grant;
  }

  // Rack r has the nodes 2r and 2r + 1.
  Topology topology_ = *BuildTopology(
      {{.count = 3, .nodes_per_rack = 2, .node_rate = 100e6, .uplink_rate = kUplinkRate}});
  LinkLedger ledger_{topology_, {}};
  const std::vector<Flow> crossing_ = {{.source = 0, .destination = 2, .bytes = kMiB}};
  const LinkId uplink_ = GetUplinkOut(0);
};

TEST_F(LinkLedgerTest, GrantsMostOfTheCapAndNoMore) {
  const Grant grant = AcquireGrant(crossing_);
  const FlowGrant& flow = grant.flows.at(0);
  EXPECT_GT(flow.rate, 0.9 * topology_.link_cap(uplink_));
  EXPECT_LE(flow.rate + GetForwardAllowance(flow.cost, flow.rate) + ledger_.GetControlRate(uplink_),
            topology_.link_cap(uplink_));
  EXPECT_EQ(AcquireGrant(crossing_).plans_per_s, 0);
}

TEST(LinkLedgerFrameTest, ASlowFlowShortensTheFramesOfItsPlanBetweenFastRacks) {
  const Topology topology =
      *BuildTopology({{.count = 2, .nodes_per_rack = 2, .node_rate = 1e9, .uplink_rate = 1e9},
                      {.count = 1, .nodes_per_rack = 2, .node_rate = 1e6, .uplink_rate = 1e6}});
  const LinkLedger ledger(topology, {});
  std::vector<Flow> flows = {{.source = 0, .destination = 1, .bytes = kMiB},
                             {.source = 1, .destination = 2, .bytes = kMiB}};
  EXPECT_EQ(ledger.CreateGrant(flows).flows[1].cost.frame_segments, kMaxFrameSegments);
  flows.push_back({.source = 1, .destination = 4, .bytes = kMiB});
  const Grant grant = ledger.CreateGrant(flows);
  EXPECT_EQ(grant.flows[0].cost.frame_segments, kMaxFrameSegments);
  EXPECT_EQ(grant.flows[1].cost.frame_segments, 2);
  EXPECT_EQ(grant.flows[2].cost.frame_segments, 1);
}

TEST_F(LinkLedgerTest, LeavesAFixedReserveUnderAVerySmallCap) {
  for (const double cap : {7500.0, 1000.0}) {
    ASSERT_TRUE(topology_.SetClusterShare(cap / kUplinkRate).ok());
    ledger_.RefreshBudgets();
    EXPECT_GT(ledger_.GetBudget(uplink_), 0);
    EXPECT_LT(ledger_.GetBudget(uplink_), cap / 2);
  }
}

TEST_F(LinkLedgerTest, SmallBlocksMoveBudgetToTheControlReserve) {
  const double default_reserve = ledger_.GetControlRate(uplink_);
  const double default_budget = ledger_.GetBudget(uplink_);
  ledger_.SetMeanBlockBytes(64 * kMiB);
  EXPECT_EQ(ledger_.GetControlRate(uplink_), default_reserve);

  ledger_.SetMeanBlockBytes(64 * kKiB);
  const double added_reserve = ledger_.GetControlRate(uplink_) - default_reserve;
  EXPECT_GT(added_reserve, 4 * default_reserve);
  EXPECT_NEAR(default_budget - ledger_.GetBudget(uplink_), added_reserve, 10);

  ledger_.SetMeanBlockBytes(0);
  EXPECT_GT(ledger_.GetBudget(uplink_), default_budget / 2);
}

TEST(ControlReserveTest, ASlowUplinkHasRoomForTheMessagesAboutItsReplicas) {
  const auto get_slow_reserve = [](double fast_uplink_rate) {
    const Topology topology = *BuildTopology(
        {{.count = 1, .nodes_per_rack = 5, .node_rate = 100e6, .uplink_rate = 1e6},
         {.count = 9, .nodes_per_rack = 5, .node_rate = 100e6, .uplink_rate = fast_uplink_rate}});
    return LinkLedger(topology, {.mean_block_bytes = 512 * kKiB}).GetControlRate(GetUplinkIn(0));
  };
  EXPECT_EQ(get_slow_reserve(2e6), get_slow_reserve(1e6));
  EXPECT_GT(get_slow_reserve(10e6), 1.5 * get_slow_reserve(1e6));
}

TEST_F(LinkLedgerTest, ChargesAcknowledgementsToTheReverseDirection) {
  const Grant grant = AcquireGrant(crossing_);
  const FlowGrant& flow = grant.flows.at(0);
  EXPECT_GT(ledger_.GetCharge(GetUplinkIn(0)), flow.cost.reverse_ratio * flow.rate);
  EXPECT_EQ(ledger_.GetCharge(GetUplinkIn(2)), 0);
}

TEST_F(LinkLedgerTest, ALimitedGrantAdmitsAFlowInTheOppositeDirection) {
  const std::vector<Flow> opposite = {{.source = 2, .destination = 0, .bytes = kMiB}};
  Grant full = AcquireGrant(crossing_);
  EXPECT_EQ(AcquireGrant(opposite).plans_per_s, 0);
  ledger_.Release(full);
  const Grant limited = AcquireGrant(crossing_, 0.92);
  EXPECT_GT(AcquireGrant(opposite).plans_per_s, limited.plans_per_s);
}

TEST_F(LinkLedgerTest, HoldsAnAllowanceForOneWindowAfterRelease) {
  const TimePoint start = TimePoint() + 10s;
  ledger_.AdvanceTime(start);
  Grant grant = AcquireGrant(crossing_);
  const double allowance = ledger_.GetPeakAllowance(uplink_);
  ASSERT_GT(allowance, 0);
  ledger_.Release(grant);
  ledger_.Release(grant);
  ledger_.AdvanceTime(start + 1s);
  EXPECT_DOUBLE_EQ(ledger_.GetCharge(uplink_), allowance);
  ledger_.AdvanceTime(start + 2s);
  EXPECT_EQ(ledger_.GetCharge(uplink_), 0);
}

TEST_F(LinkLedgerTest, KeepsALoweredRateChargedUntilConfirmed) {
  Grant grant = AcquireGrant(crossing_);
  ASSERT_TRUE(topology_.SetClusterShare(0.1).ok());
  ledger_.RefreshBudgets();
  grant.flows.at(0).rate /= 4;
  EXPECT_TRUE(ledger_.IsOverloaded(uplink_));
  for (FlowGrant& flow : grant.flows) ledger_.ConfirmDecrease(flow);
  EXPECT_FALSE(ledger_.IsOverloaded(uplink_));
}

TEST_F(LinkLedgerTest, YieldsToCustomersWithoutStopping) {
  const double idle_budget = ledger_.GetBudget(uplink_);
  ledger_.SetCustomerLoad(uplink_, 0.4 * kUplinkRate);
  EXPECT_EQ(ledger_.GetBudget(uplink_), idle_budget);
  ledger_.SetCustomerLoad(uplink_, 0.7 * kUplinkRate);
  EXPECT_NEAR(ledger_.GetBudget(uplink_), 0.1 * kUplinkRate, 1);
  ledger_.SetCustomerLoad(uplink_, kUplinkRate);
  EXPECT_GT(ledger_.GetBudget(uplink_), 0);
  EXPECT_LT(ledger_.GetBudget(uplink_), 0.25 * idle_budget);
}

TEST_F(LinkLedgerTest, FindsFlowsWhoseDataOrAcknowledgementsQueueBehindUploads) {
  ledger_.SetCustomerLoad(GetUplinkOut(0), kUplinkRate);
  ledger_.SetCustomerLoad(GetUplinkIn(0), 0.4 * kUplinkRate);
  EXPECT_FALSE(ledger_.IsBehindUploads(0, 2));
  ledger_.SetCustomerLoad(GetUplinkIn(0), 0.9 * kUplinkRate);
  EXPECT_TRUE(ledger_.IsBehindUploads(0, 2));
  EXPECT_TRUE(ledger_.IsBehindUploads(2, 0));
  EXPECT_FALSE(ledger_.IsBehindUploads(0, 1));
  EXPECT_FALSE(ledger_.IsBehindUploads(2, 4));
}

TEST_F(LinkLedgerTest, UsesTheOverridingShare) {
  const LinkLedger repair_ledger(topology_, {.share_override = 0.1});
  EXPECT_DOUBLE_EQ(repair_ledger.GetCap(uplink_), 0.1 * kUplinkRate);
  EXPECT_LT(repair_ledger.GetBudget(uplink_), 0.1 * kUplinkRate);
}

}  // namespace
}  // namespace stripeline
