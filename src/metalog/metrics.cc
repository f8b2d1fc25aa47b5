#include "metalog/metrics.h"

#include <string>

namespace stripeline::metalog {
namespace {

constexpr const char* kPrefix = "stripeline_metadata_";

prometheus::Gauge& AddGauge(prometheus::Registry& registry, const std::string& name,
                            const std::string& help) {
  return prometheus::BuildGauge().Name(kPrefix + name).Help(help).Register(registry).Add({});
}

prometheus::Counter& AddCounter(prometheus::Registry& registry, const std::string& name,
                                const std::string& help) {
  return prometheus::BuildCounter().Name(kPrefix + name).Help(help).Register(registry).Add({});
}

prometheus::Histogram& AddLatency(prometheus::Registry& registry, const std::string& name,
                                  const std::string& help) {
  const prometheus::Histogram::BucketBoundaries seconds = {0.0005, 0.001, 0.002, 0.005, 0.01,
                                                           0.02,   0.05,  0.2,   1};
  return prometheus::BuildHistogram()
      .Name(kPrefix + name)
      .Help(help)
      .Register(registry)
      .Add({}, seconds);
}

}  // namespace

Metrics::Metrics(prometheus::Registry& registry)
    : ready(AddGauge(registry, "ready", "1 if this replica has caught up and knows a writer")),
      is_writer(AddGauge(registry, "is_writer", "1 if this replica is the writer")),
      generation(AddGauge(registry, "generation", "Generation of the last synced entry")),
      member_count(AddGauge(registry, "members", "Voters in this replica's generation, or 0")),
      synced_index(AddGauge(registry, "synced_index", "Last log index synced here")),
      commit_index(AddGauge(registry, "commit_index", "Last acknowledged log index served here")),
      deletes_frozen(AddGauge(registry, "deletes_frozen", "1 from a forced recovery until fsck")),
      appended_entries(AddCounter(registry, "entries_total", "Log entries appended as the writer")),
      appended_bytes(AddCounter(registry, "entry_bytes_total", "Log bytes appended as the writer")),
      takeovers(AddCounter(registry, "takeovers_total", "Times this replica became the writer")),
      checkpoints_installed(
          AddCounter(registry, "checkpoints_installed_total", "Checkpoints copied from a writer")),
      transaction_seconds(AddLatency(registry, "transaction_seconds", "Transaction latency")),
      etcd_append_seconds(AddLatency(registry, "etcd_append_seconds", "Latency of an etcd append")),
      snapshot_seconds(AddLatency(registry, "snapshot_seconds", "Linearizable snapshot latency")) {}

}  // namespace stripeline::metalog
