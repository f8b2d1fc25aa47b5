#pragma once

// Reads the state of a disk from the cluster view.

#include <utility>

#include "base/ids.h"
#include "proto/meta.pb.h"

namespace stripeline {

// A load that lists no disks has only serving and retired ones.
inline proto::DiskState GetDiskState(const proto::NodeLoad& load, DiskIndex index) {
  if (load.disks().empty()) return proto::DISK_SERVING;
  if (std::cmp_greater_equal(index, load.disks_size())) return proto::DISK_OPENING;
  return load.disks(static_cast<int>(index)).state();
}

// A disk that was added after the record was read counts as active.
inline proto::DiskMode GetDiskMode(const proto::NodeRecord& node, DiskIndex index) {
  if (std::cmp_greater_equal(index, node.disks_size())) return proto::DISK_ACTIVE;
  return node.disks(static_cast<int>(index)).mode();
}

}  // namespace stripeline
