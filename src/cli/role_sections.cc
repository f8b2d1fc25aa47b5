#include "cli/role_sections.h"

#include "archiver/configured_shares.h"
#include "gateway/options.h"
#include "maintenance/options.h"
#include "metalog/options.h"
#include "node/node_options.h"

namespace stripeline {

absl::Status ValidateRoleSections(const ClusterConfig& config) {
  RETURN_IF_ERROR(ParseNodeOptions(config).status());
  RETURN_IF_ERROR(ParseMetalogOptions(config).status());
  RETURN_IF_ERROR(CheckConfiguredCaps(config));
  RETURN_IF_ERROR(ParseMaintenanceOptions(config).status());
  return gateway::ParseGatewayOptions(config).status();
}

absl::StatusOr<std::vector<std::filesystem::path>> ListGatewayFiles(const ClusterConfig& config) {
  ASSIGN_OR_RETURN(const gateway::GatewayOptions options, gateway::ParseGatewayOptions(config));
  std::vector<std::filesystem::path> paths;
  if (!options.certificate) return paths;
  for (const auto& path :
       {options.certificate->certificate_path, options.certificate->private_key_path}) {
    if (*path.lexically_normal().lexically_relative(config.directory).begin() != "..")
      paths.push_back(path);
  }
  return paths;
}

absl::StatusOr<S3Endpoint> GetS3Endpoint(const ClusterConfig& config) {
  ASSIGN_OR_RETURN(const gateway::GatewayOptions options, gateway::ParseGatewayOptions(config));
  const ProcessConfig& process = config.gateways.front();
  const bool is_https = gateway::GetHttpsCertificate(config, options, process).has_value();
  return S3Endpoint{.url = (is_https ? "https://" : "http://") + process.address.ToString(),
                    .uses_cluster_ca = is_https && !options.certificate};
}

}  // namespace stripeline
