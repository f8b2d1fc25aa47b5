#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/clock.h"
#include "topology/topology.h"

namespace stripeline {

// Tells a task that is queued at a slow disk from one that hangs. A disk serves the oldest task
// first, so a task advances in that queue whenever an earlier one ends after waiting for the disk.
// Only finitely many are earlier, so a task that hangs still times out.
class DiskBacklog {
 public:
  // How long the end of a task is remembered.
  static constexpr Duration kRetentionTime = 60s;

  // For a task that has succeeded. `disk_time` is its proto::TaskWaits::disk_ms.
  void RecordTaskEnd(NodeId node, TimePoint sent_at, Duration disk_time, TimePoint now);

  // Returns when a task that was sent to `node` at `sent_at` last advanced in a queue, or
  // TimePoint::min().
  TimePoint GetAdvanceTime(NodeId node, TimePoint sent_at) const;

 private:
  struct TaskEnd {
    TimePoint sent_at;
    TimePoint ended_at;
  };

  absl::flat_hash_map<NodeId, std::deque<TaskEnd>> task_ends_;  // The oldest first.
};

}  // namespace stripeline
