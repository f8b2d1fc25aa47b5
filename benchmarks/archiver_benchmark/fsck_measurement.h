#pragma once

#include <nlohmann/json.hpp>

#include "maintenance/fsck.h"

namespace stripeline::benchmarks {

// Runs fsck on this event loop, and returns its counts and when each stopped growing.
Task<absl::StatusOr<nlohmann::json>> MeasureFsck(Executor executor, TlsContext tls,
                                                 const ClusterConfig& config, FsckScope scope);

}  // namespace stripeline::benchmarks
