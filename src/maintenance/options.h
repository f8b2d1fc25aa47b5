#pragma once

#include "base/clock.h"
#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"
#include "placement/placement.h"

namespace stripeline {

// The `[maintenance]` section of the configuration. docs/repair.md describes the keys.
struct MaintenanceOptions {
  // A node that is down for this long counts as lost, and its copies are rebuilt elsewhere.
  Duration repair_delay = 30s;
  // Each node's copies are verified once in this time, unless that would exceed scrub_rate.
  Duration scrub_interval = 10min;
  double scrub_rate = 8 * kMiB;  // Bytes per second and node.
  // A stripe is compacted once this fraction of its data bytes is deleted.
  double compaction_threshold = 0.5;
  Duration compaction_interval = 10s;

  // From `[cluster]` and `[archive]`.
  PlacementOptions placement;
  int max_pieces_per_rack = 0;
};

absl::StatusOr<MaintenanceOptions> ParseMaintenanceOptions(const ClusterConfig& config);

}  // namespace stripeline
