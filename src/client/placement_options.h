#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "config/cluster_config.h"
#include "placement/placement.h"

namespace stripeline {

// Returns the [cluster] placement, which writes and repairs must share.
inline absl::StatusOr<PlacementOptions> GetPlacementOptions(const ClusterConfig& config) {
  ASSIGN_OR_RETURN(const PlacementPolicy policy, ParsePlacementPolicy(config.placement));
  std::vector<std::string> rack_names;
  rack_names.reserve(config.racks.size());
  for (const RackConfig& rack : config.racks) rack_names.push_back(rack.name);
  return PlacementOptions{.policy = policy,
                          .copysets_per_node = config.copysets_per_node,
                          .copyset_seed = config.placement_seed.value_or(0),
                          .is_link_aware = config.is_placement_link_aware,
                          .declared_rack_names = std::move(rack_names)};
}

}  // namespace stripeline
