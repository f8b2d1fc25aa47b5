#include "gateway/metrics.h"

namespace stripeline::gateway {
namespace {

const prometheus::Histogram::BucketBoundaries& GetDurationBoundaries() {
  static const prometheus::Histogram::BucketBoundaries kBoundariesSeconds = {
      0.001, 0.002, 0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.5, 1, 5, 30};
  return kBoundariesSeconds;
}

}  // namespace

GatewayMetrics::GatewayMetrics(prometheus::Registry& registry)
    : GatewayMetrics(MetricFactory(registry, "stripeline_gateway_")) {}

GatewayMetrics::GatewayMetrics(const MetricFactory& factory)
    : requests(factory.AddCounterFamily("requests_total", "S3 requests by operation and status")),
      request_durations(factory.AddHistogramFamily(
          "request_duration_seconds", "Time from a request's header to the end of its response")),
      lookup_durations(factory
                           .AddHistogramFamily("lookup_duration_seconds",
                                               "Time that a GET or HEAD waits for meta")
                           .Add({}, GetDurationBoundaries())),
      connections(factory.AddGauge("connections", "Open client connections")),
      read_bytes(factory.AddCounter("read_bytes_total", "Object bytes read")),
      written_bytes(factory.AddCounter("written_bytes_total", "Object bytes written")),
      hedged_reads(factory.AddCounter("hedged_reads_total",
                                      "Reads sent to another source because the first was late")),
      redirected_reads(
          factory.AddCounter("redirected_reads_total", "Reads that a busy disk has declined")),
      split_reads(
          factory.AddCounter("split_reads_total", "Reads sent to two slow racks, one half each")),
      decoded_reads(factory.AddCounter("decoded_reads_total",
                                       "Reads decoded from ten other pieces of a stripe")),
      bad_copies(factory.AddCounter("bad_copies_total", "Reads of corrupt copies")),
      replaced_replicas(
          factory.AddCounter("replaced_replicas_total",
                             "Appends repeated in a new block because a replica failed or lagged")),
      delayed_uploads(
          factory.AddCounter("delayed_uploads_total",
                             "STANDARD_IA uploads that waited for the archival of earlier ones")) {}

void RequestRecorder::RecordRequest(std::string_view operation, int status_code,
                                    Duration duration) {
  Series& series = series_[{operation, status_code}];
  if (series.count == nullptr) {
    prometheus::Labels labels = {{"operation", std::string(operation)}};
    series.durations = &metrics_.request_durations.Add(labels, GetDurationBoundaries());
    labels["status"] = std::to_string(status_code);
    series.count = &metrics_.requests.Add(labels);
  }
  series.count->Increment();
  series.durations->Observe(ToSeconds(duration));
}

}  // namespace stripeline::gateway
