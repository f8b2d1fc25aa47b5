#include "cli/timeline_output.h"

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <span>
#include <vector>

#include "base/units.h"
#include "sim/uplink_budget.h"

namespace stripeline {
namespace {

using nlohmann::json;

constexpr size_t kMaxRowCount = 15;

// Returns the mean fill of each kind of rack that exists on `day`.
std::string FormatFills(const json& rack_kinds, const json& day) {
  const auto fills = day["rack_fills"].get<std::vector<double>>();
  std::vector<std::string> cells;
  std::span<const double> rest = fills;
  for (size_t index = 0; !rest.empty(); ++index) {
    const std::span<const double> racks = rest.first(rack_kinds[index]["count"].get<size_t>());
    cells.push_back(absl::StrFormat("%2.0f%%", 100 * std::reduce(racks.begin(), racks.end()) /
                                                   static_cast<double>(racks.size())));
    rest = rest.subspan(racks.size());
  }
  return absl::StrJoin(cells, " ");
}

std::string FormatPeriod(const json& rack_kinds, std::span<const json> days) {
  double night_s = 0;
  double deleted_bytes = 0;
  double compaction_bytes = 0;
  for (const json& day : days) {
    night_s = std::max(night_s, day["night_s"].get<double>());
    deleted_bytes += day["deleted_bytes"].get<double>();
    compaction_bytes += day["cross_rack_bytes"]["compaction"].get<double>();
  }
  const json& last = days.back();
  return absl::StrFormat(
      "%4d  %10s  %9.3f  %8.3f  %13s  %16.2f  %s\n", last["day"].get<int>(),
      FormatByteSize(last["live_bytes"].get<double>()), last["footprint"].get<double>(),
      last["archived_footprint"].get<double>(), FormatDuration(FromSeconds(night_s)),
      compaction_bytes / std::max(1.0, deleted_bytes), FormatFills(rack_kinds, last));
}

std::string DescribeFullDay(const json& report) {
  if (!report["full_day"].is_null()) {
    return absl::StrFormat("The cluster is full on day %d", report["full_day"].get<int64_t>());
  }
  if (report["projected_full_day"].is_null()) return "The cluster is not filling up";
  return absl::StrFormat("At the growth of the last %d days, the cluster is full on day %d",
                         report["recent_days"].get<int64_t>(),
                         report["projected_full_day"].get<int64_t>());
}

}  // namespace

std::string FormatTimeline(const json& report) {
  const auto days = report["days"].get<std::vector<json>>();
  std::string text =
      " Day        Live  Footprint  Archived  Longest night  Sent per deleted  Fill by [[racks]]\n";
  const size_t period = (days.size() + kMaxRowCount - 1) / kMaxRowCount;
  for (size_t first = 0; first < days.size(); first += period) {
    text += FormatPeriod(report["rack_kinds"],
                         std::span(days).subspan(first, std::min(period, days.size() - first)));
  }
  std::vector<std::string> classes;
  classes.reserve(kTrafficClassNames.size());
  for (const char* name : kTrafficClassNames) {
    classes.push_back(
        absl::StrCat(name, " ", FormatByteSize(report["cross_rack_bytes"][name].get<double>())));
  }
  absl::StrAppendFormat(
      &text,
      "Between racks: %s\nCompaction sent %.2f bytes per deleted byte, and %.2f in the last %d "
      "days\n"
      "%d of %d nights missed their window\n%s\n",
      absl::StrJoin(classes, ", "), report["crossings_per_deleted_byte"].get<double>(),
      report["recent_crossings_per_deleted_byte"].get<double>(),
      report["recent_days"].get<int64_t>(), report["missed_windows"].get<int64_t>(), days.size(),
      DescribeFullDay(report));
  const auto waiting_count = std::ranges::count_if(
      days, [](const json& day) { return !day["maintenance_bottleneck"].is_null(); });
  if (!days.empty() && !days.back()["maintenance_bottleneck"].is_null()) {
    absl::StrAppendFormat(&text, "Compaction waited for an uplink on %d days, at last for %s\n",
                          waiting_count, days.back()["maintenance_bottleneck"].get<std::string>());
  }
  if (const json& day = report["first_full_rack_day"];
      !day.is_null() &&
      (!report["full_day"].is_null() || !report["projected_full_day"].is_null())) {
    absl::StrAppendFormat(&text, "The first rack is full on day %d; nights can then slow down\n",
                          day.get<int64_t>());
  }
  return text;
}

}  // namespace stripeline
