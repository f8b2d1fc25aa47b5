#pragma once

#include "base/status.h"
#include "config/cluster_config.h"
#include "net/task.h"

namespace stripeline {

// Replaces the process with a fresh start of the same command. Returns only on failure.
Task<absl::Status> RestartProcess(const ProcessConfig& process);

}  // namespace stripeline
