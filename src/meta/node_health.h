#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Nodes send a heartbeat every second.
inline constexpr Duration kNodeSilenceTimeout = 3s;

// The writer's failure detector and the nodes' last reported load. Soft state: it starts empty in
// each term of a writer. Not thread-safe; a copy shares the loads and may go to another thread.
class NodeHealthTable {
 public:
  // Call before the other methods and several times a second. A new `term` empties the table. A
  // longer gap between calls means that this process was stalled, and does not count as silence.
  void AdvanceTime(uint64_t term, TimePoint now);

  void RecordHeartbeat(NodeId node_id, proto::NodeLoad reported_load,
                       int64_t issued_at_unix_ms = 0);

  // Returns whether a heartbeat is recent and was issued after the node's last recorded one.
  bool IsHeartbeatFresh(NodeId node_id, int64_t issued_at_unix_ms, int64_t now_unix_ms) const;

  // With `omit_healthy_disks`, the load lists no disks unless one of them has a problem.
  proto::NodeStatus GetStatus(NodeId node_id, bool omit_healthy_disks = false) const;

  // As GetStatus, without the load.
  proto::NodeStatus GetLiveness(NodeId node_id) const;
  // Returns nullptr for a node that has not reported in this term.
  std::shared_ptr<const proto::NodeLoad> GetLoad(NodeId node_id) const;

  // Unlike NodeStatus::alive, false for a node that has not reported in this term.
  bool IsKnownAlive(NodeId node_id) const;
  bool IsDiskServing(NodeId node_id, DiskIndex disk_index) const;

 private:
  struct Report {
    proto::NodeLoad load;
    std::optional<proto::NodeLoad> short_load;  // Without the disks, if all are healthy.
  };
  struct Heartbeat {
    Duration time{};  // Running time at its arrival.
    int64_t issued_at_unix_ms = 0;
    std::shared_ptr<const Report> report;
  };

  const Heartbeat* FindHeartbeat(NodeId node_id) const;

  std::optional<uint64_t> term_;
  TimePoint last_call_time_;
  Duration running_time_{};  // Since the start of the term, less stalls.
  std::vector<std::optional<Heartbeat>> heartbeats_;
};

}  // namespace stripeline
