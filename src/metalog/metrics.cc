#include "metalog/metrics.h"

#include <string>

namespace stripeline::metalog {
namespace {

prometheus::Histogram& AddLatency(const MetricFactory& factory, const std::string& name,
                                  const std::string& help) {
  const prometheus::Histogram::BucketBoundaries seconds = {0.0005, 0.001, 0.002, 0.005, 0.01,
                                                           0.02,   0.05,  0.2,   1};
  return factory.AddHistogramFamily(name, help).Add({}, seconds);
}

}  // namespace

Metrics::Metrics(prometheus::Registry& registry)
    : Metrics(MetricFactory(registry, "stripeline_metadata_")) {}

Metrics::Metrics(const MetricFactory& factory)
    : ready(factory.AddGauge("ready", "1 if this replica has caught up and knows a writer")),
      voter_ready(factory.AddGauge("voter_ready", "1 if this replica is a voter and ready")),
      is_writer(factory.AddGauge("is_writer", "1 if this replica is the writer")),
      generation(factory.AddGauge("generation", "Generation of the last synced entry")),
      member_count(factory.AddGauge("members", "Voters in this replica's generation, or 0")),
      synced_index(factory.AddGauge("synced_index", "Last log index synced here")),
      commit_index(factory.AddGauge("commit_index", "Last acknowledged log index served here")),
      state_verified(factory.AddGauge(
          "state_verified",
          "0 until the state of an earlier release is compared with three voters")),
      deletes_frozen(
          factory.AddGauge("deletes_frozen", "1 from a recovery or rollback until fsck")),
      policy_suspended(factory.AddGauge("policy_suspended",
                                        "1 from a recovery or rollback until `metadata confirm`")),
      table_bytes(factory.AddGauge("table_bytes", "Size of the state's tables")),
      compaction_debt_ratio(factory.AddGauge(
          "compaction_debt_ratio", "Pending compactions, relative to where the writer slows down")),
      throttled_seconds(factory.AddCounter("throttled_seconds_total",
                                           "Time that the writer has paused for compactions")),
      early_reads(factory.AddCounter("early_reads_total",
                                     "Lookups that did not wait for the entries in flight")),
      read_conflicts(factory.AddCounter(
          "read_conflicts_total", "Lookups repeated because such an entry changes their keys")),
      appended_entries(factory.AddCounter("entries_total", "Log entries appended as the writer")),
      appended_bytes(factory.AddCounter("entry_bytes_total", "Log bytes appended as the writer")),
      takeovers(factory.AddCounter("takeovers_total", "Times this replica became the writer")),
      checkpoints_installed(
          factory.AddCounter("checkpoints_installed_total", "Checkpoints copied from a writer")),
      transaction_seconds(AddLatency(factory, "transaction_seconds", "Transaction latency")),
      etcd_append_seconds(AddLatency(factory, "etcd_append_seconds", "Latency of an etcd append")),
      snapshot_seconds(AddLatency(factory, "snapshot_seconds", "Linearizable snapshot latency")) {}

}  // namespace stripeline::metalog
