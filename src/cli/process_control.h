#pragma once

#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "config/cluster_config.h"
#include "net/task.h"

namespace stripeline {

using ProcessList = std::vector<const ProcessConfig*>;

// Starts each of `processes` that is not running, detached and logging to DIR/logs/NAME.log. Then,
// unless `timeout` is zero, waits until all of them are healthy, or run but lack a voter of another
// host. If one exits, stops those that it started and returns the cause that it gave.
Task<absl::Status> StartProcesses(const ClusterConfig& config, ProcessList processes,
                                  Duration timeout);

// Returns when none of `processes` is running. Roles are crash-only, so it kills them.
Task<absl::Status> StopProcesses(ProcessList processes);

}  // namespace stripeline
