#include "cli/role_sections.h"

#include "gateway/options.h"

namespace stripeline {

absl::Status ValidateRoleSections(const ClusterConfig& config) {
  return gateway::ParseGatewayOptions(config).status();
}

absl::StatusOr<std::string> GetS3Endpoint(const ClusterConfig& config) {
  ASSIGN_OR_RETURN(const gateway::GatewayOptions options, gateway::ParseGatewayOptions(config));
  const std::string scheme = options.tls_certificate.empty() ? "http://" : "https://";
  return scheme + config.gateways.front().address.ToString();
}

}  // namespace stripeline
