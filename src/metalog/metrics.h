#pragma once

#include "net/metric_factory.h"

namespace stripeline::metalog {

// The `stripeline_metadata_*` series. metrics.cc holds their descriptions.
struct Metrics {
  explicit Metrics(prometheus::Registry& registry);

  prometheus::Gauge& ready;
  prometheus::Gauge& voter_ready;
  prometheus::Gauge& is_writer;
  prometheus::Gauge& generation;
  prometheus::Gauge& member_count;
  prometheus::Gauge& synced_index;
  prometheus::Gauge& commit_index;
  prometheus::Gauge& state_verified;
  prometheus::Gauge& deletes_frozen;
  prometheus::Gauge& policy_suspended;
  prometheus::Gauge& table_bytes;
  prometheus::Gauge& compaction_debt_ratio;
  prometheus::Counter& throttled_seconds;
  prometheus::Counter& early_reads;
  prometheus::Counter& read_conflicts;
  prometheus::Counter& appended_entries;
  prometheus::Counter& appended_bytes;
  prometheus::Counter& takeovers;
  prometheus::Counter& checkpoints_installed;
  prometheus::Histogram& transaction_seconds;
  prometheus::Histogram& etcd_append_seconds;
  prometheus::Histogram& snapshot_seconds;

 private:
  explicit Metrics(const MetricFactory& factory);
};

}  // namespace stripeline::metalog
