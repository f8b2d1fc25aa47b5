#pragma once

#include <cstdint>
#include <limits>

#include "base/clock.h"
#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"
#include "node/background_priority.h"
#include "store/disk.h"

namespace stripeline {

// The [node] section of the configuration.
struct NodeOptions {
  // Each disk's threads for customer reads, and for writes, which mostly wait for fsync.
  int read_threads = 4;
  int write_threads = 6;
  // kIdle lowers read p99 by another fifth when cores are scarce. It is not the default because any
  // load that fills the cores then starves repair; use it on a machine that runs only this node.
  // See journal/pacing.md.
  BackgroundPriority task_priority = BackgroundPriority::kLow;
  // A task whose buffers would exceed this is refused.
  uint64_t task_memory_bytes = 128 * kMiB;
  // What tasks may read ahead and write behind on each disk, in addition.
  uint64_t disk_buffer_bytes = DiskOptions().buffer_bytes;
  Duration reconcile_interval = 1h;
  // Flows pause while reads occupy their links. False also closes the UDP port of RackChannel.
  bool yield_to_reads = true;
  // ClusterConfig::pacing.
  bool pacing = true;
  // Tasks use a further event loop for each this much that the node's flows send and receive: about
  // half of a core.
  double bytes_per_s_per_task_loop = 1e9;
  // The lower of the declared rates of the node's link and its rack's uplink.
  double inbound_bytes_per_s = std::numeric_limits<double>::infinity();
};

absl::StatusOr<NodeOptions> ParseNodeOptions(const ClusterConfig& config);

// Returns the options of each disk of `process`.
DiskOptions MakeDiskOptions(const ClusterConfig& config, const ProcessConfig& process,
                            const NodeOptions& options);

}  // namespace stripeline
