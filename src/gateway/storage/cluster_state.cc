#include "gateway/storage/cluster_state.h"

#include <algorithm>
#include <utility>

#include "metadata/copy_holder.h"

namespace stripeline::gateway {

uint64_t ClusterState::GetStoredBytes() const {
  return snapshot_->space().replicated_bytes() + snapshot_->space().archived_bytes();
}

bool ClusterState::IsNodeAlive(NodeId node) const {
  return IsNodeKnown(node) && topology_.node_state(node).alive;
}

bool ClusterState::CanRead(const proto::BlockCopy& copy) const {
  return IsNodeKnown(copy.node_id()) && topology_.CanRead(copy.node_id(), copy.disk_index());
}

Address ClusterState::GetAddress(NodeId node) const { return snapshot_->GetAddress(node); }

ReadTarget ClusterState::GetReadTarget(const proto::BlockCopy& copy) const {
  const proto::NodeLoad& load = snapshot_->status(copy.node_id()).load();
  ReadTarget target{.node = copy.node_id(), .disk = copy.disk_index()};
  if (std::cmp_less(target.disk, load.disks_size())) {
    const proto::DiskLoad& disk = load.disks(static_cast<int>(target.disk));
    target.access_seconds = disk.access_seconds();
    target.disk_bytes_per_s = disk.bytes_per_second();
    target.is_disk_serving = disk.state() == proto::DISK_SERVING;
  }
  return target;
}

Duration ClusterState::GetTransferTime(NodeId node, uint64_t byte_count) const {
  if (!IsNodeKnown(node)) return {};
  const NodeSpec& spec = topology_.node(node);
  return FromSeconds(static_cast<double>(byte_count) /
                     std::min(spec.link_rate, topology_.rack(spec.rack).uplink_rate));
}

int ClusterState::CountUnavailableCopies(const proto::WrittenBlock& block) const {
  return static_cast<int>(std::ranges::count_if(block.copies(), [&](const proto::SyncedCopy& copy) {
    return IsNodeKnown(copy.node_id()) &&
           absl::IsAborted(CheckHolderIsServing(snapshot_->status(copy.node_id()), copy));
  }));
}

bool ClusterState::NeedsOtherHolders(const proto::WrittenBlock& block) const {
  const auto is_in_maintenance = [&](const proto::SyncedCopy& copy) {
    return IsNodeKnown(copy.node_id()) &&
           snapshot_->status(copy.node_id()).maintenance_remaining_ms() > 0;
  };
  return CountUnavailableCopies(block) > 0 ||
         (!block.copies().empty() && std::ranges::all_of(block.copies(), is_in_maintenance));
}

bool ClusterState::HasStaleCopy(const proto::WrittenBlock& block) const {
  if (NeedsOtherHolders(block)) return true;
  return std::ranges::any_of(block.copies(), [&](const proto::SyncedCopy& copy) {
    return IsNodeKnown(copy.node_id()) &&
           !CheckCopyHolder(snapshot_->node(copy.node_id()), GetCopyHolder(copy)).ok();
  });
}

}  // namespace stripeline::gateway
