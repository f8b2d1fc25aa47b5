#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

inline constexpr const char* kConfigFileName = "stripeline.toml";

// Validates `topology_text`, which came from `topology_path`, and writes it to `directory` with
// certificates and credentials. On an existing cluster it keeps the CA, the credentials and every
// certificate that is still valid, so it also adds nodes and racks. Writes nothing if the topology
// is invalid.
absl::StatusOr<ClusterConfig> InitializeCluster(const std::string& topology_text,
                                                const std::filesystem::path& topology_path,
                                                const std::filesystem::path& directory);

// Creates the CA if there is none, and issues each certificate that is absent, is from another CA
// or no longer has its process's host and privileges.
absl::Status WriteCertificates(const ClusterConfig& config);

// Writes cluster.json and env, with the IDs of the processes that run on this machine, and returns
// the contents of the former. Both hold the S3 secret and are readable by their owner only.
absl::StatusOr<nlohmann::json> WriteClusterSummary(const ClusterConfig& config);

// Copies to `output_directory` what the processes on `host` need, and no other host's secrets.
absl::Status ExportHostFiles(const ClusterConfig& config, const std::string& host,
                             const std::filesystem::path& output_directory);

Credentials GenerateCredentials();

}  // namespace stripeline
