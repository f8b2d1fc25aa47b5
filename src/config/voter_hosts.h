#pragma once

#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// Refuses a voter whose `host` is a zero-padded, short or hexadecimal IPv4 address, which the C
// library resolves but which is unusable for etcd. Accepts a voter that has the same `host` in
// `previous_config`, since the other voters may be running that cluster.
absl::Status CheckNewVoterHosts(const ClusterConfig& config, const ClusterConfig& previous_config);

}  // namespace stripeline
