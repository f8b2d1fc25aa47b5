#pragma once

#include <cstdint>

#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"

namespace stripeline {

// The `[meta]` section of the configuration.
struct MetalogOptions {
  // A replica that lags by less catches up from the log; otherwise it copies a checkpoint.
  uint64_t log_retention_bytes = 1024 * kMiB;
  uint64_t cache_size_bytes = 1024 * kMiB;
};

absl::StatusOr<MetalogOptions> ParseMetalogOptions(const ClusterConfig& config);

}  // namespace stripeline
