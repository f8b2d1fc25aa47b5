#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <utility>

#include "base/clock.h"
#include "net/metric_factory.h"

namespace stripeline::gateway {

// The gateway's Prometheus metrics. Thread-safe.
struct GatewayMetrics {
  explicit GatewayMetrics(prometheus::Registry& registry);

  prometheus::Family<prometheus::Counter>& requests;
  prometheus::Family<prometheus::Histogram>& request_durations;
  prometheus::Histogram& lookup_durations;
  prometheus::Gauge& connections;
  prometheus::Counter& read_bytes;
  prometheus::Counter& written_bytes;
  prometheus::Counter& hedged_reads;
  prometheus::Counter& redirected_reads;
  prometheus::Counter& split_reads;
  prometheus::Counter& decoded_reads;
  prometheus::Counter& bad_copies;
  prometheus::Counter& replaced_replicas;
  prometheus::Counter& delayed_uploads;

 private:
  explicit GatewayMetrics(const MetricFactory& factory);
};

// Records the requests of one event loop. It keeps their series, because finding one by its labels
// allocates and takes a lock of the process.
class RequestRecorder {
 public:
  explicit RequestRecorder(GatewayMetrics& metrics) : metrics_(metrics) {}

  // `operation` must outlive the recorder.
  void RecordRequest(std::string_view operation, int status_code, Duration duration);

 private:
  struct Series {
    prometheus::Counter* count = nullptr;
    prometheus::Histogram* durations = nullptr;
  };

  GatewayMetrics& metrics_;
  absl::flat_hash_map<std::pair<std::string_view, int>, Series> series_;
};

}  // namespace stripeline::gateway
