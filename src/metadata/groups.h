#pragma once

// The root's side of the metadata groups; metadata/root_copy.h has the other.
//
// The root admits one store for each group, and is the witness of its history. Storage nodes
// witness only the root, whose log covers the groups' marks. A recovery in any group begins one in
// the root, which all others follow, so the cluster has one freeze and one archiver epoch.

#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns whether the root has neither a node nor a bucket, and so no object.
bool IsClusterNew(const Reader& state);

// Returns whether the root lacks a slot map and may store one. Writers of version 0.2.1 would not
// record their changes.
bool MayInitializeGroups(const Reader& state);

// If it may, stores an even slot map in a new cluster, and in any other one that leaves every slot
// to the root.
void InitializeGroups(KeyValueTransaction& store, GroupId group_count);

// Returns the groups other than the root that have ever had a slot or been a target, in ascending
// order.
std::vector<GroupId> ListDataGroups(const Reader& state);

// Returns those of them that are not known to have applied the root's change `change_number`.
std::vector<GroupId> ListLaggingGroups(const Reader& state, uint64_t change_number);

// Call it for a drain that the root could end, with its current `drain_proposal`. Returns 0 if
// there are no other groups. Otherwise the caller stores the returned proposal, and SyncGroup ends
// the drain once all have agreed.
uint64_t ProposeEndOfDrain(Transaction& state, NodeId node_id, uint64_t proposal);

// Returns Unavailable while a group may know a node that a recovery of the root has lost, and whose
// ID therefore is not free.
absl::Status CheckNodeIdsAreKnown(const Reader& state);

// Adds the counters that the other groups have last reported.
void AddGroupSpace(const Reader& state, proto::SpaceCounters& space);

}  // namespace stripeline::metadata
