#pragma once

// Planned maintenance. A node in maintenance may be switched off at any moment, so no commit makes
// data depend on it.

#include <cstdint>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns 0 outside maintenance.
uint64_t GetMaintenanceRemainingMs(const proto::NodeRecord& node, int64_t now_unix_ms);

// Returns Aborted if the node is in maintenance.
absl::Status CheckOutsideMaintenance(Transaction& state, NodeId node_id);

// Returns Aborted if the nodes of all copies of `block` are in maintenance.
absl::Status CheckCopyOutsideMaintenance(Transaction& state, const proto::WrittenBlock& block);

}  // namespace stripeline::metadata
