#pragma once

#include <vector>

#include "metadata/slots.h"

namespace stripeline {

// Returns the owner of each slot after the fewest moves from `owners` that leave `group_count`
// groups within one slot of each other. A group gives its slots to few others, because each pair
// costs a scan of its names.
std::vector<GroupId> PlanSlotTargets(std::vector<GroupId> owners, GroupId group_count);

std::vector<GroupId> ListSlotOwners(const proto::SlotMap& map);

}  // namespace stripeline
