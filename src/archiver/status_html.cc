#include "archiver/status_html.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "archiver/html.h"
#include "archiver/plan_drawing.h"
#include "base/units.h"
#include "protocol/archival/job_state.h"

namespace stripeline {
namespace {

constexpr const char* kDocumentStart = R"(<!doctype html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width"><meta http-equiv="refresh" content="5">
<title>Stripeline archival</title><style>
body{font:14px system-ui,sans-serif;color:#111827;background:#f3f4f6;margin:20px auto;
  max-width:1120px;padding:0 16px}
h1{font-size:22px;margin:0}h2{font-size:15px;margin:0 0 10px}p{margin:6px 0}
section{background:#fff;border-radius:8px;padding:14px 18px;margin:12px 0;overflow-wrap:anywhere}
small,dt{color:#4b5563;font-size:12px;font-weight:400}.late{color:#b91c1c}
dl{display:flex;flex-wrap:wrap;gap:8px 40px;margin:12px 0 4px}dd{margin:0;font-size:19px}
.bar{display:flex;position:relative;height:13px;background:#e5e7eb}
.archival{background:#2563eb}.customer{background:#f0b35b}.window{background:#6b7280}
.cap{position:absolute;top:-2px;bottom:-2px;width:2px;background:#111827}
.key{display:inline-block;width:10px;height:10px;margin:0 4px 0 12px}
#uplinks{display:grid;grid-template-columns:repeat(auto-fill,minmax(480px,1fr));gap:5px 32px}
.uplink{display:grid;grid-template-columns:120px 1fr 150px;gap:8px;align-items:center}
svg{max-width:100%}svg text{font-size:11px;text-anchor:middle;fill:#4b5563}
svg .name{font-weight:600;fill:#111827}.rack{fill:#f3f4f6}.node{fill:#fff;stroke:#9ca3af}
.flow{fill:none;stroke-width:2;stroke-linejoin:round}
</style><body>)";

double GetPercent(double part, double total) {
  return total > 0 ? std::clamp(100 * part / total, 0.0, 100.0) : 0;
}

std::string RenderSegment(const char* kind, double percent) {
  return absl::StrFormat(R"(<div class="%s" style="width:%.1f%%"></div>)", kind, percent);
}

std::string RenderMetric(const char* id, const char* label, const std::string& value) {
  return absl::StrFormat(R"(<div><dt>%s</dt><dd id="%s">%s</dd></div>)", label, id,
                         EscapeHtml(value));
}

std::string DescribeSelection(const proto::ArchiveSelection& selection) {
  std::string text =
      "older than " + FormatDuration(std::chrono::milliseconds(selection.older_than_ms()));
  if (!selection.bucket().empty()) text += ", bucket " + selection.bucket();
  if (!selection.prefix().empty()) text += ", prefix " + selection.prefix();
  return text + ", " + selection.stripe_policy() + " stripes";
}

std::string RenderWindow(const StatusSnapshot& snapshot) {
  const proto::JobRecord& record = snapshot.job.record();
  if (record.deadline_ms() == 0 || HasEnded(record.state())) return "";
  const Duration left = std::chrono::milliseconds(record.deadline_ms() - snapshot.now_unix_ms);
  const bool is_late = snapshot.job.eta_s() > ToSeconds(left);
  const double elapsed_s = snapshot.job.elapsed_s();
  return absl::StrFormat(
      R"(<p id="window" class="%s">Window: %s left, %s</p><div class="bar">%s</div>)",
      is_late ? "late" : "", FormatDuration(left),
      is_late ? "too little at this rate" : "on schedule",
      RenderSegment("window", GetPercent(elapsed_s, elapsed_s + ToSeconds(left))));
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
      GetJobStateName(record.state()), EscapeHtml(DescribeSelection(record.selection())),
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
  return absl::StrCat(
      "<dl>", RenderMetric("rate", "Rate", FormatByteSize(job.rate_bytes_s()) + "/s"),
      RenderMetric("freed", "Space freed", FormatByteSize(job.freed_bytes())),
      RenderMetric("eta", "ETA", job.eta_s() > 0 ? FormatDuration(FromSeconds(job.eta_s())) : "-"),
      RenderMetric("in-flight", "Stripes in flight", absl::StrCat(job.stripes_in_flight())),
      RenderMetric("bottleneck", "Bottleneck",
                   job.bottleneck_links().empty() ? "-" : job.bottleneck_links(0)),
      RenderMetric("read-p99", "Read p99, last minute", read_p99),
      RenderMetric("nodes", "Nodes up",
                   absl::StrCat(snapshot.live_node_count, " of ", snapshot.topology->node_count())),
      "</dl>");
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

}  // namespace

std::string RenderLeaderPage(const StatusSnapshot& snapshot) {
  std::string html =
      absl::StrFormat("%s<h1>Stripeline archival <small>leader %s, epoch %d</small></h1>",
                      kDocumentStart, EscapeHtml(snapshot.job.leader()), snapshot.job.epoch());
  html += RenderSection(RenderJob(snapshot) + RenderMetrics(snapshot));
  if (snapshot.latest_plan) {
    html += RenderSection(
        "<h2>Latest stripe <small>one color per chain; solid arrows carry parity, dashed ones raw "
        "blocks</small></h2>" +
        DrawPlan(*snapshot.latest_plan, *snapshot.topology));
  }
  return html + RenderSection(RenderUplinks(snapshot.uplinks));
}

std::string RenderStandbyPage(const std::string& name, const std::string& leader_name) {
  return absl::StrFormat(
      R"(%s<h1>Stripeline archival</h1><p id="standby">%s is a standby. The leader is %s.</p>)",
      kDocumentStart, EscapeHtml(name), leader_name.empty() ? "unknown" : EscapeHtml(leader_name));
}

}  // namespace stripeline
