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

}  // namespace stripeline
