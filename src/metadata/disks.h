#pragma once

// Decides which directories are the disks of a node. docs/disks.md gives the rules.

#include <span>
#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns one decision for each of `found`, and records the accepted disks in `node`. A disk is
// known by the ID in its identity file, whatever its path. A node that has no disk record is new.
std::vector<proto::DiskDecision> AcceptDisks(const Reader& state,
                                             const proto::ClusterRecord& cluster,
                                             std::span<const proto::FoundDisk> found,
                                             proto::NodeRecord& node);

// Returns whether a block has a copy on the node or, unless it is kAnyDisk, on `disk_index`.
bool HoldsBlocks(const Reader& state, NodeId node_id, DiskIndex disk_index = kAnyDisk);

// Call it when a file that was found on the disk becomes a copy. Makes a drained node or disk
// draining again, and returns whether it has changed `node`.
bool ResumeDrain(proto::NodeRecord& node, DiskIndex disk_index);

// Stores `node` and `cluster` under a new topology version.
void StoreNode(Transaction& state, proto::ClusterRecord cluster, const proto::NodeRecord& node);

// Returns the node's record, or FailedPrecondition unless it has `incarnation`.
absl::StatusOr<proto::NodeRecord> GetCurrentNode(const Reader& state, NodeId node_id,
                                                 uint64_t incarnation);

}  // namespace stripeline::metadata
