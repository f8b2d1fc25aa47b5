#pragma once

// Reads the state of a disk from the cluster view.

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <string>
#include <utility>

#include "base/ids.h"
#include "coding/checksum.h"
#include "proto/meta.pb.h"

namespace stripeline {

// A load that lists no disks has only serving and retired ones.
inline proto::DiskState GetDiskState(const proto::NodeLoad& load, DiskIndex index) {
  if (load.disks().empty()) return proto::DISK_SERVING;
  if (std::cmp_greater_equal(index, load.disks_size())) return proto::DISK_OPENING;
  return load.disks(static_cast<int>(index)).state();
}

// Returns whether a disk in this mode may hold copies that count.
inline bool IsInUse(proto::DiskMode mode) {
  return mode == proto::DISK_ACTIVE || mode == proto::DISK_DRAINING;
}

// Returns whether nothing is wrong with the disk. A node gives no cause for one that is not in use.
inline bool IsHealthy(const proto::DiskLoad& disk) {
  return disk.state() == proto::DISK_SERVING ||
         (disk.state() == proto::DISK_ABSENT && disk.cause().empty());
}

// A disk that was added after the record was read counts as active.
inline proto::DiskMode GetDiskMode(const proto::NodeRecord& node, DiskIndex index) {
  if (std::cmp_greater_equal(index, node.disks_size())) return proto::DISK_ACTIVE;
  return node.disks(static_cast<int>(index)).mode();
}

// Returns whether the disk, or its whole node, is recorded as holding no copy.
inline bool IsDrained(const proto::NodeRecord& node, DiskIndex index) {
  return node.mode() == proto::NODE_DRAINED || GetDiskMode(node, index) == proto::DISK_DRAINED;
}

// Returns whether a block may list a live or spare copy on the disk.
inline bool MayHoldLiveCopies(const proto::DiskRecord& disk) {
  return IsInUse(disk.mode()) || (disk.mode() == proto::DISK_RETIRED && disk.awaits_reconcile());
}

// Returns a name such as "stalled".
inline std::string FormatDiskState(proto::DiskState state) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::DiskState_Name(state), "DISK_"));
}

// Returns NodeHeartbeatResponse.record_checksum.
inline uint32_t ComputeRecordChecksum(const proto::NodeRecord& node) {
  return ComputeCrc32c(node.SerializeAsString());
}

}  // namespace stripeline
