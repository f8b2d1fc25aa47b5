#include "gateway/api/traffic_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/version.h"
#include "metadata/bucket_usage.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kMinReportInterval = 5s;
// So the root gets at most 20 reports a second.
constexpr Duration kReportIntervalPerGateway = 50ms;
// The root remembers a report's result for longer, so the retries within it count once.
constexpr Duration kReportTimeout = metadata::kResultRetention / 2;

}  // namespace

void TrafficMeter::Recorder::RecordRequest(const std::string& bucket, bool is_read,
                                           uint64_t ingress_bytes, uint64_t egress_bytes) {
  const std::scoped_lock lock(mutex_);
  proto::BucketUsage& counts = counts_[bucket];
  counts.set_read_request_count(counts.read_request_count() + (is_read ? 1 : 0));
  counts.set_write_request_count(counts.write_request_count() + (is_read ? 0 : 1));
  counts.set_ingress_bytes(counts.ingress_bytes() + static_cast<int64_t>(ingress_bytes));
  counts.set_egress_bytes(counts.egress_bytes() + static_cast<int64_t>(egress_bytes));
}

TrafficMeter::Counts TrafficMeter::Recorder::TakeCounts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(counts_, {});
}

TrafficMeter::TrafficMeter(SharedResources& shared, const MetricFactory& metrics)
    : shared_(shared),
      requests_(metrics.AddCounterFamily("bucket_requests_total", "Requests by bucket and kind")),
      egress_bytes_(
          metrics.AddCounterFamily("bucket_egress_bytes_total", "Response bodies by bucket")),
      ingress_bytes_(
          metrics.AddCounterFamily("bucket_ingress_bytes_total", "Request bodies by bucket")) {}

void TrafficMeter::UpdateMetrics(const std::string& bucket, const proto::BucketUsage& traffic) {
  if (labeled_buckets_.size() < metadata::kMaxLabeledBucketCount) labeled_buckets_.insert(bucket);
  const std::string label =
      labeled_buckets_.contains(bucket) ? bucket : metadata::kOtherBucketsLabel;
  const auto add = [&](auto& family, prometheus::Labels labels, int64_t amount) {
    labels["bucket"] = label;
    family.Add(labels).Increment(static_cast<double>(amount));
  };
  add(requests_, {{"kind", "read"}}, traffic.read_request_count());
  add(requests_, {{"kind", "write"}}, traffic.write_request_count());
  add(egress_bytes_, {}, traffic.egress_bytes());
  add(ingress_bytes_, {}, traffic.ingress_bytes());
}

void TrafficMeter::Collect() {
  for (Recorder& recorder : recorders_) {
    for (const auto& [bucket, traffic] : recorder.TakeCounts()) {
      UpdateMetrics(bucket, traffic);
      metadata::AddUsage(unreported_[bucket], traffic);
    }
  }
}

Task<void> TrafficMeter::Report() {
  const Semaphore::Permit permit = co_await report_lock_.Acquire();
  Collect();
  if (shared_.cluster.watcher().view().cluster().format_version() <= kPreviousProtocolVersion) {
    co_return;
  }
  std::vector<proto::ReportTrafficRequest> requests;
  for (auto& [bucket, traffic] : std::exchange(unreported_, {})) {
    if (requests.empty() || requests.back().buckets_size() == kMaxListEntryCount) {
      requests.emplace_back();
    }
    traffic.set_bucket(bucket);
    *requests.back().add_buckets() = std::move(traffic);
  }
  for (proto::ReportTrafficRequest& request : requests) {
    // Its outcome is unknown after a failure, and a bill must not count a request twice.
    const auto response = co_await shared_.meta.Call(std::move(request), kReportTimeout);
    if (!response.ok()) spdlog::warn("dropping a traffic report: {}", response.status().ToString());
  }
}

Task<void> TrafficMeter::ReportForever() {
  const auto gateway_count = static_cast<int>(shared_.config.gateways.size());
  while (true) {
    co_await Sleep(std::max(kMinReportInterval, gateway_count * kReportIntervalPerGateway));
    co_await Report();
  }
}

}  // namespace stripeline::gateway
