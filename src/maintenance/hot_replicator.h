#pragma once

#include <deque>
#include <string>
#include <utility>

#include "maintenance/maintenance.h"
#include "maintenance/repairer.h"

namespace stripeline {

// Gives the most read archived blocks hot replicas, within `hot_replica_budget`. A block that does
// not fit displaces far less read ones of its metadata group. See metadata/hot_replicas.h.
class HotReplicator {
 public:
  HotReplicator(const MaintenanceServices& services, Repairer& repairer)
      : services_(services), repairer_(repairer) {}

  Task<void> RunForever(GroupId meta_group);

 private:
  double GetBudgetBytes() const;
  // Returns the unused part of the budget, which is negative if that has shrunk.
  double GetAvailableBytes();
  Task<absl::Status> RunRound(MetaClient& meta, std::string& eviction_token);
  Task<void> ReplicateBlock(const ProtectionGroup& group, uint8_t piece_index, double bytes);
  // Drops up to about `bytes` of hot replicas from the page at `page_token`, which it advances: of
  // the blocks with the fewest reads for each byte, below `max_reads_per_s`.
  Task<absl::Status> EvictBlocks(MetaClient& meta, std::string& page_token, double bytes,
                                 double max_reads_per_s);

  const MaintenanceServices& services_;
  Repairer& repairer_;
  // The bytes that the cluster view may not count yet: in flight, and by their expiry times.
  double running_bytes_ = 0;
  std::deque<std::pair<TimePoint, double>> recent_bytes_;
};

}  // namespace stripeline
