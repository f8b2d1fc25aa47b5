#include "client/slot_targets.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace stripeline {
namespace {

TEST(SlotTargetsTest, GrowthMovesOnlyTheSlotsOfTheNewGroups) {
  for (const auto& [old_count, new_count] :
       {std::pair(1U, 2U), {1, 8}, {2, 3}, {8, 9}, {7, 64}, {255, 256}}) {
    const std::vector<GroupId> owners = ListSlotOwners(MakeEvenSlotMap(old_count));
    const std::vector<GroupId> targets = PlanSlotTargets(owners, new_count);
    std::set<std::pair<GroupId, GroupId>> moves;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (targets[slot] == owners[slot]) continue;
      EXPECT_GE(targets[slot], old_count);
      moves.emplace(owners[slot], targets[slot]);
    }
    EXPECT_LT(moves.size(), new_count);
    for (GroupId group = 0; group < new_count; ++group) {
      EXPECT_GE(std::ranges::count(targets, group), kSlotCount / new_count);
      EXPECT_LE(std::ranges::count(targets, group), (kSlotCount + new_count - 1) / new_count);
    }
    EXPECT_EQ(PlanSlotTargets(targets, new_count), targets);
    EXPECT_EQ(PlanSlotTargets(owners, old_count), owners);
  }
}

}  // namespace
}  // namespace stripeline
