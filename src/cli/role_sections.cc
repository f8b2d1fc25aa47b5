#include "cli/role_sections.h"

#include "archiver/nightly_window.h"
#include "gateway/options.h"
#include "maintenance/options.h"
#include "metalog/options.h"
#include "node/node_options.h"

namespace stripeline {

absl::Status ValidateRoleSections(const ClusterConfig& config) {
  RETURN_IF_ERROR(ParseNodeOptions(config).status());
  RETURN_IF_ERROR(ParseMetalogOptions(config).status());
  RETURN_IF_ERROR(ParseNightlySchedule(config).status());
  RETURN_IF_ERROR(ParseMaintenanceOptions(config).status());
  return gateway::ParseGatewayOptions(config).status();
}

absl::StatusOr<std::string> GetS3Endpoint(const ClusterConfig& config) {
  ASSIGN_OR_RETURN(const gateway::GatewayOptions options, gateway::ParseGatewayOptions(config));
  const std::string scheme = options.tls_certificate.empty() ? "http://" : "https://";
  return scheme + config.gateways.front().address.ToString();
}

}  // namespace stripeline
