#include "monitoring/space_html.h"

#include <absl/strings/str_format.h>
#include <absl/time/time.h>

#include <algorithm>

#include "base/units.h"
#include "monitoring/html.h"

namespace stripeline {
namespace {

constexpr double kWarningDays = 30;
constexpr double kWarningFill = 0.9;

// The stored bytes over time, from zero to their maximum.
std::string RenderChart(const proto::SpaceHistory& history) {
  const int64_t first_unix_ms = history.samples(0).unix_ms();
  const auto span_ms = static_cast<double>(history.samples().rbegin()->unix_ms() - first_unix_ms);
  const auto max_bytes = static_cast<double>(
      std::ranges::max(history.samples(), {}, &proto::SpaceSample::stored_bytes).stored_bytes());
  if (span_ms == 0 || max_bytes == 0) return "";
  std::string points;
  for (const proto::SpaceSample& sample : history.samples()) {
    absl::StrAppendFormat(
        &points, " %.2f,%.2f",
        GetPercent(static_cast<double>(sample.unix_ms() - first_unix_ms), span_ms),
        100 - GetPercent(static_cast<double>(sample.stored_bytes()), max_bytes));
  }
  return absl::StrFormat(
      R"(<small>Stored since %s, up to %s</small><svg id="space-chart" viewBox="0 0 100 100" )"
      R"(preserveAspectRatio="none"><polygon points="0,100%s 100,100"/></svg>)",
      absl::FormatTime("%Y-%m-%d %H:%M UTC", absl::FromUnixMillis(first_unix_ms),
                       absl::UTCTimeZone()),
      FormatByteSize(max_bytes), points);
}

std::string RenderRack(const SpaceUsage& rack, bool has_daily_trend) {
  const std::optional<double> days = rack.GetDaysUntilFull();
  const bool is_down = rack.used_bytes + rack.free_bytes == 0;
  const bool is_urgent = is_down || rack.GetFill() >= kWarningFill ||
                         (has_daily_trend && days && *days < kWarningDays);
  std::string text = absl::StrFormat("%.0f%% of %s", 100 * rack.GetFill(),
                                     FormatByteSize(rack.used_bytes + rack.free_bytes));
  if (rack.growth_bytes_per_day) text += ", " + FormatGrowth(rack);
  if (days) text += ", full in " + FormatTimeUntilFull(rack);
  return absl::StrFormat(
      R"(<div class="rack-space"><span>%s</span><div class="bar">%s</div><small class="%s">%s</small></div>)",
      EscapeHtml(rack.name), RenderSegment("window", 100 * rack.GetFill()), is_urgent ? "late" : "",
      is_down ? "down" : text);
}

}  // namespace

std::string RenderSpace(const SpaceReport& report) {
  const SpaceTrend& trend = report.trend;
  const std::string growth_label =
      trend.cluster.growth_bytes_per_day ? "Growth, last " + FormatTrendPeriod(trend) : "Growth";
  std::string html = absl::StrCat(
      "<h2>Space</h2><dl>", RenderMetric("used", "Used", FormatByteSize(trend.cluster.used_bytes)),
      RenderMetric("free", "Free", FormatByteSize(trend.cluster.free_bytes)),
      RenderMetric("growth", growth_label, FormatGrowth(trend.cluster)),
      RenderMetric("full", "Full in", FormatTimeUntilFull(trend.cluster)), "</dl>",
      RenderChart(trend.history), R"(<div id="racks">)");
  for (const SpaceUsage& rack : trend.racks) html += RenderRack(rack, trend.period >= 24h);
  return absl::StrCat(html, R"(</div><p id="deleted">Deleted data: )",
                      EscapeHtml(DescribeOldestDeletion(report.oldest_deletion)), "</p>");
}

}  // namespace stripeline
