#pragma once

#include <string>

#include "base/clock.h"
#include "net/metric_factory.h"

namespace stripeline::gateway {

// The gateway's Prometheus metrics. Thread-safe.
struct GatewayMetrics {
  explicit GatewayMetrics(prometheus::Registry& registry);

  void RecordRequest(const std::string& operation, int status_code, Duration duration);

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

 private:
  explicit GatewayMetrics(const MetricFactory& factory);
};

}  // namespace stripeline::gateway
