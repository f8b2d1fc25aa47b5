#include "sim/forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace stripeline {
namespace {

// A link is a bottleneck if the batch needs this fraction of the busiest link's time on it.
constexpr double kBottleneckFraction = 0.9;
constexpr size_t kMaxBottleneckCount = 16;
// Covers the start and the end of the batch, which a higher share does not shorten.
constexpr double kShareMargin = 1.08;
// Shares are rounded up to whole percents.
constexpr double kShareStep = 0.01;

double GetBusySeconds(const LinkUsage& usage) { return usage.completed_bytes / usage.budget; }

// Assumes that every link would be used as efficiently as the busiest one was.
std::vector<RequiredShare> ComputeRequiredShares(const ModelResult& result,
                                                 const Topology& topology, Duration window) {
  std::vector<RequiredShare> shares;
  for (const LinkUsage& usage : result.links) {
    const double speedup = kShareMargin * GetBusySeconds(usage) /
                           GetBusySeconds(result.links.front()) * ToSeconds(result.elapsed) /
                           std::max(ToSeconds(window), 1.0);
    if (speedup <= 1) break;
    const double share = topology.link_share(usage.link);
    shares.push_back({.link_name = topology.GetLinkName(usage.link),
                      .current_share = share,
                      .required_share = std::ceil(share * speedup / kShareStep) * kShareStep});
  }
  std::ranges::sort(shares, std::greater(), &RequiredShare::required_share);
  return shares;
}

}  // namespace

absl::StatusOr<Forecast> ComputeForecast(ForecastRequest request) {
  request.engine.window = request.window;
  ASSIGN_OR_RETURN(const auto model,
                   FlowModel::Create(std::move(request.topology), std::move(request.blocks),
                                     request.customer_rates, request.engine));
  ASSIGN_OR_RETURN(const ModelResult result, model->Run(request.window));
  return SummarizeRun(result, model->topology(), request.window);
}

Forecast SummarizeRun(const ModelResult& result, const Topology& topology,
                      std::optional<Duration> window) {
  Forecast forecast = {.selected_bytes = result.progress.selected_bytes,
                       .archived_bytes = result.progress.archived_bytes,
                       .freed_bytes = result.freed_bytes,
                       .stripe_count = result.progress.committed_stripes,
                       .elapsed = result.elapsed,
                       .skipped = result.progress.skipped};
  for (const LinkUsage& usage : result.links) {
    if (forecast.bottleneck_links.size() == kMaxBottleneckCount ||
        GetBusySeconds(usage) < kBottleneckFraction * GetBusySeconds(result.links.front())) {
      break;
    }
    forecast.bottleneck_links.push_back(topology.GetLinkName(usage.link));
  }
  if (window && result.elapsed > *window) {
    forecast.is_window_met = false;
    forecast.bytes_left_at_window_end = forecast.archived_bytes - result.archived_bytes_in_window;
    forecast.required_shares = ComputeRequiredShares(result, topology, *window);
  }
  return forecast;
}

}  // namespace stripeline
