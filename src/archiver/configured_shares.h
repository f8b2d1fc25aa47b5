#pragma once

#include "config/cluster_config.h"
#include "dispatch/share_overrides.h"

namespace stripeline {

// Returns InvalidArgument if `link_share` gives a link a cap that control traffic alone can exceed.
absl::Status CheckConfiguredCaps(const ClusterConfig& config);

// Reads the file again, since a standby may have started long before the shares were edited. Keeps
// the shares of `startup_config` if the file has become invalid.
ConfiguredShares LoadConfiguredShares(const ClusterConfig& startup_config);

}  // namespace stripeline
