#pragma once

#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// Fails if `process` needs its own machine and another process of its role and cluster runs on this
// one, in the same network namespace or in another container, whatever names or addresses the two
// have. Network namespaces within one PID namespace count as machines, because that is how the lab
// emulates them. The lock lasts while the descriptors are open.
absl::StatusOr<std::vector<FileDescriptor>> LockMachine(const ClusterConfig& config,
                                                        const ProcessConfig& process);

}  // namespace stripeline
