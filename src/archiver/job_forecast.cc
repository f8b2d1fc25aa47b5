#include "archiver/job_forecast.h"

#include <utility>

#include "archival/job_state.h"
#include "sim/batch_bounds.h"
#include "sim/forecast.h"

namespace stripeline {
namespace {

constexpr Duration kSettlePollInterval = 50ms;
// The age of the oldest traffic in NodeDirectory's latest load sample: a heartbeat covers 1 s and
// is up to 1 s old, and the cluster view and the directory's loads are each refreshed every 0.5 s.
constexpr Duration kMaxLoadSampleAge = 3s;

proto::PlanJobResponse MakeResponse(const Segment& segment, Forecast forecast,
                                    std::optional<Duration> window) {
  proto::PlanJobResponse response;
  response.set_selected_blocks(segment.selected_blocks);
  response.set_selected_bytes(segment.selected_bytes);
  response.set_archived_bytes(forecast.archived_bytes);
  response.set_freed_bytes(forecast.freed_bytes);
  response.set_elapsed_s(ToSeconds(forecast.elapsed));
  response.mutable_bottleneck_links()->Assign(forecast.bottleneck_links.begin(),
                                              forecast.bottleneck_links.end());
  for (const SkipSummary& summary : segment.skipped) AddSkipSummary(summary, forecast.skipped);
  SetSkippedBlocks(forecast.skipped, *response.mutable_skipped());
  if (!window) return response;

  response.set_window_s(ToSeconds(*window));
  response.set_window_met(forecast.is_window_met);
  response.set_bytes_left_at_window_end(forecast.bytes_left_at_window_end);
  for (const RequiredShare& required : forecast.required_shares) {
    proto::RequiredShare& message = *response.add_required_shares();
    message.set_link(required.link_name);
    message.set_current_share(required.current_share);
    message.set_required_share(required.required_share);
  }
  return response;
}

}  // namespace

Task<absl::StatusOr<proto::PlanJobResponse>> ForecastJob(LeaderServices& services,
                                                         proto::ArchiveSelection selection,
                                                         std::optional<Duration> window) {
  const TimePoint request_time = Clock::now();
  CO_ASSIGN_OR_RETURN(selection, NormalizeSelection(std::move(selection), services.config));
  SelectionLoader loader(services.meta, selection, GetUnixMilliseconds(), 0,
                         SelectionLoader::Purpose::kForecast);
  CO_ASSIGN_OR_RETURN(Segment segment, co_await loader.LoadSegment(kMaxModelBlockCount + 1));
  CO_RETURN_IF_ERROR(CheckModelBlockCount(segment.blocks.size()));
  if (segment.blocks.empty()) co_return MakeResponse(segment, {}, window);

  // The model applies the load to the whole job, so traffic that has already ended must not count.
  co_await SleepUntil(request_time + kMaxLoadSampleAge);
  while (!services.directory.is_settled()) co_await Sleep(kSettlePollInterval);
  ForecastRequest request{.topology = services.directory.topology(),
                          .blocks = std::move(segment.blocks),
                          .engine = MakeEngineOptions(selection, segment, services.config, 0),
                          .customer_rates = services.directory.customer_rates(),
                          .window = window};
  request.engine.ledger.archiver = services.location;
  CO_ASSIGN_OR_RETURN(Forecast forecast, co_await services.planning_pool.Run([&] {
    segment.table.ExcludeUnusableHolders(request.topology, request.blocks);
    return ComputeForecast(std::move(request));
  }));
  co_return MakeResponse(segment, std::move(forecast), window);
}

Task<void> EstimateSegment(LeaderServices& services, const proto::ArchiveSelection& selection,
                           const Segment& segment, std::shared_ptr<JobRecorder> recorder) {
  const Topology topology = services.directory.topology();
  const EngineOptions options = MakeEngineOptions(selection, segment, services.config, 0);
  const absl::StatusOr<BatchBounds> bounds = co_await services.planning_pool.Run([&] {
    const bool has_unknown_holder = std::ranges::any_of(segment.blocks, [&](const Block& block) {
      return std::ranges::any_of(block.holders, [&](NodeId node) {
        return node != kNoNode && node >= topology.node_count();
      });
    });
    return has_unknown_holder
               ? absl::UnavailableError("a holder is newer than the topology")
               : ComputeBatchBounds(topology, segment.blocks, options.batch.striping);
  });
  if (bounds.ok()) AddBounds(*bounds, recorder->mutable_profile());
}

}  // namespace stripeline
