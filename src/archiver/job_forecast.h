#pragma once

#include <memory>
#include <optional>

#include "archiver/leader_services.h"
#include "archiver/selection.h"
#include "monitoring/job_recorder.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// Runs the blocks of `selection` through the model, on the live topology and customer load. Changes
// nothing. Takes at least 3 s unless the selection is empty. Holds about 130 bytes per selected
// block until it returns.
Task<absl::StatusOr<proto::PlanJobResponse>> ForecastJob(LeaderServices& services,
                                                         proto::ArchiveSelection selection,
                                                         std::optional<Duration> window);

// Adds the bounds of `segment` to the profile of `recorder`.
Task<void> EstimateSegment(LeaderServices& services, const proto::ArchiveSelection& selection,
                           const Segment& segment, std::shared_ptr<JobRecorder> recorder);

}  // namespace stripeline
