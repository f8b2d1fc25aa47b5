#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"

namespace stripeline {

// The `[meta]` section of the configuration.
struct MetalogOptions {
  // A replica that lags by less catches up from the log; otherwise it copies a checkpoint.
  uint64_t log_retention_bytes = 1024 * kMiB;
  uint64_t cache_size_bytes = 1024 * kMiB;
  // Without `require_all_voters`: how long four voters with data wait for the fifth.
  Duration absent_voter_timeout = 15s;
  // Makes them wait forever: if two of the four disks are rolled back, the fifth may hold the only
  // copy of a write. A cluster that restarts with one dead voter then needs an operator.
  bool require_all_voters = true;
  // How long a file that the metadata does not know stays on its disk. It covers a weekend.
  Duration quarantine_duration = 72h;
  // Not a setting. False for a backup, whose tables must stay those of its source.
  bool is_compaction_enabled = true;
  std::string etcd_program = "/usr/bin/etcd";
};

absl::StatusOr<MetalogOptions> ParseMetalogOptions(const ClusterConfig& config);

}  // namespace stripeline
