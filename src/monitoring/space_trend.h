#pragma once

// Disk space by rack, and how fast it fills. See journal/space-trend.md.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "proto/meta.pb.h"
#include "proto/space_history.pb.h"

namespace stripeline {

// Of the nodes that are up.
struct SpaceUsage {
  std::string name;  // Of the rack; empty for the cluster.
  double used_bytes = 0;
  double free_bytes = 0;
  std::optional<double> growth_bytes_per_day;

  double GetFill() const;
  // Absent unless the usage grows.
  std::optional<double> GetDaysUntilFull() const;
};

struct SpaceTrend {
  SpaceUsage cluster;
  std::vector<SpaceUsage> racks;  // In natural order, without those that have only drained nodes.
  Duration period{};              // Over which the cluster's growth is measured.
  proto::SpaceHistory history;    // Ends with the present.
};

// Adds the present to `history` if a sample is due, and thins out old ones. Returns whether it did.
bool AddSpaceSample(const proto::ClusterView& view, int64_t now_unix_ms,
                    proto::SpaceHistory& history);

// Compares the present with the same time of day up to a week ago, since uploads and archival
// alternate daily. In the first day it compares with the first sample.
SpaceTrend ComputeSpaceTrend(const proto::ClusterView& view, int64_t now_unix_ms,
                             proto::SpaceHistory history);

}  // namespace stripeline
