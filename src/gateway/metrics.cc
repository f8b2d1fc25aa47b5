#include "gateway/metrics.h"

namespace stripeline::gateway {
namespace {

constexpr const char* kPrefix = "stripeline_gateway_";

prometheus::Family<prometheus::Counter>& AddCounterFamily(prometheus::Registry& registry,
                                                          const std::string& name,
                                                          const std::string& help) {
  return prometheus::BuildCounter().Name(kPrefix + name).Help(help).Register(registry);
}

prometheus::Counter& AddCounter(prometheus::Registry& registry, const std::string& name,
                                const std::string& help) {
  return AddCounterFamily(registry, name, help).Add({});
}

prometheus::Family<prometheus::Histogram>& AddHistogramFamily(prometheus::Registry& registry,
                                                              const std::string& name,
                                                              const std::string& help) {
  return prometheus::BuildHistogram().Name(kPrefix + name).Help(help).Register(registry);
}

const prometheus::Histogram::BucketBoundaries& GetDurationBoundaries() {
  static const prometheus::Histogram::BucketBoundaries kBoundariesSeconds = {
      0.001, 0.002, 0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.5, 1, 5, 30};
  return kBoundariesSeconds;
}

}  // namespace

GatewayMetrics::GatewayMetrics(prometheus::Registry& registry)
    : requests(AddCounterFamily(registry, "requests_total", "S3 requests by operation and status")),
      request_durations(
          AddHistogramFamily(registry, "request_duration_seconds",
                             "Time from a request's header to the end of its response")),
      lookup_durations(AddHistogramFamily(registry, "lookup_duration_seconds",
                                          "Time that a GET or HEAD waits for meta")
                           .Add({}, GetDurationBoundaries())),
      connections(prometheus::BuildGauge()
                      .Name(std::string(kPrefix) + "connections")
                      .Help("Open client connections")
                      .Register(registry)
                      .Add({})),
      read_bytes(AddCounter(registry, "read_bytes_total", "Object bytes read")),
      written_bytes(AddCounter(registry, "written_bytes_total", "Object bytes written")),
      hedged_reads(AddCounter(registry, "hedged_reads_total",
                              "Reads sent to another source because the first was late")),
      decoded_reads(AddCounter(registry, "decoded_reads_total",
                               "Reads decoded from ten other pieces of a stripe")),
      bad_copies(AddCounter(registry, "bad_copies_total", "Reads of corrupt copies")),
      replaced_replicas(AddCounter(registry, "replaced_replicas_total",
                                   "Replica writes repeated on another node")) {}

void GatewayMetrics::RecordRequest(const std::string& operation, int status_code,
                                   Duration duration) {
  requests.Add({{"operation", operation}, {"status", std::to_string(status_code)}}).Increment();
  request_durations.Add({{"operation", operation}}, GetDurationBoundaries())
      .Observe(ToSeconds(duration));
}

}  // namespace stripeline::gateway
