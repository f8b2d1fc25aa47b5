#pragma once

#include <string>

#include "config/cluster_config.h"

namespace stripeline {

// Returns the Address::bind_host of `process`, which is normally empty. A machine may resolve its
// own name to a loopback address, as Debian's /etc/hosts does, while the others resolve it to an
// address that it cannot know. So if the cluster has other machines, the result is the wildcard
// address. Blocks to resolve names.
std::string ChooseBindHost(const ClusterConfig& config, const ProcessConfig& process);

}  // namespace stripeline
