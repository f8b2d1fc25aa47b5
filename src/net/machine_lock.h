#pragma once

#include "base/file_descriptor.h"
#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// Fails if `process` needs its own machine and another process of its role and cluster runs on this
// one, whatever names or addresses the two have. The lock lasts while the descriptor is open.
absl::StatusOr<FileDescriptor> LockMachine(const ClusterConfig& config,
                                           const ProcessConfig& process);

}  // namespace stripeline
