#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "topology/topology.h"

namespace stripeline::gateway {

// Where a copy is, with what the cluster view says about its disk.
struct ReadTarget {
  NodeId node = 0;
  DiskIndex disk = 0;
  double access_seconds = 0;  // These two are 0 if unknown.
  double disk_bytes_per_s = 0;
  bool is_disk_serving = true;
};

struct ReadEstimate {
  // How long the read takes if the node and the disk are healthy.
  Duration transfer_time{};
  // What to compare sources by: `transfer_time`, or more if either is stalled or has failed.
  Duration cost{};
};

// What a node said about a read.
struct ReadOutcome {
  enum class Kind : uint8_t { kFailed, kServed, kDeclined };

  Kind kind = Kind::kFailed;
  // How long the disk took or, if the read was declined, expects to stay busy.
  Duration disk_time{};
};

// Predicts how long a read takes: the time on its disk plus the time on its links.
//
// The disk must first serve the reads that this gateway already awaits from it, or the work that it
// has reported. The slower of the node's link and its rack's uplink must deliver the awaited bytes
// and then the new ones. Both times are corrected by recent reads, which covers other traffic and
// hardware below its declared speed. See journal/read-path.md.
//
// Thread-safe, so that all event loops share one view of the load. It never reads the clock.
class ReadCostModel {
 public:
  // A read in progress.
  struct Ticket {
    ReadTarget target;
    RackId rack = 0;
    uint64_t byte_count = 0;
    TimePoint start_time;
    Duration modelled_link_time{};
    Duration modelled_disk_time{};
  };

  ReadEstimate EstimateRead(const Topology& topology, const ReadTarget& target, uint64_t byte_count,
                            TimePoint now);

  // Each StartRead needs one FinishRead, even if nobody uses the result.
  Ticket StartRead(const Topology& topology, const ReadTarget& target, uint64_t byte_count,
                   TimePoint now);
  void FinishRead(const Ticket& ticket, const ReadOutcome& outcome, TimePoint now);

 private:
  // A moving average that decays to 0, so that a source that was avoided is tried again.
  class DecayingAverage {
   public:
    double Get(TimePoint now) const;
    void Add(double sample, TimePoint now);

   private:
    double value_ = 0;
    TimePoint time_;
  };

  struct LinkLoad {
    uint64_t pending_bytes = 0;
    DecayingAverage excess_fraction;  // Measured time over modelled time, less 1.
  };

  struct NodeLoad {
    LinkLoad link;
    int pending_disk_count = 0;
    TimePoint silent_since;  // Its last answer, or the start of its oldest read if that is later.
  };

  struct DiskLoad {
    int pending_count = 0;
    Duration pending_time{};
    DecayingAverage excess_seconds;  // Measured time less modelled time.
    TimePoint busy_until;
    TimePoint silent_since;
    TimePoint suspect_until;
  };

  Ticket ModelRead(const Topology& topology, const ReadTarget& target, uint64_t byte_count,
                   TimePoint now);
  DiskLoad& GetDiskLoad(const ReadTarget& target) { return disks_[{target.node, target.disk}]; }

  std::mutex mutex_;
  std::vector<NodeLoad> nodes_;
  std::vector<LinkLoad> uplinks_;
  absl::flat_hash_map<std::pair<NodeId, DiskIndex>, DiskLoad> disks_;
};

}  // namespace stripeline::gateway
