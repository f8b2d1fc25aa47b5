#include "monitoring/space_report.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/units.h"

namespace stripeline {
namespace {

using nlohmann::json;

constexpr double kMaxShownDays = 3650;

std::string FormatDays(double days) {
  if (days > kMaxShownDays) return "over 10 years";
  return days < 2 ? FormatDuration(FromSeconds(days * ToSeconds(24h)))
                  : absl::StrFormat("%.0f days", days);
}

std::string FormatAge(Duration age) { return FormatDays(ToSeconds(age) / ToSeconds(24h)); }

std::string DescribeGrowth(const SpaceTrend& trend) {
  if (!trend.cluster.growth_bytes_per_day) return "not yet measured";
  std::string text = FormatGrowth(trend.cluster) + " over the last " + FormatTrendPeriod(trend);
  if (trend.cluster.GetDaysUntilFull()) text += "; full in " + FormatTimeUntilFull(trend.cluster);
  return text;
}

std::string DescribeRacks(std::vector<SpaceUsage> racks) {
  std::erase_if(racks,
                [](const SpaceUsage& rack) { return rack.used_bytes + rack.free_bytes == 0; });
  if (racks.empty()) return "none is up";
  const auto [emptiest, fullest] = std::ranges::minmax(racks, {}, &SpaceUsage::GetFill);
  std::string text = absl::StrFormat("%.0f%% (%s) to %.0f%% (%s) full", 100 * emptiest.GetFill(),
                                     emptiest.name, 100 * fullest.GetFill(), fullest.name);
  const SpaceUsage first = std::ranges::min(
      racks, {}, [](const SpaceUsage& rack) { return rack.GetDaysUntilFull().value_or(INFINITY); });
  if (first.GetDaysUntilFull()) {
    absl::StrAppend(&text, "; ", first.name, " fills first, in ", FormatTimeUntilFull(first));
  }
  return text;
}

json DescribeNumber(std::optional<double> number) { return number ? json(*number) : json(); }
json DescribeAge(std::optional<Duration> age) { return age ? json(ToSeconds(*age)) : json(); }

json DescribeUsage(const SpaceUsage& usage) {
  return {{"used_bytes", std::llround(usage.used_bytes)},
          {"free_bytes", static_cast<uint64_t>(usage.free_bytes)},
          {"growth_bytes_per_day", DescribeNumber(usage.growth_bytes_per_day)},
          {"days_until_full", DescribeNumber(usage.GetDaysUntilFull())}};
}

}  // namespace

std::string FormatGrowth(const SpaceUsage& usage) {
  if (!usage.growth_bytes_per_day) return "-";
  return absl::StrCat(*usage.growth_bytes_per_day < 0 ? "-" : "+",
                      FormatByteSize(std::abs(*usage.growth_bytes_per_day)), " a day");
}

std::string FormatTimeUntilFull(const SpaceUsage& usage) {
  const std::optional<double> days = usage.GetDaysUntilFull();
  return days ? FormatDays(*days) : "-";
}

std::string FormatTrendPeriod(const SpaceTrend& trend) { return FormatAge(trend.period); }

std::string DescribeOldestDeletion(const OldestDeletion& oldest) {
  const std::optional<Duration> age = oldest.GetAge();
  const std::string retained =
      oldest.retained_object_count == 0
          ? ""
          : absl::StrCat("; not counting ", oldest.retained_object_count, " retained objects");
  if (!age) return (oldest.is_complete ? "no deleted byte is on a disk" : "unknown") + retained;
  return absl::StrCat("the oldest byte on a disk was deleted ",
                      oldest.is_complete ? "" : "at least ", FormatAge(*age), " ago, and awaits ",
                      age == oldest.hole_age ? "compaction" : "its node's delete", retained);
}

std::vector<std::pair<std::string, std::string>> DescribeSpaceReport(const SpaceReport& report) {
  return {{"Racks", DescribeRacks(report.trend.racks)},
          {"Growth", DescribeGrowth(report.trend)},
          {"Deleted", DescribeOldestDeletion(report.oldest_deletion)}};
}

json ConvertToJson(const SpaceReport& report) {
  json capacity = DescribeUsage(report.trend.cluster);
  capacity["trend_period_s"] = ToSeconds(report.trend.period);
  json racks = json::array();
  for (const SpaceUsage& rack : report.trend.racks) {
    racks.push_back(DescribeUsage(rack));
    racks.back()["name"] = rack.name;
  }
  const OldestDeletion& oldest = report.oldest_deletion;
  return {{"capacity", capacity},
          {"racks", racks},
          {"oldest_deletion",
           {{"age_s", DescribeAge(oldest.GetAge())},
            {"hole_age_s", DescribeAge(oldest.hole_age)},
            {"file_age_s", DescribeAge(oldest.file_age)},
            {"is_complete", oldest.is_complete}}}};
}

}  // namespace stripeline
