#pragma once

#include <nlohmann/json.hpp>

#include "benchmarks/archiver_benchmark/customer_load.h"
#include "client/archiver_client.h"

namespace stripeline::benchmarks {

// Archives the cold bucket and returns the figures of the job, at its end or after `max_duration`.
// The archiver's leader must run on this machine.
Task<absl::StatusOr<nlohmann::json>> MeasureJob(const ClusterConfig& config,
                                                ArchiverClient& archiver,
                                                const CustomerLoad& customers,
                                                Duration max_duration);

}  // namespace stripeline::benchmarks
