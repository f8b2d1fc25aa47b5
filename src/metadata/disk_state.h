#pragma once

// Reads the state of a disk from the cluster view.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <string>
#include <system_error>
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

// Returns whether the disk's copies can be read: it serves, or failed only by turning read-only.
// Nodes of every release report the text of the errno in the cause.
inline bool ServesReads(const proto::NodeLoad& load, DiskIndex index) {
  const proto::DiskState state = GetDiskState(load, index);
  if (state != proto::DISK_FAILED) return state == proto::DISK_SERVING;
  const proto::DiskLoad& disk = load.disks(static_cast<int>(index));
  const bool is_open = disk.capacity_bytes() > 0;
  return is_open &&
         absl::StrContains(disk.cause(),
                           std::make_error_code(std::errc::read_only_file_system).message());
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

// See DiskRecord.awaits_comparison.
inline bool AwaitsComparison(const proto::NodeRecord& node, DiskIndex index) {
  return std::cmp_less(index, node.disks_size()) &&
         node.disks(static_cast<int>(index)).awaits_comparison();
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

// Returns NodeHeartbeatResponse.reconcile_request_count.
inline uint32_t CountReconcileRequests(const proto::ClusterRecord& cluster,
                                       const proto::NodeRecord& node) {
  return cluster.unfreeze_count() + node.reconcile_request_count();
}

// Returns whether the node may hold parities of version 0.1.0 whose manifests are not stored yet.
inline bool AwaitsManifests(const proto::NodeRecord& node) {
  return !node.has_parity_manifests() && node.mode() != proto::NODE_DRAINED &&
         std::ranges::any_of(node.disks(), [](const proto::DiskRecord& disk) {
           return disk.disk_id().empty() && IsInUse(disk.mode());
         });
}

// Returns NodeHeartbeatResponse.record_checksum.
inline uint32_t ComputeRecordChecksum(const proto::NodeRecord& node) {
  return ComputeCrc32c(node.SerializeAsString());
}

}  // namespace stripeline
