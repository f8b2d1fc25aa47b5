#pragma once

#include <cstdint>
#include <filesystem>

#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"
#include "gateway/http/limits.h"

namespace stripeline::gateway {

// The [gateway] table of the configuration. docs/s3.md describes each key.
struct GatewayOptions {
  int thread_count = 1;
  HttpLimits http_limits;  // max_connections is for the whole process.
  uint64_t buffer_memory_bytes = kGiB;
  // Both set for HTTPS, or both empty.
  std::filesystem::path tls_certificate;
  std::filesystem::path tls_private_key;
};

absl::StatusOr<GatewayOptions> ParseGatewayOptions(const ClusterConfig& config);

}  // namespace stripeline::gateway
