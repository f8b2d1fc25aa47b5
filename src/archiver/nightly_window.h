#pragma once

#include <absl/time/time.h>

#include <map>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "config/cluster_config.h"
#include "proto/archiver.pb.h"

namespace stripeline {

struct TimeInterval {
  absl::Time start;
  absl::Time end;
};

// The [nightly] section: a daily window in local time, its shares, and the rule that makes a
// block cold in addition to the buckets' transition rules.
struct NightlySchedule {
  absl::TimeZone time_zone;
  // Seconds after local midnight. A window whose end precedes its start crosses midnight.
  int start_second = 0;
  int end_second = 0;
  proto::ArchiveSelection selection;
  // Within the window these replace [archive] link_share and the `link_share` of racks.
  std::optional<double> link_share;
  std::map<std::string, double> rack_shares;

  // Returns the window that contains `now`, or else the next one. A bound that daylight saving
  // skips is the moment of the change, and one that occurs twice is its first occurrence.
  TimeInterval FindWindow(absl::Time now) const;
};

// Selects only what the buckets' transition rules demand.
proto::ArchiveSelection MakeLifecycleSelection();

// Returns nothing if the configuration has no window. Errors name the file, line and cause.
absl::StatusOr<std::optional<NightlySchedule>> ParseNightlySchedule(const ClusterConfig& config);

// Every leader derives the same ID for a window, so a night has one job even if it is cancelled.
JobId GetNightlyJobId(absl::Time window_start);

}  // namespace stripeline
