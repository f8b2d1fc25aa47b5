#include "monitoring/archiver_metrics.h"

#include <algorithm>
#include <cmath>
#include <string>

#include "archival/job_state.h"
#include "monitoring/job_summary.h"
#include "net/metric_factory.h"

namespace stripeline {
namespace {

// Registers each metric on first use.
class MetricWriter {
 public:
  explicit MetricWriter(prometheus::Registry& registry)
      : factory_(registry, "stripeline_archiver_") {}

  template <typename Number>
  void SetGauge(const std::string& name, const char* help, Number value,
                const prometheus::Labels& labels = {}) {
    factory_.AddGaugeFamily(name, help).Add(labels).Set(static_cast<double>(value));
  }

  template <typename Number>
  void SetCounter(const std::string& name, const char* help, Number total) {
    prometheus::Counter& counter = factory_.AddCounter(name, help);
    counter.Increment(static_cast<double>(total) - counter.Value());
  }

 private:
  MetricFactory factory_;
};

void ExportJobMetrics(const proto::JobStatus& job, MetricWriter& writer) {
  const proto::JobRecord& record = job.record();
  for (int value = proto::JobState_MIN; value <= proto::JobState_MAX; ++value) {
    const auto state = static_cast<proto::JobState>(value);
    writer.SetGauge("job_state", "1 for the state of the latest job", state == record.state(),
                    {{"state", GetJobStateName(state)}});
  }
  uint64_t skipped_bytes = 0;
  uint64_t failed_bytes = 0;
  for (const proto::SkippedBlocks& skipped : record.skipped()) {
    skipped_bytes += skipped.bytes();
    if (IsTransientSkipReason(skipped.reason())) failed_bytes += skipped.bytes();
  }
  writer.SetGauge("job_selected_bytes", "Logical bytes selected", record.selected_bytes());
  writer.SetGauge("job_archived_bytes", "Logical bytes in committed stripes", job.archived_bytes());
  writer.SetGauge("job_freed_bytes", "Stored bytes freed", job.freed_bytes());
  writer.SetGauge("job_skipped_bytes", "Selected bytes that stay replicated", skipped_bytes);
  writer.SetGauge("job_failed_bytes", "Bytes skipped because of failures", failed_bytes);
  writer.SetGauge("job_failed_attempts", "Aborted attempts", record.failed_attempts());
  writer.SetGauge("job_stripes_in_flight", "Attempts in progress", job.stripes_in_flight());
  writer.SetGauge("job_pending_deletes", "Spare replicas still on disk", job.pending_deletes());
  writer.SetGauge("job_eta_seconds", "Expected time to finish", std::max(0.0, job.eta_s()));
  writer.SetGauge("job_deadline_timestamp_seconds", "End of the job's nightly window, or 0",
                  ToSeconds(std::chrono::milliseconds(record.deadline_ms())));
  writer.SetGauge("job_missed_window", "1 if the latest job missed its window",
                  GetJobResult(job) == "missed");
}

void ExportRedundancyMetrics(const proto::RedundancyReport& report, MetricWriter& writer) {
  writer.SetGauge("redundancy_is_complete",
                  "1 if the counts of impaired data are complete and current",
                  report.incomplete_cause().empty());
  if (!report.is_counted()) return;
  for (const auto& [state, counts] : {std::pair("degraded", &report.degraded()),
                                      std::pair("without_margin", &report.without_margin()),
                                      std::pair("unreadable", &report.unreadable())}) {
    writer.SetGauge("impaired_blocks", "Replicated blocks that lack copies", counts->blocks(),
                    {{"state", state}});
    writer.SetGauge("impaired_stripes", "Stripes that lack pieces", counts->stripes(),
                    {{"state", state}});
  }
  writer.SetGauge("misplaced_blocks", "Replicated blocks in too few racks",
                  report.misplaced_blocks());
  writer.SetGauge("repair_backlog_bytes", "Missing bytes that can be rebuilt",
                  report.degraded().missing_bytes());
  writer.SetGauge("repair_eta_seconds", "Expected time to rebuild them, or 0",
                  report.repair_eta_s());
  writer.SetGauge("drain_backlog_bytes", "Bytes that must leave draining nodes and disks",
                  report.drain().remaining_bytes());
}

void ExportSpaceMetrics(const SpaceReport& report, MetricWriter& writer) {
  const auto export_usage = [&](const std::string& prefix, const SpaceUsage& usage,
                                const prometheus::Labels& labels) {
    writer.SetGauge(prefix + "used_bytes", "On nodes that are up", usage.used_bytes, labels);
    writer.SetGauge(prefix + "free_bytes", "On nodes that are up", usage.free_bytes, labels);
    writer.SetGauge(prefix + "growth_bytes_per_second", "Mean over the trend's period",
                    usage.growth_bytes_per_day.value_or(NAN) / ToSeconds(24h), labels);
    writer.SetGauge(prefix + "until_full_seconds", "At that growth; +Inf without growth",
                    usage.GetDaysUntilFull().value_or(INFINITY) * ToSeconds(24h), labels);
  };
  export_usage("space_", report.trend.cluster, {});
  for (const SpaceUsage& rack : report.trend.racks)
    export_usage("rack_", rack, {{"rack", rack.name}});
  writer.SetGauge("space_trend_period_seconds", "Up to a week", ToSeconds(report.trend.period));
  const OldestDeletion& oldest = report.oldest_deletion;
  writer.SetGauge("oldest_deletion_age_seconds", "Of deleted bytes that are still on a disk, or 0",
                  ToSeconds(oldest.GetAge().value_or(0s)));
  writer.SetGauge("oldest_deletion_is_complete", "0 if older ones may exist", oldest.is_complete);
}

}  // namespace

void ExportArchiverMetrics(const std::optional<StatusSnapshot>& snapshot,
                           prometheus::Registry& registry) {
  MetricWriter writer(registry);
  writer.SetGauge("leader", "1 if this archiver leads", snapshot.has_value());
  if (!snapshot) return;
  ExportJobMetrics(snapshot->job, writer);
  ExportRedundancyMetrics(snapshot->redundancy, writer);
  ExportSpaceMetrics(snapshot->space, writer);
  writer.SetGauge("epoch", "Leadership epoch", snapshot->job.epoch());
  writer.SetGauge("nodes", "Registered nodes that are not retired or in maintenance",
                  snapshot->node_count);
  writer.SetGauge("live_nodes", "Nodes that can run tasks", snapshot->live_node_count);
  writer.SetGauge("queued_deletes", "Copies queued for deletion", snapshot->queued_delete_count);
  writer.SetCounter("deleted_copies_total", "Copies deleted", snapshot->deleted_copy_count);
  writer.SetCounter("control_requests_total", "Requests to nodes on the archival traffic class",
                    snapshot->control_request_count);
  writer.SetCounter("control_wait_seconds_total",
                    "Time that urgent requests waited for a link's control reserve",
                    snapshot->control_wait_s);
  for (const UplinkLoad& uplink : snapshot->uplinks) {
    const prometheus::Labels labels = {{"rack", uplink.rack}, {"direction", uplink.direction}};
    writer.SetGauge("uplink_cap_bytes_per_second", "Archival cap", uplink.cap, labels);
    writer.SetGauge("uplink_granted_bytes_per_second", "Rate granted to archival",
                    uplink.archival_rate, labels);
    writer.SetGauge("uplink_customer_bytes_per_second", "Customer traffic", uplink.customer_rate,
                    labels);
  }
}

}  // namespace stripeline
