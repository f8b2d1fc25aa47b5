#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "monitoring/space_trend.h"

namespace stripeline {

// The ages of the oldest deleted bytes that may still be on a disk. Absent if there are none.
struct OldestDeletion {
  std::optional<Duration> hole_age;
  std::optional<Duration> file_age;  // In a file that its node has yet to delete.
  bool is_complete = false;          // Otherwise older ones may exist.
  // They can be undeleted, and count as deleted only once their retention ends.
  int64_t retained_object_count = 0;

  std::optional<Duration> GetAge() const { return std::max(hole_age, file_age); }
};

struct SpaceReport {
  SpaceTrend trend;
  OldestDeletion oldest_deletion;
};

std::string FormatGrowth(const SpaceUsage& usage);         // "+1.2 TiB a day", or "-"
std::string FormatTimeUntilFull(const SpaceUsage& usage);  // "212 days", or "-"
std::string FormatTrendPeriod(const SpaceTrend& trend);
std::string DescribeOldestDeletion(const OldestDeletion& oldest);

// Returns the titles and texts of the lines of `stripeline status`.
std::vector<std::pair<std::string, std::string>> DescribeSpaceReport(const SpaceReport& report);

// Returns the fields of `stripeline status --json`.
nlohmann::json ConvertToJson(const SpaceReport& report);

}  // namespace stripeline
