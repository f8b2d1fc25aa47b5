#include "cli/role_sections.h"

namespace stripeline {

absl::Status ValidateRoleSections(const ClusterConfig& /*config*/) { return absl::OkStatus(); }

absl::StatusOr<std::string> GetS3Endpoint(const ClusterConfig& config) {
  return "http://" + config.gateways.front().address.ToString();
}

}  // namespace stripeline
