#include "metadata/protection.h"

#include <algorithm>

#include "metadata/block_copies.h"
#include "metadata/disk_state.h"
#include "metadata/disks.h"

namespace stripeline::metadata {
namespace {

// Returns whether the node's current incarnation has confirmed every copy that it is to hold.
bool AreNodeCopiesConfirmed(Transaction& state, NodeId node_id) {
  const proto::NodeRecord& node = **state.GetCachedNode(node_id);
  if (node.mode() == proto::NODE_DRAINED) return true;
  const proto::NodeStatus status = state.environment().get_node_status(node_id);
  if (!state.environment().is_node_alive(node_id) || !node.reconciled()) {
    return !HoldsBlocks(state, node_id);
  }
  // The copies of one disk could be counted only by a scan of the node's whole index.
  for (int index = 0; index < node.disks_size(); ++index) {
    if (MayHoldLiveCopies(node.disks(index)) &&
        (AwaitsComparison(node, index) ||
         GetDiskState(status.load(), index) != proto::DISK_SERVING)) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool IsFullyProtected(Transaction& state, const proto::BlockRecord& block) {
  return std::ranges::count_if(block.copies(), [&](const proto::BlockCopy& copy) {
           return copy.state() == proto::COPY_LIVE && state.IsCopyAvailable(copy);
         }) >= GetRequiredCopyCount(block);
}

bool AreAllBlocksIntact(Transaction& state) {
  const std::string damaged = MakeKey(Table::kDamaged);
  if (!state.ListKeys(damaged, GetPrefixEnd(damaged), 1).empty()) return false;
  const NodeId node_count = state.GetOrDefault<proto::ClusterRecord>(kClusterKey).node_count();
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    if (!AreNodeCopiesConfirmed(state, node_id)) return false;
  }
  return true;
}

}  // namespace stripeline::metadata
