#pragma once

#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// Writes prometheus-targets.json into `config.directory`, for Prometheus's `file_sd_configs`.
absl::Status WritePrometheusTargets(const ClusterConfig& config);

}  // namespace stripeline
