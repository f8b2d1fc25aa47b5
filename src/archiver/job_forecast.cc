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

proto::PlanJobResponse MakeResponse(const Segment& segment, size_t sampled_block_count,
                                    Forecast forecast, std::optional<Duration> window) {
  proto::PlanJobResponse response;
  response.set_selected_blocks(segment.selected_blocks);
  response.set_selected_bytes(segment.selected_bytes);
  if (segment.sample_fraction < 1) response.set_sampled_blocks(sampled_block_count);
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

// Leaves out the blocks.
ForecastRequest MakeRequest(const LeaderServices& services,
                            const proto::ArchiveSelection& selection, const Segment& segment,
                            std::optional<Duration> window, std::stop_token stop_token) {
  ForecastRequest request{.topology = services.directory.topology(),
                          .engine = MakeEngineOptions(selection, segment, services.config, 0),
                          .customer_rates = services.directory.customer_rates(),
                          .window = window,
                          .stop_token = std::move(stop_token)};
  request.engine.ledger.archiver = services.location;
  return request;
}

Task<void> RecordForecast(BlockingPool& pool, ForecastRequest request,
                          std::vector<std::array<BlockIndex, kStripeBlockCount>> listed_stripes,
                          std::shared_ptr<JobRecorder> recorder) {
  request.engine.batch.striping.listed_stripes = listed_stripes;
  request.refines_shares = false;
  const auto forecast = co_await pool.Run([&] { return ComputeForecast(std::move(request)); });
  if (!forecast.ok()) co_return;
  AddTimeEstimate(forecast->archived_bytes, ToSeconds(forecast->elapsed),
                  *recorder->mutable_profile().mutable_forecast());
}

}  // namespace

Task<absl::StatusOr<proto::PlanJobResponse>> ForecastJob(LeaderServices& services,
                                                         proto::ArchiveSelection selection,
                                                         ForecastWindow window,
                                                         std::stop_token stop_token) {
  const TimePoint request_time = Clock::now();
  CO_ASSIGN_OR_RETURN(selection, NormalizeSelection(std::move(selection), services.config));
  SelectionLoader loader(services.group_monitor, {.selection = selection,
                                                  .started_ms = GetUnixMilliseconds(),
                                                  .purpose = SelectionQuery::Purpose::kForecast,
                                                  .stop_token = stop_token});
  CO_ASSIGN_OR_RETURN(Segment segment, co_await loader.LoadSample(
                                           GetSampleBlockCount(services.directory.topology())));
  if (segment.blocks.empty()) co_return MakeResponse(segment, 0, {}, window.duration);

  // The model applies the load to the whole job, so traffic that has already ended must not count.
  co_await SleepUntil(request_time + kMaxLoadSampleAge);
  while (!services.directory.is_settled()) co_await Sleep(kSettlePollInterval);
  ForecastRequest request = MakeRequest(services, selection, segment, window.duration, stop_token);
  if (window.shares != nullptr)
    request.topology = services.directory.GetTopologyWith(*window.shares);
  size_t sampled_block_count = 0;
  CO_ASSIGN_OR_RETURN(Forecast forecast, co_await services.forecast_pool.Run([&] {
    segment.table.ExcludeUnusableHolders(request.topology, segment.blocks);
    request.batch_bytes = segment.selected_bytes;
    for (const SkipSummary& summary : segment.skipped) request.batch_bytes -= summary.bytes;
    for (size_t index = 0; index < segment.blocks.size(); ++index) {
      if (segment.sample_fraction < 1 && segment.sample_keys[index] >= segment.sample_fraction)
        continue;
      request.blocks.push_back(segment.blocks[index]);
    }
    sampled_block_count = request.blocks.size();
    return ComputeForecast(std::move(request));
  }));
  co_return MakeResponse(segment, sampled_block_count, std::move(forecast), window.duration);
}

Task<void> EstimateSegment(LeaderServices& services, const proto::ArchiveSelection& selection,
                           Segment& segment, std::optional<Duration> window,
                           std::shared_ptr<JobRecorder> recorder, std::stop_token stop_token) {
  ForecastRequest request =
      MakeRequest(services, selection, segment, window, std::move(stop_token));
  const absl::StatusOr<BatchBounds> bounds = co_await services.planning_pool.Run([&] {
    segment.table.ExcludeUnusableHolders(request.topology, segment.blocks);
    SampleBlocks(segment.blocks, request);
    return ComputeBatchBounds(request.topology, segment.blocks, request.engine.batch.striping);
  });
  if (!bounds.ok()) co_return;
  AddBounds(*bounds, recorder->mutable_profile());
  Spawn(services.executor, RecordForecast(services.forecast_pool, std::move(request),
                                          segment.listed_stripes, std::move(recorder)));
}

}  // namespace stripeline
