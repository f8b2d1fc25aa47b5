#pragma once

#include <string>
#include <vector>

#include "client/meta_groups.h"

namespace stripeline {

// The own counters of each metadata group, by GroupId, or why it did not answer.
using GroupHealth = std::vector<absl::StatusOr<proto::SpaceCounters>>;

// `view` is the root's. Returns within a few seconds, whatever is down.
Task<GroupHealth> ProbeGroups(MetaGroups& groups, const proto::ClusterView& view);

bool AreGroupsUp(const GroupHealth& health);

// Returns a text such as "0: 120 objects; 1: down".
std::string SummarizeGroups(const GroupHealth& health);

}  // namespace stripeline
