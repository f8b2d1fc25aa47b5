#include "monitoring/read_latency.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <utility>

#include "net/async.h"
#include "net/http_client.h"

namespace stripeline {
namespace {

constexpr Duration kScrapeInterval = 3s;
constexpr Duration kScrapeTimeout = 1s;
constexpr absl::string_view kBucketPrefix =
    R"(stripeline_gateway_request_duration_seconds_bucket{operation="GetObject",le=")";

double GetTotalCount(const LatencyHistogram& histogram) {
  return histogram.empty() ? 0 : histogram.rbegin()->second;
}

}  // namespace

LatencyHistogram ParseReadLatencies(std::string_view metrics) {
  LatencyHistogram histogram;
  for (const absl::string_view line : absl::StrSplit(ToAbsl(metrics), '\n')) {
    if (!absl::StartsWith(line, kBucketPrefix)) continue;
    const std::pair<absl::string_view, absl::string_view> fields =
        absl::StrSplit(line.substr(kBucketPrefix.size()), "\"} ");
    double bound = 0;
    double count = 0;
    if (absl::SimpleAtod(fields.first, &bound) && absl::SimpleAtod(fields.second, &count)) {
      histogram[bound] = count;
    }
  }
  return histogram;
}

std::optional<double> ComputeQuantile(const LatencyHistogram& histogram, double quantile) {
  const double rank = quantile * GetTotalCount(histogram);
  double lower_bound = 0;
  double lower_count = 0;
  for (const auto& [bound, count] : histogram) {
    if (count >= rank && count > lower_count) {
      if (std::isinf(bound)) return lower_bound;
      return std::lerp(lower_bound, bound, (rank - lower_count) / (count - lower_count));
    }
    lower_bound = bound;
    lower_count = count;
  }
  return std::nullopt;
}

ReadLatencyMonitor::ReadLatencyMonitor(const ClusterConfig& config) {
  for (const ProcessConfig& gateway : config.gateways) {
    gateways_.push_back({.metrics_address = gateway.address.WithPortOffset(kMetricsPortOffset)});
  }
}

Task<void> ReadLatencyMonitor::Run() {
  while (true) {
    LatencyHistogram interval;
    std::vector<Task<void>> scrapes;
    scrapes.reserve(gateways_.size());
    for (Gateway& gateway : gateways_) scrapes.push_back(AddNewReads(gateway, interval));
    co_await WhenAll(std::move(scrapes));
    intervals_.push_back(std::move(interval));
    if (std::cmp_greater(intervals_.size(), kWindow / kScrapeInterval)) intervals_.pop_front();
    co_await Sleep(kScrapeInterval);
  }
}

std::optional<double> ReadLatencyMonitor::GetP99Seconds() const {
  constexpr double kQuantile = 0.99;
  LatencyHistogram total;
  for (const LatencyHistogram& interval : intervals_) {
    for (const auto& [bound, count] : interval) total[bound] += count;
  }
  return ComputeQuantile(total, kQuantile);
}

Task<void> ReadLatencyMonitor::AddNewReads(Gateway& gateway, LatencyHistogram& interval) {
  const auto page = co_await FetchPage(gateway.metrics_address, "/metrics", kScrapeTimeout);
  if (!page.ok()) co_return;
  const LatencyHistogram current = ParseReadLatencies(page->body);
  std::optional<LatencyHistogram> previous = std::exchange(gateway.previous, current);
  // The counts fall when a gateway restarts.
  if (!previous || GetTotalCount(current) < GetTotalCount(*previous)) co_return;
  for (const auto& [bound, count] : current) interval[bound] += count - (*previous)[bound];
}

}  // namespace stripeline
