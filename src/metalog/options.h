#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"

namespace stripeline {

// The `[meta]` section of the configuration.
struct MetalogOptions {
  // A replica that lags by less catches up from the log; otherwise it copies a checkpoint.
  uint64_t log_retention_bytes = 1024 * kMiB;
  uint64_t cache_size_bytes = 1024 * kMiB;
  // If set, four voters with data resume after waiting this long for the fifth, with deletes
  // frozen. That lets an unattended cluster restart with a dead voter. It is off because two
  // rolled-back disks among the four then lose acknowledged writes. Turn it on where availability
  // matters more and no voter's disk is ever restored from a snapshot (journal/metadata-guard.md).
  std::optional<Duration> absent_voter_timeout;
};

absl::StatusOr<MetalogOptions> ParseMetalogOptions(const ClusterConfig& config);

}  // namespace stripeline
