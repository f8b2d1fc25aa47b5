#include "monitoring/status_html.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "archival/job_state.h"
#include "base/ids.h"
#include "base/units.h"
#include "monitoring/html.h"
#include "monitoring/job_report_format.h"
#include "monitoring/job_summary.h"
#include "monitoring/plan_drawing.h"
#include "monitoring/redundancy_format.h"
#include "monitoring/report_html.h"
#include "monitoring/space_html.h"

namespace stripeline {
namespace {

constexpr const char* kDocumentStart = R"(<!doctype html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width"><meta http-equiv="refresh" content="5">
<title>Stripeline archival</title><style>
body{font:14px system-ui,sans-serif;color:#111827;background:#f3f4f6;margin:20px auto;
  max-width:1120px;padding:0 16px}
h1{font-size:22px;margin:0}h2{font-size:15px;margin:0 0 10px}p{margin:6px 0}
section{background:#fff;border-radius:8px;padding:14px 18px;margin:12px 0;overflow-wrap:anywhere;
  overflow-x:auto}
small,dt{color:#4b5563;font-size:12px;font-weight:400}.late{color:#b91c1c}
dl{display:flex;flex-wrap:wrap;gap:8px 40px;margin:12px 0 4px}dd{margin:0;font-size:19px}
.bar{display:flex;position:relative;height:13px;background:#e5e7eb}
.archival{background:#2563eb}.customer{background:#f0b35b}.window{background:#6b7280}
.cap{position:absolute;top:-2px;bottom:-2px;width:2px;background:#111827}
.key{display:inline-block;width:10px;height:10px;margin:0 4px 0 12px}
#uplinks,#racks{display:grid;grid-template-columns:repeat(auto-fill,minmax(min(480px,100%),1fr));gap:5px 32px}
.uplink{display:grid;grid-template-columns:minmax(60px,1fr) 3fr minmax(110px,1.5fr);gap:8px;align-items:center}
.rack-space{display:grid;grid-template-columns:minmax(40px,1fr) 3fr 8fr;gap:8px;align-items:center}
#space-chart{display:block;width:100%;height:64px;margin:2px 0 10px;fill:#9ca3af}
table{border-collapse:collapse}td,th{padding:2px 2vw 2px 0;text-align:left;vertical-align:top}
#health th{white-space:nowrap}#history{font-size:13px;overflow-wrap:normal}
#report{font-size:13px;overflow-wrap:normal}#report table{margin-top:12px}#advice{color:#b91c1c}
.chart{display:flex;gap:1px;height:64px;margin:2px 0 8px;border-bottom:1px solid #9ca3af}
.chart>div{flex:1;display:flex;flex-direction:column-reverse}
.alarm{background:#b91c1c;color:#fff}
svg{max-width:100%;height:auto}svg text{font-size:11px;text-anchor:middle;fill:#4b5563}
svg .name{font-weight:600;fill:#111827}.rack{fill:#f3f4f6}.node{fill:#fff;stroke:#9ca3af}
.flow{fill:none;stroke-width:2;stroke-linejoin:round}
</style><body>)";

constexpr size_t kListedJobCount = 14;

std::string DescribeSelection(const proto::ArchiveSelection& selection) {
  std::string text =
      "older than " + FormatDuration(std::chrono::milliseconds(selection.older_than_ms()));
  if (!selection.bucket().empty()) text += ", bucket " + selection.bucket();
  if (!selection.prefix().empty()) text += ", prefix " + selection.prefix();
  if (selection.lifecycle_use() == proto::ArchiveSelection::LIFECYCLE_ONLY)
    text = "lifecycle rules";
  if (selection.lifecycle_use() == proto::ArchiveSelection::LIFECYCLE_ADDED) {
    text += ", or due by a lifecycle rule";
  }
  return text + ", " + selection.stripe_policy() + " stripes";
}

std::string RenderWindow(const StatusSnapshot& snapshot) {
  const proto::JobRecord& record = snapshot.job.record();
  if (record.deadline_ms() == 0) return "";
  const WindowOutlook outlook = GetWindowOutlook(snapshot.job, snapshot.now_unix_ms);
  std::string text = absl::StrFormat(R"(<p id="window" class="%s">Window: %s</p>)",
                                     outlook.is_at_risk ? "late" : "", outlook.text);
  if (HasEnded(record.state())) return text;
  const double percent =
      GetPercent(static_cast<double>(snapshot.now_unix_ms - record.started_ms()),
                 static_cast<double>(record.deadline_ms() - record.started_ms()));
  return text + R"(<div class="bar">)" + RenderSegment("window", percent) + "</div>";
}

std::string DescribeState(const proto::JobStatus& job) {
  if (job.record().state() == proto::JOB_STATE_RUNNING && !job.stall_cause().empty())
    return "stalled";
  const std::string result = GetJobResult(job);
  return result == "met" || result == "missed" ? result + " its window" : result;
}

std::string RenderJob(const StatusSnapshot& snapshot) {
  const proto::JobStatus& job = snapshot.job;
  const proto::JobRecord& record = job.record();
  if (record.state() == proto::JOB_STATE_NONE) return "<h2>No job has run yet</h2>";
  const double percent = GetPercent(static_cast<double>(job.archived_bytes()),
                                    static_cast<double>(record.selected_bytes()));
  std::string html = absl::StrFormat(
      R"(<h2>Job <span id="state">%s</span> <small id="selection">%s</small></h2>)"
      R"(<p id="progress">Archived: %s of %s (%.0f%%)</p><div class="bar">%s</div>%s)",
      DescribeState(job), EscapeHtml(DescribeSelection(record.selection())),
      FormatByteSize(job.archived_bytes()), FormatByteSize(record.selected_bytes()), percent,
      RenderSegment("archival", percent), RenderWindow(snapshot));
  for (const std::string& problem : {job.stall_cause(), record.error()}) {
    if (!problem.empty()) html += R"(<p class="late">)" + EscapeHtml(problem) + "</p>";
  }
  for (const proto::SkippedBlocks& skipped : record.skipped()) {
    absl::StrAppendFormat(&html, "<p>Skipped %d blocks: %s <small>%s</small></p>", skipped.blocks(),
                          EscapeHtml(skipped.reason()), EscapeHtml(skipped.detail()));
  }
  return html;
}

std::string RenderMetrics(const StatusSnapshot& snapshot) {
  const proto::JobStatus& job = snapshot.job;
  const std::string read_p99 =
      snapshot.read_p99_s ? absl::StrFormat("%.0f ms", 1000 * *snapshot.read_p99_s) : "no reads";
  const bool is_summary = HasEnded(job.record().state()) && job.elapsed_s() > 0;
  const double rate =
      is_summary ? static_cast<double>(job.archived_bytes()) / job.elapsed_s() : job.rate_bytes_s();
  std::string bottleneck = DescribeBottleneck(job);
  if (is_summary) {
    const JobReport report = MakeJobReport(job);
    if (!report.limited_by.empty()) bottleneck = DescribeCause(report.limited_by.front());
  }
  return absl::StrCat(
      "<dl>", RenderMetric("rate", is_summary ? "Mean rate" : "Rate", FormatByteSize(rate) + "/s"),
      RenderMetric("freed", "Space freed", FormatByteSize(job.freed_bytes())),
      RenderMetric("eta", "ETA", job.eta_s() > 0 ? DescribeEta(job, snapshot.now_unix_ms) : "-"),
      RenderMetric("in-flight", "Stripes in flight", absl::StrCat(job.stripes_in_flight())),
      RenderMetric("bottleneck", "Bottleneck", bottleneck.empty() ? "-" : bottleneck),
      RenderMetric("read-p99", "Read p99, last minute", read_p99), "</dl>");
}

std::string RenderUplinks(const std::vector<UplinkLoad>& uplinks) {
  std::string html =
      R"(<h2>Uplinks <small><span class="key archival"></span>archival grants)"
      R"(<span class="key customer"></span>customers; the line is the archival cap</small></h2>)"
      R"(<div id="uplinks">)";
  for (const UplinkLoad& uplink : uplinks) {
    absl::StrAppendFormat(
        &html,
        R"(<div class="uplink"><span>%s %s</span><div class="bar" title="customers: %s">%s%s)"
        R"(<div class="cap" style="left:%.1f%%"></div></div><small>%.0f%% of %s</small></div>)",
        EscapeHtml(uplink.rack), uplink.direction, FormatRate(uplink.customer_rate),
        RenderSegment("archival", GetPercent(uplink.archival_rate, uplink.rate)),
        RenderSegment("customer", GetPercent(uplink.customer_rate, uplink.rate)),
        GetPercent(uplink.cap, uplink.rate), 100 * uplink.archival_rate / uplink.cap,
        FormatRate(uplink.cap));
  }
  return html + "</div>";
}

std::string RenderSection(const std::string& contents) {
  return "<section>" + contents + "</section>";
}

std::string RenderHealthRow(const std::string& title, const std::string& text, bool is_healthy) {
  return absl::StrFormat(R"(<tr><th>%s</th><td id="%s" class="%s">%s</td></tr>)", title,
                         absl::AsciiStrToLower(title), is_healthy ? "" : "late", EscapeHtml(text));
}

// `redundancy` is null on a standby.
std::string RenderHealth(const ClusterReport& report, const proto::RedundancyReport* redundancy) {
  std::string html = R"(<h2>Health</h2><table id="health">)";
  if (redundancy != nullptr && report.metadata_error.empty()) {
    html += RenderHealthRow("Redundancy", DescribeRedundancy(*redundancy),
                            IsRedundancyFull(*redundancy));
    for (const auto& [title, text] : DescribeBacklogs(*redundancy)) {
      html += RenderHealthRow(title, text, true);
    }
  }
  for (const RoleHealth& role : report.roles) {
    html += RenderHealthRow(role.title, SummarizeStates(role.processes),
                            std::ranges::all_of(role.processes, &ProcessHealth::IsServing));
  }
  if (report.groups.size() > 1) {
    html += RenderHealthRow("Groups", SummarizeGroups(report.groups), AreGroupsUp(report.groups));
  }
  if (!report.disks.empty()) {
    html += RenderHealthRow("Disks", SummarizeStates(report.disks),
                            std::ranges::all_of(report.disks, &ProcessHealth::IsServing));
  }
  return RenderSection(html + RenderHealthRow("Versions", SummarizeVersions(report.roles), true) +
                       "</table>");
}

std::string RenderMetadataAlarm(const ClusterReport& report) {
  if (report.metadata_error.empty()) return "";
  return R"(<section class="alarm" id="alarm"><h2>The metadata service does not answer</h2>)"
         "<p>S3 requests, archival and repair need it. The state of the nodes is unknown.</p><p>" +
         EscapeHtml(report.metadata_error) + "</p></section>";
}

std::string RenderSpaceSection(const ClusterReport& report) {
  return report.space ? RenderSection(RenderSpace(*report.space)) : "";
}

std::string RenderHistory(const std::vector<proto::JobStatus>& history) {
  if (history.empty()) return "";
  std::string html = R"(<h2>Recent jobs</h2><table id="history">)";
  const auto rows = FormatJobHistory(history);
  for (size_t index = 0; index < std::min(rows.size(), 1 + kListedJobCount); ++index) {
    if (index == 0) {
      absl::StrAppend(&html, "<tr><th>", absl::StrJoin(rows[0], "<th>"), "<th>Limited by");
      continue;
    }
    const JobReport report = MakeJobReport(history[index - 1]);
    absl::StrAppend(&html, "<tr><td>", absl::StrJoin(rows[index], "<td>"), "<td>");
    if (report.limited_by.empty()) continue;
    absl::StrAppendFormat(&html, R"(<a href="/?job=%s">%s</a>)", report.job_id,
                          EscapeHtml(DescribeCause(report.limited_by.front())));
  }
  return RenderSection(html + "</table>");
}

}  // namespace

std::string RenderLeaderPage(const StatusSnapshot& snapshot, const ClusterReport& report) {
  std::string html =
      absl::StrFormat("%s<h1>Stripeline archival <small>leader %s, epoch %d</small></h1>",
                      kDocumentStart, EscapeHtml(snapshot.job.leader()), snapshot.job.epoch());
  html += RenderMetadataAlarm(report);
  html += RenderSection(RenderJob(snapshot) + RenderMetrics(snapshot));
  html += RenderHealth(report, &snapshot.redundancy) + RenderSpaceSection(report);
  if (!snapshot.job.record().profile().intervals().empty()) {
    html += RenderSection(RenderJobReport(snapshot.job));
  }
  if (snapshot.latest_plan) {
    html += RenderSection(
        "<h2>Latest stripe <small>one color per chain; solid arrows carry parity, dashed ones raw "
        "blocks</small></h2>" +
        DrawPlan(*snapshot.latest_plan, *snapshot.topology));
  }
  return html + RenderSection(RenderUplinks(snapshot.uplinks)) + RenderHistory(report.history);
}

std::string RenderJobPage(const std::string& job_id, const ClusterReport& report) {
  const auto job = std::ranges::find(report.history, job_id, [](const proto::JobStatus& entry) {
    return EncodeHex(entry.record().job_id());
  });
  return absl::StrCat(
      kDocumentStart, R"(<h1><a href="/">Stripeline archival</a></h1>)",
      RenderMetadataAlarm(report),
      RenderSection(job == report.history.end() ? "<h2>No such job: " + EscapeHtml(job_id) + "</h2>"
                                                : RenderJobReport(*job)),
      RenderHistory(report.history));
}

std::string RenderStandbyPage(const ProcessConfig& self, const ProcessConfig* leader,
                              const ClusterReport& report) {
  const std::string link =
      leader == nullptr || leader->name == self.name
          ? "unknown"
          : absl::StrFormat(
                R"(<a href="https://%s/">%s</a>)",
                EscapeHtml(leader->address.WithPortOffset(kStatusPagePortOffset).ToString()),
                EscapeHtml(leader->name));
  return absl::StrFormat(
      R"(%s<h1>Stripeline archival</h1><p id="standby">%s is a standby. The leader is %s.</p>%s%s%s)",
      kDocumentStart, EscapeHtml(self.name), link, RenderMetadataAlarm(report),
      RenderHealth(report, nullptr) + RenderSpaceSection(report), RenderHistory(report.history));
}

}  // namespace stripeline
