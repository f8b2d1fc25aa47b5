#include "scheduling/repair_shares.h"

#include <gtest/gtest.h>

#include <array>

namespace stripeline {
namespace {

constexpr double kRate = 1000;

class RepairSharesTest : public testing::Test {
 protected:
  double GetShare(RepairShares::Options options, ShareClaim claim, RepairShares::LinkLoad load) {
    RepairShares shares(topology_, options);
    shares.CountPlan(flows_, claim, 1);
    shares.UpdateLoads([&](LinkId) { return load; });
    return shares.GetShare(GetUplinkOut(0));
  }
  double GetUrgentShare(RepairShares::Options options, double other_rate) {
    return GetShare(options, ShareClaim::kUrgent,
                    {.customer_rate = other_rate / 2, .archival_rate = other_rate / 2});
  }

  Topology topology_ =
      BuildTopology({{.count = 3, .nodes_per_rack = 1, .node_rate = kRate, .uplink_rate = kRate}})
          .value();
  std::array<Flow, 1> flows_ = {Flow{.source = 0, .destination = 1}};
  RepairShares::Options defaults_{.base_share = 0.2, .urgent_share = 0.5, .headroom_fraction = 0.8};
};

TEST_F(RepairSharesTest, OnlyTheLinksOfAnUrgentPlanOfferMore) {
  RepairShares shares(topology_, defaults_);
  shares.UpdateLoads([](LinkId) { return RepairShares::LinkLoad(); });
  shares.CountPlan(flows_, ShareClaim::kUrgent, 1);
  EXPECT_EQ(shares.GetShare(GetUplinkOut(0)), 0.5);
  EXPECT_EQ(shares.GetShare(GetNodeInLink(1)), 0.5);
  EXPECT_EQ(shares.GetShare(GetUplinkIn(0)), 0.2);
  EXPECT_EQ(shares.GetShare(GetDiskLink(0)), 0.2);
  shares.CountPlan(flows_, ShareClaim::kUrgent, -1);
  EXPECT_EQ(shares.GetShare(GetUplinkOut(0)), 0.2);
}

TEST_F(RepairSharesTest, UrgentRepairYieldsDownToTheBaseShare) {
  EXPECT_EQ(GetUrgentShare(defaults_, 250), 0.5);
  EXPECT_NEAR(GetUrgentShare(defaults_, 450), 0.34, 1e-9);
  EXPECT_EQ(GetUrgentShare(defaults_, 900), 0.2);
}

TEST_F(RepairSharesTest, CompactionAddsOnlyWhatArchivalLeavesOfItsShare) {
  EXPECT_EQ(GetShare(defaults_, ShareClaim::kIdle, {}), 0.5);
  EXPECT_EQ(GetShare(defaults_, ShareClaim::kBase, {}), 0.2);
  EXPECT_NEAR(GetShare(defaults_, ShareClaim::kIdle, {.customer_rate = 490}), 0.3, 1e-9);
  ASSERT_TRUE(topology_.SetClusterShare(0.11).ok());
  EXPECT_NEAR(GetShare(defaults_, ShareClaim::kIdle, {}), 0.3, 1e-9);
  EXPECT_EQ(GetShare(defaults_, ShareClaim::kIdle, {.archival_rate = 110}), 0.2);
}

TEST_F(RepairSharesTest, AConfiguredShareIsTheCapWhateverTheLoad) {
  for (const double share : {0.05, 0.9}) {
    const RepairShares::Options options{
        .base_share = share, .urgent_share = share, .headroom_fraction = 0.8};
    EXPECT_EQ(GetUrgentShare(options, 0), share);
    EXPECT_EQ(GetUrgentShare(options, 900), share);
    EXPECT_EQ(GetShare(options, ShareClaim::kIdle, {}), share);
  }
}

}  // namespace
}  // namespace stripeline
