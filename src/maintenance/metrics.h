#pragma once

#include "net/metric_factory.h"

namespace stripeline {

struct MaintenanceMetrics {
  explicit MaintenanceMetrics(prometheus::Registry& registry);

  prometheus::Family<prometheus::Counter>& steps;  // By "step" and "result".
  prometheus::Counter& written_bytes;
  prometheus::Counter& cross_rack_bytes;
  prometheus::Counter& compacted_bytes;
  prometheus::Counter& compaction_cross_rack_bytes;
  prometheus::Counter& compaction_passes;
  prometheus::Counter& scrubbed_bytes;
  prometheus::Counter& scrub_bad_copies;
  prometheus::Gauge& queued_groups;
  prometheus::Gauge& lost_nodes;
  prometheus::Gauge& rebalance_bytes;

 private:
  explicit MaintenanceMetrics(const MetricFactory& factory);
};

}  // namespace stripeline
