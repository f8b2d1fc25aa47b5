#include "monitoring/report_html.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/units.h"
#include "monitoring/html.h"
#include "monitoring/job_report_format.h"

namespace stripeline {
namespace {

// By AttemptWait.
constexpr std::array<const char*, proto::AttemptWait_ARRAYSIZE> kWaitColors = {
    "#2563eb", "#93c5fd", "#7c3aed", "#b45309", "#db2777", "#0d9488",
    "#f0b35b", "#6b7280", "#65a30d", "#fde047", "#d1d5db", "#b91c1c"};

std::string RenderColumnPart(const char* color, double fraction) {
  return absl::StrFormat(R"(<div style="background:%s;height:%.1f%%"></div>)", color,
                         100 * fraction);
}

// Two charts over the job's time: its rate, and its attempts by what they waited for.
std::string RenderCharts(const proto::JobProfile& profile) {
  double max_bytes = 0;
  double max_attempt_s = 0;
  for (const proto::ProfileInterval& interval : profile.intervals()) {
    max_bytes = std::max(max_bytes, interval.archived_bytes());
    max_attempt_s = std::max(
        max_attempt_s, std::accumulate(interval.wait_s().begin(), interval.wait_s().end(), 0.0));
  }
  if (max_bytes <= 0) return "";
  std::string rates;
  std::string attempts;
  std::array<bool, kWaitColors.size()> is_drawn{};
  for (const proto::ProfileInterval& interval : profile.intervals()) {
    rates += "<div>" + RenderColumnPart(kWaitColors[0], interval.archived_bytes() / max_bytes) +
             "</div>";
    attempts += "<div>";
    for (int wait = 0; wait < std::min(interval.wait_s_size(), proto::AttemptWait_ARRAYSIZE);
         ++wait) {
      const double fraction = interval.wait_s(wait) / max_attempt_s;
      if (fraction < 0.005) continue;
      is_drawn[wait] = true;
      attempts += RenderColumnPart(kWaitColors[wait], fraction);
    }
    attempts += "</div>";
  }
  std::string legend;
  for (size_t wait = 0; wait < is_drawn.size(); ++wait) {
    if (!is_drawn[wait]) continue;
    absl::StrAppendFormat(&legend, R"(<span class="key" style="background:%s"></span>%s)",
                          kWaitColors[wait], GetWaitName(static_cast<proto::AttemptWait>(wait)));
  }
  return absl::StrFormat(
      R"(<small>Rate over %s, up to %s/s</small><div class="chart" id="rate-chart">%s</div>)"
      R"(<small>Attempts in flight, up to %.0f%s</small><div class="chart" id="wait-chart">%s</div>)",
      FormatDuration(FromSeconds(profile.recorded_s())),
      FormatByteSize(max_bytes / profile.interval_length_s()), rates,
      max_attempt_s / profile.interval_length_s(), legend, attempts);
}

std::string RenderTable(const ReportTable& table) {
  std::string html = absl::StrFormat(R"(<table id="%s">)", table.id);
  for (size_t index = 0; index < table.rows.size(); ++index) {
    html += "<tr>";
    for (const std::string& cell : table.rows[index]) {
      html += (index == 0 ? "<th>" : "<td>") + EscapeHtml(cell);
    }
  }
  return html + "</table>";
}

}  // namespace

std::string RenderJobReport(const proto::JobStatus& job) {
  const JobReport report = MakeJobReport(job);
  std::string html = absl::StrFormat(
      R"(<h2>Where the time went <small>job <span id="report-job">%s</span>, %s</small></h2>)"
      R"(<p id="report-time">%s</p>%s<div id="report">)",
      report.job_id, report.result, DescribeJobTime(report), RenderCharts(*report.profile));
  for (const ReportTable& table : ListReportTables(report)) html += RenderTable(table);
  return html + "</div>";
}

}  // namespace stripeline
