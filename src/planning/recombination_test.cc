#include <gtest/gtest.h>

#include "planning/batch.h"
#include "planning/bounds.h"
#include "planning/planner_test_support.h"

namespace stripeline {
namespace {

using test_cluster::MakeRacks;

// Rack 16 holds every block. The outgoing uplinks of the slow racks 16 to 19 are the bottleneck.
class RecombinationTest : public PlannerFixture {
 protected:
  RecombinationTest() {
    for (RackId rack = 16; rack < 20; ++rack) prices_[GetUplinkOut(rack)] *= 20;
  }

  Plan PlanWithPartners(const std::array<RackId, kStripeBlockCount>& partners) const {
    return MakePlan(
        MakeBlocks([&](RackId input) { return std::array{16U, 16U, partners[input]}; }));
  }

  double CountSlowTransfers(const Plan& plan) const {
    double count = 0;
    for (RackId rack = 16; rack < 20; ++rack) count += GetLinkLoad(plan, GetUplinkOut(rack));
    return count;
  }

  static constexpr std::array<RackId, kStripeBlockCount> kTwoPartners = {17, 17, 17, 17, 18,
                                                                         18, 18, 18, 19, 19};
};

TEST_F(RecombinationTest, TwoPartnersCostTwoSlowAndTwoFastCrossings) {
  const Plan plan = PlanWithPartners(kTwoPartners);
  EXPECT_TRUE(GetPlanShape(plan).is_recombined);
  EXPECT_EQ(CountSlowTransfers(plan), 2);
  EXPECT_EQ(CountCrossings(plan), 4);
}

TEST_F(RecombinationTest, ThreePartnersCostOneMoreFastCrossing) {
  const Plan plan = PlanWithPartners({17, 17, 17, 17, 18, 18, 18, 19, 19, 19});
  EXPECT_EQ(CountSlowTransfers(plan), 2);
  EXPECT_EQ(CountCrossings(plan), 5);
}

TEST_F(RecombinationTest, IsNotChosenIfThePartnersIncomingUplinksAreAsExpensive) {
  for (RackId rack = 16; rack < 20; ++rack) prices_[GetUplinkIn(rack)] *= 20;
  const Plan plan = PlanWithPartners(kTwoPartners);
  EXPECT_FALSE(GetPlanShape(plan).is_recombined);
  EXPECT_EQ(CountCrossings(plan), 3);
}

TEST_F(RecombinationTest, UsesNoDeadNodeAsARelay) {
  for (NodeId node = 0; node < GetNode(16, 0); ++node) {
    if (node != 42) topology_.SetNodeState(node, {.alive = false});
  }
  const Plan plan = PlanWithPartners(kTwoPartners);
  EXPECT_EQ(CountSlowTransfers(plan), 2);
  EXPECT_EQ(GetLinkLoad(plan, GetNodeInLink(42)), 2);
}

TEST_F(RecombinationTest, TheValidatorRejectsAChangeOfAnyCoefficient) {
  Plan plan = PlanWithPartners(kTwoPartners);
  int change_count = 0;
  const auto expect_rejected = [&](uint8_t& coefficient) {
    coefficient ^= 0x35;
    EXPECT_FALSE(ValidatePlan(plan, topology_).ok());
    coefficient ^= 0x35;
    ++change_count;
  };
  for (PlanStep& step : plan.steps) {
    for (size_t row = 0; row < kStripeParityCount; ++row) {
      for (size_t column = 0; column < kStripeBlockCount && HasBit(step.rows, row); ++column) {
        if (HasBit(step.GetFoldedInputs(), column)) expect_rejected(step.coefficients[row][column]);
        for (Partial& partial : step.partials) {
          if (!HasBit(plan.steps[partial.step].rows, column)) continue;
          expect_rejected(partial.matrix[row][column]);
        }
      }
    }
  }
  EXPECT_GE(change_count, (3 * 10) + (3 * 2) + 8);
}

struct BatchCase {
  int slow_rack_count;
  int max_pieces_per_rack;
  // Bytes out of the slow racks for each byte that exists only there.
  double max_slow_load;
};

class RecombinedBatchTest : public ::testing::TestWithParam<BatchCase> {};

TEST_P(RecombinedBatchTest, LowersTheLoadOfSlowUplinksWithValidPlans) {
  constexpr RackId kFastRackCount = 8;
  const BatchCase& parameters = GetParam();
  const Topology topology = BuildTopology({MakeRacks(kFastRackCount, 8, 10'000, 1000),
                                           MakeRacks(parameters.slow_rack_count, 8, 1000, 5)})
                                .value();
  const std::vector<Block> blocks =
      test_cluster::PlaceBlocks(topology, PlacementPolicy::kTwoRack, 40'000);
  const Batch batch =
      PrepareBatch(topology, topology.GetLinkCaps(), blocks,
                   {.striping = {.max_pieces_per_rack = parameters.max_pieces_per_rack}})
          .value();
  EXPECT_LT(0.3 * batch.solution.makespan_s / ComputeLocalityUplinkBound(topology, blocks),
            parameters.max_slow_load);

  const PlanningContext context{.topology = &topology,
                                .prices = batch.solution.prices,
                                .peak_weight = batch.solution.peak_weight,
                                .max_pieces_per_rack = parameters.max_pieces_per_rack};
  std::vector<int> use_counts(blocks.size());
  for (const StripeGroup& stripe : batch.stripes) {
    for (const BlockIndex index : stripe.blocks) ++use_counts[index];
    const Plan plan =
        PlanStripe(Strategy::kAuto, GatherBlocks(stripe, blocks), context, stripe.blocks[0])
            .value();
    ASSERT_EQ(ValidatePlan(plan, topology, parameters.max_pieces_per_rack), absl::OkStatus());
  }
  EXPECT_EQ(std::ranges::count(use_counts, 1), blocks.size());
}

// Two transfers serve 6, 9 and 10 blocks with four pieces per rack, and 4, 6 and 8 with three. Two
// pieces per rack leave no room for recombination.
INSTANTIATE_TEST_SUITE_P(SlowRacks, RecombinedBatchTest,
                         ::testing::Values(BatchCase{2, 4, 0.35}, BatchCase{3, 4, 0.24},
                                           BatchCase{4, 4, 0.22}, BatchCase{12, 4, 0.23},
                                           BatchCase{2, 3, 0.52}, BatchCase{3, 3, 0.35},
                                           BatchCase{4, 3, 0.27}, BatchCase{12, 3, 0.24},
                                           BatchCase{12, 2, 0.32}));

}  // namespace
}  // namespace stripeline
