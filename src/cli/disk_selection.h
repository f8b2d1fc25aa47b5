#pragma once

// Resolves the names of disks, nodes and racks on a command line.

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "proto/records.pb.h"
#include "topology/topology.h"

namespace stripeline {

// Returns whether `name` is a path that `disk add` has named and at which no disk is recorded.
bool IsOnlyExpected(const proto::NodeRecord& node, const std::string& name);

// Returns the disks that `names` denote, each a path or an index. No names denote all disks that
// are not retired. A path denotes a retired disk only if no other disk is there, and is
// refused if two such disks have it.
absl::StatusOr<std::vector<DiskIndex>> SelectDisks(const proto::NodeRecord& node,
                                                   const std::vector<std::string>& names);

// Returns the node that `name` denotes, or the nodes of that rack.
absl::StatusOr<std::vector<NodeId>> SelectNodes(const Topology& topology, const std::string& name);

}  // namespace stripeline
