#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "archiver/job_forecast.h"
#include "archiver/leader_services.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// Runs the forecasts that clients ask for, one after another. A client polls for its forecast,
// which is cancelled when the polls stop.
//
// Used from one event loop. It lives as long as the leadership.
class ForecastService {
 public:
  explicit ForecastService(LeaderServices& services) : services_(services) {}

  // Starts the forecast unless it is known, and waits a second for it. Without a `forecast_id` it
  // waits for the result.
  Task<absl::StatusOr<proto::PlanJobResponse>> PollForecast(proto::PlanJobRequest request,
                                                            ForecastWindow window);

 private:
  struct Entry {
    TimePoint polled_at = Clock::now();
    std::stop_source stop_source;
    absl::StatusOr<proto::PlanJobResponse> result;
    Event is_finished;
  };

  Task<void> RunForecast(std::shared_ptr<Entry> entry, proto::ArchiveSelection selection,
                         ForecastWindow window);
  Task<void> RemoveWhenAbandoned(std::string forecast_id);

  LeaderServices& services_;
  absl::flat_hash_map<std::string, std::shared_ptr<Entry>> entries_;  // By forecast_id.
  Semaphore run_lock_{1};
};

}  // namespace stripeline
