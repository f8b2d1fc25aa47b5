#pragma once

#include <gtest/gtest.h>

#include <cstdint>

#include "planning/plan_flows.h"
#include "planning/plan_validator.h"
#include "planning/planner.h"
#include "pricing/link_prices.h"
#include "striping/cluster_test_support.h"

namespace stripeline {

// A test fixture that plans stripes on test_cluster::MakeUnevenTopology(), with the prices of a
// large batch whose bottlenecks are all the uplinks.
class PlannerFixture : public ::testing::Test {
 protected:
  PlannerFixture() { SetTopology(test_cluster::MakeUnevenTopology()); }

  void SetTopology(Topology topology) {
    topology_ = std::move(topology);
    prices_ = ComputeIdlePrices(topology_, topology_.GetLinkCaps());
    const double uplink_price = prices_[GetUplinkOut(0)] * 10;
    for (const LinkId link : topology_.links()) {
      prices_[link] = IsUplink(link) ? uplink_price : prices_[link] / 100;
    }
    context_.prices = prices_;
  }

  NodeId GetNode(RackId rack, size_t index) const {
    return topology_.nodes_in_rack(rack)[index % topology_.nodes_in_rack(rack).size()];
  }

  // Returns ten blocks. Block i is on nodes of the racks `get_racks(i)`.
  template <typename GetRacks>
  StripeBlocks MakeBlocks(const GetRacks& get_racks) const {
    StripeBlocks blocks;
    for (uint32_t input = 0; input < kStripeBlockCount; ++input) {
      const std::array<RackId, kReplicaCount> racks = get_racks(input);
      blocks[input].length = test_cluster::kBlockLength;
      for (size_t replica = 0; replica < kReplicaCount; ++replica) {
        blocks[input].holders[replica] = GetNode(racks[replica], input + replica);
      }
    }
    return blocks;
  }

  void ExpectValid(const Plan& plan) const {
    EXPECT_EQ(ValidatePlan(plan, topology_, context_.max_pieces_per_rack), absl::OkStatus())
        << FormatPlan(plan, topology_);
  }

  Plan MakePlan(const StripeBlocks& blocks, Strategy strategy = Strategy::kAuto) const {
    Plan plan = PlanStripe(strategy, blocks, context_, 1).value();
    ExpectValid(plan);
    return plan;
  }

  double CountCrossings(const Plan& plan) const {
    return static_cast<double>(ComputeCrossRackBytes(plan, topology_)) / test_cluster::kBlockLength;
  }

  // Returns the load of `link` in blocks.
  double GetLinkLoad(const Plan& plan, LinkId link) const {
    for (const LinkBytes& load : ComputeLinkBytes(plan, topology_)) {
      if (load.link == link) return static_cast<double>(load.bytes) / test_cluster::kBlockLength;
    }
    return 0;
  }

  Topology topology_;
  LinkPrices prices_;
  PlanningContext context_{.topology = &topology_, .peak_weight = 1e-3};
};

}  // namespace stripeline
