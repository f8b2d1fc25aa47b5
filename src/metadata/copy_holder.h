#pragma once

// Decides whether a node's report on a copy still holds. Every commit that gives a block a copy
// asks this.

#include <cstdint>

#include "base/ids.h"
#include "base/status.h"
#include "proto/meta.pb.h"

namespace stripeline {

// The process and the disk that synced or verified a copy.
struct CopyHolder {
  uint64_t incarnation = 0;
  DiskIndex disk_index = 0;
  uint32_t disk_generation = 0;  // 0 if an earlier release made or relayed the report.
};

// `Report` is a SyncedCopy or a VerifiedCopy.
template <typename Report>
CopyHolder GetCopyHolder(const Report& report) {
  return {report.incarnation(), report.disk_index(), report.disk_generation()};
}

// Returns Aborted if the file may be gone although a reconcile has passed: since the report, `node`
// has restarted, or the disk was reopened or retired.
absl::Status CheckHolderIsCurrent(const proto::NodeRecord& node, const CopyHolder& holder);

// Also returns Aborted if the node or the disk is drained.
absl::Status CheckCopyHolder(const proto::NodeRecord& node, const CopyHolder& holder);

// A new writer presumes a node alive until its first heartbeat arrives or is overdue.
inline bool IsLivenessKnown(const proto::NodeStatus& status) {
  return status.reported() || !status.alive();
}

// Returns Unavailable, which clients retry, unless IsLivenessKnown.
absl::Status CheckLivenessIsKnown(const proto::NodeStatus& status, NodeId node_id);

// Returns Aborted if the node is silent or reports a fault of the disk, and Unavailable if a new
// writer has not heard from the node yet.
absl::Status CheckHolderIsServing(const proto::NodeStatus& status, const proto::SyncedCopy& copy);

}  // namespace stripeline
