#pragma once

#include <prometheus/counter.h>

#include <cstdint>
#include <memory>

#include "client/meta_groups.h"
#include "gateway/storage/cluster_monitor.h"

namespace stripeline::gateway {

// Delays STANDARD_IA uploads while their *backlog*, the bytes that are still replicated, is large
// against the free space. So a migration runs at the pace of archival, and leaves room for other
// uploads. See journal/migration.md.
class BacklogThrottle {
 public:
  // Counts as an upload in progress until its last copy is destroyed.
  using Ticket = std::shared_ptr<void>;

  // It runs on the main event loop, and must outlive all loops.
  BacklogThrottle(ClusterMonitor& cluster, MetaGroups& meta, size_t gateway_count,
                  prometheus::Counter& delayed_uploads)
      : cluster_(cluster),
        meta_(meta),
        gateway_count_(gateway_count),
        delayed_uploads_(delayed_uploads) {}

  // Returns once an upload of `size` bytes may start, in the order of the calls. Fails with
  // ResourceExhausted if archival has stopped freeing space. For any loop.
  Task<absl::StatusOr<Ticket>> AdmitUpload(uint64_t size);

 private:
  Task<absl::StatusOr<Ticket>> WaitForSpace(uint64_t size);
  Task<void> ForgetUpload(uint64_t size);

  ClusterMonitor& cluster_;
  MetaGroups& meta_;
  const size_t gateway_count_;
  prometheus::Counter& delayed_uploads_;
  Semaphore queue_lock_{1};
  uint64_t unreported_bytes_ = 0;  // Of the admitted uploads that the cluster view may lack.
  // When the wait has begun, or the headroom has last grown.
  TimePoint progress_time_;
  double last_headroom_bytes_ = 0;
  TimePoint backlog_time_;  // When the backlog last had blocks for a stripe.
  bool is_blocked_ = false;
};

}  // namespace stripeline::gateway
