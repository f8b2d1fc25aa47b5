#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "proto/archiver.pb.h"
#include "topology/topology.h"

namespace stripeline {

// Archival shares that an operator has set, by scope: "cluster", "rack:r3" or "link:r3.uplink.out".
using ShareOverrides = std::map<std::string, double>;

// Returns `overrides` with `request` applied. Returns InvalidArgument for a share outside (0, 1] or
// a rack or link that `topology` lacks.
absl::StatusOr<ShareOverrides> UpdateShareOverrides(ShareOverrides overrides,
                                                    const proto::SetShareRequest& request,
                                                    const Topology& topology);

// Sets the shares of `topology`. The narrowest scope takes precedence.
absl::Status ApplyShareOverrides(const ShareOverrides& overrides, Topology& topology);

}  // namespace stripeline
