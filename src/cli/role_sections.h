#pragma once

#include <string>

#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// Returns the first error in the tables that the roles parse by themselves.
absl::Status ValidateRoleSections(const ClusterConfig& config);

// Returns the URL of the first gateway.
absl::StatusOr<std::string> GetS3Endpoint(const ClusterConfig& config);

}  // namespace stripeline
