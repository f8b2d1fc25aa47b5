#include "planning/update_planner.h"

#include "placement/random.h"
#include "planning/planner_test_support.h"

namespace stripeline {
namespace {

constexpr uint64_t kLength = test_cluster::kBlockLength;

class UpdatePlannerTest : public PlannerFixture {
 protected:
  SlotChange MakeChange(uint8_t piece_index, RackId rack) const {
    return {.piece_index = piece_index,
            .old_block = {.length = kLength, .node = GetNode(rack, 1 + piece_index)},
            .new_block = {.length = kLength, .node = GetNode(rack, 2 + piece_index)}};
  }

  Plan MakeUpdate(const std::vector<SlotChange>& changes, uint64_t new_length = kLength) const {
    std::array<StoredBlock, kStripeParityCount> parities;
    for (RackId rack = 0; rack < parities.size(); ++rack) {
      parities[rack] = {.length = kLength, .node = GetNode(rack, 0)};
    }
    Plan plan = PlanStripeUpdate(parities, changes, new_length, topology_);
    ExpectValid(plan);
    return plan;
  }
};

TEST_F(UpdatePlannerTest, OnlyDifferencesAndParityRowsCross) {
  EXPECT_EQ(CountCrossings(MakeUpdate({MakeChange(3, 1)})), 3);
  EXPECT_EQ(CountCrossings(MakeUpdate({MakeChange(3, 5)})), 4);
  EXPECT_EQ(CountCrossings(MakeUpdate({MakeChange(0, 2), MakeChange(7, 2)})), 3);
  EXPECT_EQ(CountCrossings(MakeUpdate({MakeChange(0, 5), MakeChange(7, 2)})), 4);
  EXPECT_EQ(CountCrossings(MakeUpdate({MakeChange(0, 4), MakeChange(4, 5), MakeChange(9, 6)})), 6);
}

TEST_F(UpdatePlannerTest, AnyNodesAndLengthsGiveAValidPlan) {
  SeededRandom random(1);
  const auto draw_block = [&] {
    return StoredBlock{.length = 1 + random.DrawIndex(2 * kLength),
                       .node = GetNode(random.DrawIndex(6), random.DrawIndex(2))};
  };
  for (int run = 0; run < 500; ++run) {
    std::vector<SlotChange> changes(1 + random.DrawIndex(3));
    uint64_t new_length = kLength / 2;
    for (size_t index = 0; index < changes.size(); ++index) {
      changes[index] = {.piece_index = static_cast<uint8_t>((3 * index) + random.DrawIndex(3)),
                        .old_block = draw_block(),
                        .new_block = draw_block()};
      new_length = std::max(new_length, changes[index].new_block.length);
    }
    MakeUpdate(changes, new_length);
  }
}

}  // namespace
}  // namespace stripeline
