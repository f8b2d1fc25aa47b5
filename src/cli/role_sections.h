#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// Returns the first error in the tables that the roles parse by themselves.
absl::Status ValidateRoleSections(const ClusterConfig& config);

// Returns the files that [gateway] names inside the configuration's directory.
absl::StatusOr<std::vector<std::filesystem::path>> ListGatewayFiles(const ClusterConfig& config);

struct S3Endpoint {
  std::string url;
  bool uses_cluster_ca = false;  // Clients must trust the cluster's CA.
};

// Returns the endpoint of the first gateway.
absl::StatusOr<S3Endpoint> GetS3Endpoint(const ClusterConfig& config);

}  // namespace stripeline
