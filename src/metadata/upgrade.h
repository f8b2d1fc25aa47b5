#pragma once

// The state of an upgrade from version 0.1.0.
//
// The metadata keeps format version 1 until no process runs 0.1.0; see meta/upgrade_gate.h. Until
// then nothing packs or compacts, because 0.1.0 would misread the result.

#include <algorithm>

#include "metadata/disk_state.h"
#include "proto/records.pb.h"

namespace stripeline {

inline bool HasInitialFormat(const proto::ClusterRecord& cluster) {
  return cluster.format_version() == 1;
}

// Returns whether the node's latest registration was by version 0.1.0.
inline bool RunsInitialRelease(const proto::NodeRecord& node) {
  return node.declaration().version().empty();
}

// Returns whether the node may hold parities of version 0.1.0 whose manifests are not stored yet.
inline bool AwaitsManifests(const proto::NodeRecord& node) {
  return !node.has_parity_manifests() && node.mode() != proto::NODE_DRAINED &&
         std::ranges::any_of(node.disks(), [](const proto::DiskRecord& disk) {
           return disk.disk_id().empty() && IsInUse(disk.mode());
         });
}

}  // namespace stripeline
