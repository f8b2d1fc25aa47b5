#pragma once

// What a node declares becomes part of every role's cluster view, so none of it is trusted.

#include <span>

#include "metadata/transaction.h"

namespace stripeline::metadata {

inline constexpr double kMaxPlacementWeight = 1e9;

inline bool IsValidPlacementWeight(double weight) {
  return weight >= 0 && weight <= kMaxPlacementWeight;
}

// Return InvalidArgument for a value that is out of range or oversized.
absl::Status CheckDeclaration(const proto::NodeDeclaration& node);
absl::Status CheckFoundDisks(std::span<const proto::FoundDisk> disks);

// Returns the rack that `node` names, which it creates if necessary. The rates of an existing rack
// become those of `node` only if most of the rack's active nodes declare them.
RackId StoreRack(Transaction& state, proto::ClusterRecord& cluster,
                 const proto::NodeDeclaration& node);

}  // namespace stripeline::metadata
