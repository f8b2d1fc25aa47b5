#pragma once

#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"
#include "placement/placement.h"
#include "repair/compaction_policy.h"

namespace stripeline {

// Rebalancing ends when a node holds this fraction of its share.
inline constexpr double kMaxRebalanceThreshold = 0.95;

// The `[maintenance]` section of the configuration. docs/repair.md describes the keys.
struct MaintenanceOptions {
  // How long a copy is unavailable before it is rebuilt, by the number of further losses that its
  // block or stripe survives. See journal/repair-delay.md.
  std::vector<Duration> repair_delays = {30s, 2min, 10min};
  // A node that holds less than this fraction of its share for rebalance_delay receives copies.
  double rebalance_threshold = 0.75;
  Duration rebalance_delay = 5min;
  // An archived block that is read at this many bytes per second gets hot replicas, which together
  // take at most this fraction of the cluster's capacity. See journal/hot-replicas.md.
  double hot_read_rate = 256 * kKiB;
  double hot_replica_budget = 0.01;
  // Each node's copies are verified once in this time, unless that would exceed scrub_rate.
  Duration scrub_interval = 10min;
  double scrub_rate = 8 * kMiB;  // Bytes per second and disk.
  CompactionPolicy compaction;
  Duration compaction_interval = 10s;

  // From `[cluster]` and `[archive]`.
  PlacementOptions placement;
  int max_pieces_per_rack = 0;
  uint64_t max_block_size = 0;
};

absl::StatusOr<MaintenanceOptions> ParseMaintenanceOptions(const ClusterConfig& config);

}  // namespace stripeline
