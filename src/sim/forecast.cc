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
// The start and the end of a small batch can exceed kShareMargin, so its shares are checked by
// further runs of the model. For a large batch each of those would take minutes.
constexpr size_t kMaxRefinedBlockCount = 200'000;
constexpr int kMaxRefinementCount = 5;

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

absl::StatusOr<Forecast> RunModel(ForecastRequest request) {
  request.engine.window = request.window;
  ASSIGN_OR_RETURN(const auto model,
                   FlowModel::Create(std::move(request.topology), std::move(request.blocks),
                                     request.customer_rates, request.engine));
  ASSIGN_OR_RETURN(const ModelResult result, model->Run(request.window));
  return SummarizeRun(result, model->topology(), request.window);
}

// Runs `request` with `shares` applied, and raises them for as long as the window is missed.
absl::Status RefineRequiredShares(ForecastRequest request, std::vector<RequiredShare>& shares) {
  for (int round = 0; round < kMaxRefinementCount; ++round) {
    if (shares.empty() || shares.front().required_share > 1) break;
    for (const RequiredShare& share : shares) {
      const LinkId link = request.topology.FindLink(share.link_name).value();
      RETURN_IF_ERROR(request.topology.SetLinkShare(link, share.required_share));
    }
    ASSIGN_OR_RETURN(const Forecast forecast, RunModel(request));
    if (forecast.is_window_met) break;
    for (const RequiredShare& raised : forecast.required_shares) {
      const auto share = std::ranges::find(shares, raised.link_name, &RequiredShare::link_name);
      if (share == shares.end()) {
        shares.push_back(raised);
      } else {
        share->required_share = raised.required_share;
      }
    }
    std::ranges::sort(shares, std::greater(), &RequiredShare::required_share);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Forecast> ComputeForecast(ForecastRequest request) {
  if (request.blocks.size() > kMaxRefinedBlockCount) return RunModel(std::move(request));
  ASSIGN_OR_RETURN(Forecast forecast, RunModel(request));
  RETURN_IF_ERROR(RefineRequiredShares(std::move(request), forecast.required_shares));
  return forecast;
}

Forecast SummarizeRun(const ModelResult& result, const Topology& topology,
                      std::optional<Duration> window) {
  Forecast forecast = {.selected_bytes = result.progress.selected_bytes,
                       .archived_bytes = result.progress.archived_bytes,
                       .freed_bytes = result.freed_bytes,
                       .stripe_count = result.progress.committed_stripes,
                       .elapsed = result.elapsed,
                       .skipped = result.progress.skipped};
  const Duration commit_time =
      FromSeconds(static_cast<double>(forecast.stripe_count) / kMaxStripesPerSecond);
  if (!result.links.empty() && ToSeconds(commit_time) > GetBusySeconds(result.links.front())) {
    forecast.bottleneck_links.emplace_back("archiver.stripe-rate");
  }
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
    if (commit_time < *window)
      forecast.required_shares = ComputeRequiredShares(result, topology, *window);
  }
  return forecast;
}

}  // namespace stripeline
