#include "metadata/copy_holder.h"

#include <utility>

#include "metadata/disk_state.h"

namespace stripeline {
namespace {

absl::Status MakeDiskError(const proto::NodeRecord& node, const CopyHolder& holder,
                           const char* cause) {
  return absl::AbortedError(absl::StrCat("disk_index=", holder.disk_index, " of node ",
                                         node.declaration().name(), " ", cause));
}

}  // namespace

absl::Status CheckHolderIsCurrent(const proto::NodeRecord& node, const CopyHolder& holder) {
  if (node.incarnation() != holder.incarnation) {
    return absl::AbortedError(absl::StrFormat(
        "node %s restarted after its report: reported_incarnation=%d incarnation=%d",
        node.declaration().name(), holder.incarnation, node.incarnation()));
  }
  if (std::cmp_greater_equal(holder.disk_index, node.disks_size()) ||
      GetDiskMode(node, holder.disk_index) == proto::DISK_RETIRED) {
    return MakeDiskError(node, holder, "is out of service");
  }
  if (holder.disk_generation != 0 &&
      holder.disk_generation < node.disks(static_cast<int>(holder.disk_index)).generation()) {
    return MakeDiskError(node, holder, "was reopened after its report");
  }
  return absl::OkStatus();
}

absl::Status CheckCopyHolder(const proto::NodeRecord& node, const CopyHolder& holder) {
  RETURN_IF_ERROR(CheckHolderIsCurrent(node, holder));
  if (IsDrained(node, holder.disk_index)) return MakeDiskError(node, holder, "is drained");
  return absl::OkStatus();
}

absl::Status CheckLivenessIsKnown(const proto::NodeStatus& status, NodeId node_id) {
  if (IsLivenessKnown(status)) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat("this writer has no heartbeat from node_id=", node_id, " yet"));
}

absl::Status CheckHolderIsServing(const proto::NodeStatus& status, const proto::SyncedCopy& copy) {
  if (!status.alive()) {
    return absl::AbortedError(
        absl::StrCat("node_id=", copy.node_id(), " is down: silent_ms=", status.silent_ms()));
  }
  RETURN_IF_ERROR(CheckLivenessIsKnown(status, copy.node_id()));
  // A disk takes copies before a heartbeat reports it as serving.
  const proto::DiskState state = GetDiskState(status.load(), copy.disk_index());
  if (state == proto::DISK_SERVING || state == proto::DISK_OPENING) return absl::OkStatus();
  return absl::AbortedError(absl::StrFormat("disk_index=%d of node_id=%d is %s", copy.disk_index(),
                                            copy.node_id(), FormatDiskState(state)));
}

}  // namespace stripeline
