#include "monitoring/drain_state.h"

#include <utility>

#include "metadata/disk_state.h"

namespace stripeline {
namespace {

bool IsKnownEmpty(const proto::NodeStatus& status, DiskIndex disk) {
  const proto::NodeLoad& load = status.load();
  if (!status.alive() || !status.reported() || GetDiskState(load, disk) != proto::DISK_SERVING) {
    return false;
  }
  return (load.disks().empty() ? load.copy_count()
                               : load.disks(static_cast<int>(disk)).copy_count()) == 0;
}

}  // namespace

bool MayHoldUnindexedFiles(const proto::ClusterView& view, NodeId node, DiskIndex disk) {
  if (!view.cluster().deletes_frozen()) return false;
  const proto::NodeRecord& record = view.nodes(static_cast<int>(node));
  const proto::NodeStatus& status = view.statuses(static_cast<int>(node));
  // The record of a node that has not registered since the backup may lack disks.
  if (disk == kAnyDisk && !(status.alive() && status.reported() && record.reconciled()))
    return true;
  for (int index = 0; index < record.disks_size(); ++index) {
    if (disk != kAnyDisk && std::cmp_not_equal(disk, index)) continue;
    if (record.disks(index).mode() != proto::DISK_RETIRED && !IsKnownEmpty(status, index)) {
      return true;
    }
  }
  return false;
}

}  // namespace stripeline
