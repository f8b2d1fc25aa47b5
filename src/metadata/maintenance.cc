#include "metadata/maintenance.h"

#include <algorithm>

#include "base/saturating.h"

namespace stripeline::metadata {
namespace {

constexpr Duration kMaxClockSkew = 10min;

}  // namespace

// A start in the future, which a wrong clock leaves behind, ends the maintenance.
uint64_t GetMaintenanceRemainingMs(const proto::NodeRecord& node, int64_t now_unix_ms) {
  const int64_t elapsed_ms = now_unix_ms - node.maintenance_start_unix_ms();
  if (elapsed_ms < -ToMilliseconds(kMaxClockSkew)) return 0;
  return SubtractSaturating(node.maintenance_duration_ms(), std::max<int64_t>(0, elapsed_ms));
}

absl::Status CheckOutsideMaintenance(Transaction& state, NodeId node_id) {
  ASSIGN_OR_RETURN(const proto::NodeRecord* node, state.GetCachedNode(node_id));
  if (GetMaintenanceRemainingMs(*node, state.now_unix_ms()) == 0) return absl::OkStatus();
  return absl::AbortedError(
      absl::StrCat("node ", node->declaration().name(), " is in maintenance"));
}

absl::Status CheckCopyOutsideMaintenance(Transaction& state, const proto::WrittenBlock& block) {
  for (const proto::SyncedCopy& copy : block.copies()) {
    if (CheckOutsideMaintenance(state, copy.node_id()).ok()) return absl::OkStatus();
  }
  return absl::AbortedError("the nodes of all copies are in maintenance");
}

}  // namespace stripeline::metadata
