#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "client/meta_groups.h"

namespace stripeline {

// The own counters and slots of each metadata group, by GroupId, or why it did not answer.
using GroupHealth = std::vector<absl::StatusOr<proto::GroupStatus>>;

// `view` is the root's. Returns within a few seconds, whatever is down.
Task<GroupHealth> ProbeGroups(MetaGroups& groups, const proto::ClusterView& view);

// Also requires an owner for each slot, except during a handover.
bool AreGroupsUp(const GroupHealth& health);

// Returns a text such as "0: 120 objects; 1: down".
std::string SummarizeGroups(const GroupHealth& health);

nlohmann::json DescribeGroups(const GroupHealth& health);

}  // namespace stripeline
