#pragma once

// The root numbers each transaction that writes a shared table (IsSharedKey), so that a group reads
// only what has changed. A change lists keys; the values sent are always the current ones.

#include <string>
#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Does nothing unless the store is the root of several groups.
void RecordRootChange(Transaction& state, std::vector<std::string> shared_keys);

// Returns the position of the root's latest change.
proto::RootPosition GetRootPosition(const Reader& state);

// In any group: the latest change of the root that it has, and the root's cluster ID.
proto::RootPosition GetAppliedRootPosition(const Reader& state);
std::string GetRootClusterId(const Reader& state);

// Returns whether a group at `position` has a change that the root has lost without noticing.
bool IsPositionLost(const Reader& state, const proto::RootPosition& position);

// Adds the next page for the group to `response`, and advances `response.membership`. That is a
// page of a full copy if the group is new or far behind, or after a recovery of the root.
void ReadRootChanges(const Reader& state, proto::SyncGroupResponse& response);

}  // namespace stripeline::metadata
