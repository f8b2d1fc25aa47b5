#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>
#include <set>
#include <string>

#include "gateway/storage/shared_resources.h"

namespace stripeline::gateway {

// Counts requests and their bytes by bucket, for the gateway's metrics and, in one transaction
// every few seconds, for `stripeline usage`. A crash loses the counts since the last report.
// It belongs to the main loop, and must outlive all loops.
class TrafficMeter {
 public:
  using Counts = absl::flat_hash_map<std::string, proto::BucketUsage>;

  // The counts of one event loop.
  class Recorder {
   public:
    void RecordRequest(const std::string& bucket, bool is_read, uint64_t ingress_bytes,
                       uint64_t egress_bytes);
    Counts TakeCounts();

   private:
    std::mutex mutex_;
    Counts counts_;
  };

  TrafficMeter(SharedResources& shared, const MetricFactory& metrics);

  Recorder& AddRecorder() { return recorders_.emplace_back(); }

  // Adds the recorders' counts to the metrics and to the next report.
  void Collect();
  Task<void> Report();
  Task<void> ReportForever();

 private:
  void UpdateMetrics(const std::string& bucket, const proto::BucketUsage& traffic);

  SharedResources& shared_;
  prometheus::Family<prometheus::Counter>& requests_;
  prometheus::Family<prometheus::Counter>& egress_bytes_;
  prometheus::Family<prometheus::Counter>& ingress_bytes_;
  std::set<std::string> labeled_buckets_;
  std::deque<Recorder> recorders_;
  Counts unreported_;
  Semaphore report_lock_{1};
};

}  // namespace stripeline::gateway
