#include "sim/forecast.h"

#include <algorithm>
#include <utility>

#include "base/scaling.h"
#include "metadata/block_sample.h"
#include "monitoring/job_report.h"
#include "monitoring/profile_timeline.h"

namespace stripeline {
namespace {

// A link is a bottleneck if the batch needs this fraction of the busiest link's time on it.
constexpr double kBottleneckFraction = 0.9;
constexpr size_t kMaxBottleneckCount = 16;
// The start and the end of a small batch can exceed the margin of a required share, so its shares
// are checked by further runs of the model, of at most this many blocks in all.
constexpr size_t kMaxRefinedBlockCount = 300'000;
constexpr size_t kMaxRefinementCount = 5;

// journal/forecast-sampling.md has the measurements behind these constants.
constexpr size_t kMinSampleBlockCount = 200'000;
constexpr size_t kMaxSampleBlockCount = 1'000'000;
// A stripe is cheapest if two racks hold all its blocks, so a sample grows with the rack pairs.
constexpr size_t kSampleBlocksPerSquaredRackCount = 12;
// The fraction of its time for which the busiest link of a long batch is used, at best.
constexpr double kMaxLinkUse = 0.97;
constexpr Duration kMinCommitDelay = 500ms;

double GetBusySeconds(const LinkUsage& usage) { return usage.completed_bytes / usage.budget; }

// Assumes that every link would be used as efficiently as the busiest one was.
std::vector<RequiredShare> ComputeRequiredShares(const ModelResult& result,
                                                 const Topology& topology, Duration window) {
  std::vector<RequiredShare> shares;
  for (const LinkUsage& usage : result.links) {
    const double speedup = GetBusySeconds(usage) / GetBusySeconds(result.links.front()) *
                           ToSeconds(result.elapsed) / std::max(ToSeconds(window), 1.0);
    const double share = topology.link_share(usage.link);
    const std::optional<double> required_share = ComputeRequiredShare(share, speedup);
    if (!required_share) break;
    shares.push_back({.link_name = topology.GetLinkName(usage.link),
                      .current_share = share,
                      .required_share = *required_share});
  }
  std::ranges::sort(shares, std::greater(), &RequiredShare::required_share);
  return shares;
}

// Turns the result of a sample into that of a batch that is `factor` times as large. The batch has
// the sample's start and tail only once. The tail lasts at most as long as the longest attempt, and
// only as long as the busiest link leaves time for.
void ExtrapolateResult(double factor, std::optional<Duration> window, ModelResult& result) {
  BatchProgress& progress = result.progress;
  const double sample_s = ToSeconds(result.elapsed);
  const double running_s = sample_s - ToSeconds(GetPlanningTime(progress.selected_blocks));
  const double busy_s = result.links.empty() ? 0 : GetBusySeconds(result.links.front());
  const double min_steady_s = std::max(
      busy_s / kMaxLinkUse, static_cast<double>(progress.committed_stripes) / kMaxStripesPerSecond);
  const double steady_s = std::min(
      running_s, std::max(min_steady_s, running_s - ToSeconds(result.longest_attempt_time)));
  const double batch_s = sample_s + ((factor - 1) * steady_s);
  result.elapsed = FromSeconds(batch_s);

  for (uint64_t* count : {&progress.selected_bytes, &progress.archived_bytes,
                          &progress.committed_stripes, &result.freed_bytes}) {
    *count = ScaleCount(*count, factor);
  }
  for (SkipSummary& summary : progress.skipped) {
    if (summary.reason == GetSkipReasonName(SkipReason::kRemainder)) continue;
    summary.block_count = ScaleCount(summary.block_count, factor);
    summary.bytes = ScaleCount(summary.bytes, factor);
  }
  for (LinkUsage& usage : result.links) usage.completed_bytes *= factor;
  if (!window) return;
  const double window_end_s = ToSeconds(*window) * sample_s / batch_s;
  const double bytes = SumIntervals(result.profile, window_end_s).archived_bytes();
  result.archived_bytes_in_window =
      std::min(progress.archived_bytes, static_cast<uint64_t>(factor * bytes));
}

uint64_t SumLengths(std::span<const Block> blocks) {
  uint64_t bytes = 0;
  for (const Block& block : blocks) bytes += block.length;
  return bytes;
}

bool IsSample(const ForecastRequest& request) {
  return !request.blocks.empty() && request.batch_bytes > SumLengths(request.blocks);
}

absl::StatusOr<Forecast> RunModel(ForecastRequest request) {
  const bool is_sample = IsSample(request);
  const double factor = is_sample ? static_cast<double>(request.batch_bytes) /
                                        static_cast<double>(SumLengths(request.blocks))
                                  : 1;
  // A sample stands for one metadata group. Divided among all, it would group far worse than they
  // do.
  if (is_sample) {
    for (Block& block : request.blocks) block.group = 0;
  }
  if (request.window) request.engine.window = FromSeconds(ToSeconds(*request.window) / factor);
  ASSIGN_OR_RETURN(const auto model,
                   FlowModel::Create(std::move(request.topology), std::move(request.blocks),
                                     request.customer_rates, request.engine));
  if (is_sample) {
    const double delay_s = kMaxAttemptsInFlight / kMaxStripesPerSecond / factor;
    model->SetMaxCommitDelay(std::max(kMinCommitDelay, FromSeconds(delay_s)));
  }
  model->SetCommitObserver(std::move(request.commit_observer));
  ASSIGN_OR_RETURN(ModelResult result, model->Run(request.window, request.stop_token));
  if (is_sample) ExtrapolateResult(factor, request.window, result);
  return SummarizeRun(result, model->topology(), request.window);
}

// Runs `request` with `shares` applied, and raises them for as long as the window is missed.
absl::Status RefineRequiredShares(ForecastRequest request, std::vector<RequiredShare>& shares) {
  const size_t round_count = std::min(
      kMaxRefinementCount, kMaxRefinedBlockCount / std::max<size_t>(request.blocks.size(), 1));
  for (size_t round = 0; round < round_count; ++round) {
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

size_t GetSampleBlockCount(const Topology& topology) {
  return std::clamp(
      kSampleBlocksPerSquaredRackCount * topology.rack_count() * topology.rack_count(),
      kMinSampleBlockCount, kMaxSampleBlockCount);
}

void SampleBlocks(std::span<const Block> blocks, ForecastRequest& request) {
  const double fraction = static_cast<double>(GetSampleBlockCount(request.topology)) /
                          static_cast<double>(std::max<size_t>(blocks.size(), 1));
  request.blocks.clear();
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (GetSampleKey(index) < fraction) request.blocks.push_back(blocks[index]);
  }
  request.batch_bytes = SumLengths(blocks);
}

absl::StatusOr<Forecast> ComputeForecast(ForecastRequest request) {
  if (request.stop_token.stop_requested())
    return absl::CancelledError("the forecast was cancelled");
  if (!request.refines_shares || IsSample(request)) return RunModel(std::move(request));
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
