#include "client/slot_targets.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace stripeline {

std::vector<GroupId> PlanSlotTargets(std::vector<GroupId> owners, GroupId group_count) {
  std::vector<int> surpluses(kMaxGroupCount);
  for (const GroupId owner : owners) ++surpluses[owner];
  // The largest groups keep the remainder.
  std::vector<GroupId> groups(group_count);
  std::iota(groups.begin(), groups.end(), 0);
  std::ranges::sort(groups, {}, [&](GroupId group) { return std::pair(-surpluses[group], group); });
  for (GroupId rank = 0; rank < group_count; ++rank) {
    surpluses[groups[rank]] -=
        static_cast<int>((kSlotCount + group_count - 1 - rank) / group_count);
  }
  GroupId destination = 0;
  for (GroupId source = 0; source < kMaxGroupCount; ++source) {
    for (GroupId& owner : owners | std::views::reverse) {
      if (surpluses[source] <= 0) break;
      if (owner != source) continue;
      while (surpluses[destination] >= 0) ++destination;
      owner = destination;
      --surpluses[source];
      ++surpluses[destination];
    }
  }
  return owners;
}

std::vector<GroupId> ListSlotOwners(const proto::SlotMap& map) {
  std::vector<GroupId> owners(kSlotCount);
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) owners[slot] = GetSlotGroup(map, slot);
  return owners;
}

}  // namespace stripeline
