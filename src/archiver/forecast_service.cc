#include "archiver/forecast_service.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/ids.h"

namespace stripeline {
namespace {

constexpr Duration kPollWait = 1s;
// Counted from the start of the last poll.
constexpr Duration kAbandonTimeout = kPollWait + 2s;

}  // namespace

Task<absl::StatusOr<proto::PlanJobResponse>> ForecastService::PollForecast(
    proto::PlanJobRequest request, ForecastWindow window) {
  const bool is_polled = !request.forecast_id().empty();
  const std::string forecast_id = is_polled ? request.forecast_id() : RawId::Generate().ToBytes();
  const auto [position, is_new] = entries_.try_emplace(forecast_id, std::make_shared<Entry>());
  const std::shared_ptr<Entry> entry = position->second;
  if (is_new) {
    Spawn(services_.executor, RunForecast(entry, request.selection(), window));
    Spawn(services_.executor, RemoveWhenAbandoned(forecast_id));
  }
  while (true) {
    entry->polled_at = Clock::now();
    if (co_await entry->is_finished.WaitFor(kPollWait) && !entry->stop_source.stop_requested()) {
      co_return entry->result;
    }
    if (entry->stop_source.stop_requested()) {
      co_return absl::UnavailableError("PlanJob: the archiver stalled and cancelled the forecast");
    }
    if (is_polled) break;
  }
  proto::PlanJobResponse response;
  response.set_is_pending(true);
  co_return response;
}

Task<void> ForecastService::RunForecast(std::shared_ptr<Entry> entry,
                                        proto::ArchiveSelection selection, ForecastWindow window) {
  const Semaphore::Permit lock = co_await run_lock_.Acquire();
  entry->result =
      co_await ForecastJob(services_, std::move(selection), window, entry->stop_source.get_token());
  if (absl::IsCancelled(entry->result.status()))
    spdlog::info("Forecast cancelled: its client left");
  entry->is_finished.Set();
}

Task<void> ForecastService::RemoveWhenAbandoned(std::string forecast_id) {
  const std::shared_ptr<Entry> entry = entries_.at(forecast_id);
  while (Clock::now() < entry->polled_at + kAbandonTimeout) {
    co_await SleepUntil(entry->polled_at + kAbandonTimeout);
  }
  entry->stop_source.request_stop();
  entries_.erase(forecast_id);
}

}  // namespace stripeline
