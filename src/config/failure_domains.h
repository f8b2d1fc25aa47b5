#pragma once

// The promises count machines, so one machine runs at most one node and one metadata voter.

#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// Returns whether `process` must be the only one of its role on its machine. A loopback host and a
// test stand-in are exempt, since such a cluster is known not to survive the loss of a machine.
bool NeedsOwnMachine(const ClusterConfig& config, const ProcessConfig& process);

// Returns FailedPrecondition if two such processes of one role have the same host.
absl::Status CheckFailureDomains(const ClusterConfig& config);

// Returns the error for `process`, whose machine already runs `other`.
absl::Status MakeSharedMachineError(const ProcessConfig& process, const std::string& other);

}  // namespace stripeline
