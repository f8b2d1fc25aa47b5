#include "planning/slow_rack_fill.h"

#include "planning/planner_test_support.h"
#include "planning/stripe_layout.h"

namespace stripeline {
namespace {

using test_cluster::kFirstSlowRack;

constexpr uint64_t kLargeCapacity = 1024 * kGiB;

class SlowRackFillTest : public PlannerFixture {
 protected:
  void SetUsage(uint64_t node_capacity, double fast_usage, double slow_usage) {
    for (NodeId node = 0; node < topology_.node_count(); ++node) {
      const double usage = topology_.rack_of(node) < kFirstSlowRack ? fast_usage : slow_usage;
      const auto free_bytes =
          static_cast<uint64_t>((1 - usage) * static_cast<double>(node_capacity));
      topology_.SetNodeState(node, {.capacity_bytes = node_capacity, .free_bytes = free_bytes});
    }
  }

  // Returns the mean for stripes with two fast core racks and four blocks with a slow third rack.
  double CountSlowPieces(float read_rate = 0, bool is_packed = false) {
    constexpr int kStripeCount = 200;
    SeededRandom random(1);
    context_.keeps_rack_margin = true;
    double count = 0;
    for (int stripe = 0; stripe < kStripeCount; ++stripe) {
      StripeBlocks blocks = MakeBlocks([](uint32_t input) {
        return std::array<RackId, 3>{0, 1, input < 4 ? kFirstSlowRack + (input / 2) : input / 2};
      });
      random.Shuffle(blocks);
      for (Block& block : blocks) {
        block.read_rate = read_rate;
        block.is_packed = is_packed;
      }
      const Plan plan = MakePlan(blocks);
      StripeLayout layout(topology_);
      for (const KeptReplica& kept : plan.kept) layout.AddPiece(topology_.rack_of(kept.node));
      for (const PlanOutput& output : plan.outputs) layout.AddPiece(topology_.rack_of(output.node));
      EXPECT_EQ(CountCrossings(plan), 2);
      EXPECT_LE(layout.GetMaxPieceCount(), kPreferredPiecesPerRack);
      count += layout.CountSlowPieces();
    }
    return count / kStripeCount;
  }
};

TEST_F(SlowRackFillTest, EquallyFullRacksLeaveEachBlockOnAFastNode) {
  SetUsage(kLargeCapacity, 0.5, 0.5);
  EXPECT_EQ(CountSlowPieces(), 0);
}

TEST_F(SlowRackFillTest, EmptierRacksKeepTheOnePieceThatARebuildCanSkip) {
  SetUsage(kLargeCapacity, 0.5, 0.2);
  EXPECT_NEAR(CountSlowPieces(), 1, 0.01);
}

TEST_F(SlowRackFillTest, ReadOrPackedBlocksStayOnFastNodes) {
  SetUsage(kLargeCapacity, 0.5, 0.2);
  EXPECT_EQ(CountSlowPieces(/*read_rate=*/1000), 0);
  EXPECT_EQ(CountSlowPieces(/*read_rate=*/0, /*is_packed=*/true), 0);
}

TEST_F(SlowRackFillTest, TheLimitRisesForSmallRacksAndForNearlyFullOnes) {
  SetUsage(8 * kMiB, 0.5, 0.2);
  EXPECT_EQ(CountSlowPieces(), 4);
  SetUsage(kLargeCapacity, 0.9, 0.2);
  EXPECT_EQ(CountSlowPieces(), 4);
}

}  // namespace
}  // namespace stripeline
