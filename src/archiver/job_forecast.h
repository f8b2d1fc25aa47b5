#pragma once

#include <memory>
#include <optional>
#include <stop_token>

#include "archiver/leader_services.h"
#include "archiver/selection.h"
#include "monitoring/job_recorder.h"
#include "proto/archiver.pb.h"

namespace stripeline {

struct ForecastWindow {
  std::optional<Duration> duration;
  const ConfiguredShares* shares = nullptr;  // Null for those in force now.
};

// Runs the blocks of `selection`, or a sample of them, through the model, on the live topology and
// customer load. Changes nothing. Takes at least 3 s unless the selection is empty. Returns
// Cancelled soon after a stop is requested.
Task<absl::StatusOr<proto::PlanJobResponse>> ForecastJob(LeaderServices& services,
                                                         proto::ArchiveSelection selection,
                                                         ForecastWindow window,
                                                         std::stop_token stop_token);

// Adds the bounds of `segment` to the profile of `recorder`, which takes 50 ns a block, and starts
// a forecast that adds itself later.
Task<void> EstimateSegment(LeaderServices& services, const proto::ArchiveSelection& selection,
                           Segment& segment, std::optional<Duration> window,
                           std::shared_ptr<JobRecorder> recorder, std::stop_token stop_token);

}  // namespace stripeline
