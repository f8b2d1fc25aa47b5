#include "cli/archive_output.h"

#include <absl/strings/str_join.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>

#include "archival/job_state.h"
#include "base/ids.h"
#include "base/units.h"
#include "monitoring/job_report_format.h"
#include "monitoring/job_summary.h"

namespace stripeline {
namespace {

using nlohmann::json;
using SkippedList = google::protobuf::RepeatedPtrField<proto::SkippedBlocks>;

constexpr Duration kPlainLineInterval = 2s;
constexpr size_t kBarWidth = 20;
constexpr int kListedShareCount = 12;

std::string FormatSeconds(double seconds) { return FormatDuration(FromSeconds(seconds)); }

std::string FormatRow(std::string_view label, std::string_view value) {
  return absl::StrFormat("%-12s%s\n", label, value);
}

json ConvertSkipped(const SkippedList& list) {
  json entries = json::array();
  for (const proto::SkippedBlocks& skipped : list) {
    entries.push_back({{"reason", skipped.reason()},
                       {"blocks", skipped.blocks()},
                       {"bytes", skipped.bytes()},
                       {"detail", skipped.detail()}});
  }
  return entries;
}

std::string FormatSkipped(const SkippedList& list) {
  std::string text;
  for (const proto::SkippedBlocks& skipped : list) {
    text += FormatRow("Skipped", absl::StrFormat("%d blocks, %s: %s (%s)", skipped.blocks(),
                                                 FormatByteSize(skipped.bytes()), skipped.reason(),
                                                 skipped.detail()));
  }
  return text;
}

std::string FormatShareOverrides(const proto::JobStatus& status) {
  std::string text;
  for (const auto& [scope, share] :
       std::map(status.share_overrides().begin(), status.share_overrides().end())) {
    text += FormatRow("Share", absl::StrFormat("%g%% on %s", 100 * share, scope));
  }
  return text;
}

std::string FormatProgressSummary(const proto::JobStatus& status) {
  std::string text =
      absl::StrFormat("%s of %s, %s/s, freed %s", FormatByteSize(status.archived_bytes()),
                      FormatByteSize(status.record().selected_bytes()),
                      FormatByteSize(status.rate_bytes_s()), FormatByteSize(status.freed_bytes()));
  if (status.eta_s() > 0) text += ", ETA " + FormatSeconds(status.eta_s());
  if (!status.stall_cause().empty()) return text + ", waiting: " + status.stall_cause();
  if (!status.bottleneck_cap_uses().empty()) text += ", bottleneck " + DescribeBottleneck(status);
  return text;
}

std::string TruncateToTerminal(std::string line) {
  winsize size{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0) {
    line.resize(std::min<size_t>(line.size(), size.ws_col - 1));
  }
  return line;
}

}  // namespace

json ConvertToJson(const proto::JobStatus& status) {
  const proto::JobRecord& record = status.record();
  json shapes = json::array();
  for (const proto::PlanShapeCount& shape : record.plan_shapes()) {
    shapes.push_back({{"chains", shape.chains()},
                      {"hops", shape.hops()},
                      {"feeds", shape.feeds()},
                      {"recombined", shape.recombined()},
                      {"stripes", shape.stripes()}});
  }
  json share_overrides = json::object();
  for (const auto& [scope, share] : status.share_overrides()) share_overrides[scope] = share;
  return {{"job_id", EncodeHex(record.job_id())},
          {"state", GetJobStateName(record.state())},
          {"result", GetJobResult(status)},
          {"started_unix_ms", record.started_ms()},
          {"bytes_left", GetBytesLeft(status)},
          {"bottleneck_cap_uses", status.bottleneck_cap_uses()},
          {"strategy", record.selection().strategy()},
          {"stripe_policy", record.selection().stripe_policy()},
          {"selected_blocks", record.selected_blocks()},
          {"selected_bytes", record.selected_bytes()},
          {"archived_blocks", status.archived_blocks()},
          {"archived_bytes", status.archived_bytes()},
          {"freed_bytes", status.freed_bytes()},
          {"stripes_committed", status.stripes_committed()},
          {"stripes_in_flight", status.stripes_in_flight()},
          {"max_stripes_in_flight", record.max_stripes_in_flight()},
          {"failed_attempts", record.failed_attempts()},
          {"pending_deletes", status.pending_deletes()},
          {"elapsed_s", status.elapsed_s()},
          {"eta_s", status.eta_s() < 0 ? json() : json(status.eta_s())},
          {"rate_bytes_s", status.rate_bytes_s()},
          {"deadline_unix_ms", record.deadline_ms() == 0 ? json() : json(record.deadline_ms())},
          {"bottleneck_links", status.bottleneck_links()},
          {"stall_cause", status.stall_cause()},
          {"plan_shapes", shapes},
          {"skipped", ConvertSkipped(record.skipped())},
          {"share_overrides", share_overrides},
          {"leader", status.leader()},
          {"epoch", status.epoch()},
          {"error", record.error()}};
}

json ConvertToJson(const proto::PlanJobResponse& forecast) {
  json result = {{"selected_blocks", forecast.selected_blocks()},
                 {"selected_bytes", forecast.selected_bytes()},
                 {"sampled_blocks", forecast.sampled_blocks()},
                 {"archived_bytes", forecast.archived_bytes()},
                 {"freed_bytes", forecast.freed_bytes()},
                 {"elapsed_s", forecast.elapsed_s()},
                 {"bottleneck_links", forecast.bottleneck_links()},
                 {"skipped", ConvertSkipped(forecast.skipped())}};
  if (forecast.window_s() == 0) return result;
  result["window_s"] = forecast.window_s();
  result["window_met"] = forecast.window_met();
  result["bytes_left_at_window_end"] = forecast.bytes_left_at_window_end();
  json& shares = result["required_shares"] = json::array();
  for (const proto::RequiredShare& share : forecast.required_shares()) {
    shares.push_back(ConvertToJson(share));
  }
  return result;
}

std::string FormatJobStatus(const proto::JobStatus& status) {
  const proto::JobRecord& record = status.record();
  std::string text;
  if (record.state() == proto::JOB_STATE_NONE) {
    text = FormatRow("Job", "none");
  } else {
    text = FormatRow(
        "Job", absl::StrFormat("%s, %s after %s", EncodeHex(record.job_id()),
                               GetJobStateName(record.state()), FormatSeconds(status.elapsed_s())));
    text += FormatRow(
        "Archived",
        absl::StrFormat("%s of %s in %d stripes", FormatByteSize(status.archived_bytes()),
                        FormatByteSize(record.selected_bytes()), status.stripes_committed()));
    text += FormatRow("Freed", FormatByteSize(status.freed_bytes()));
  }
  const int64_t now_unix_ms = GetUnixMilliseconds();
  if (record.deadline_ms() != 0)
    text += FormatRow("Window", GetWindowOutlook(status, now_unix_ms).text);
  if (status.eta_s() > 0) {
    text += FormatRow(
        "Progress",
        absl::StrFormat("%s/s, %d stripes in flight, ETA %s", FormatByteSize(status.rate_bytes_s()),
                        status.stripes_in_flight(), DescribeEta(status, now_unix_ms)));
    text += FormatRow("Bottleneck", DescribeBottleneck(status));
  }
  if (!status.stall_cause().empty()) text += FormatRow("Waiting", status.stall_cause());
  if (status.pending_deletes() > 0) {
    text +=
        FormatRow("Pending", absl::StrCat(status.pending_deletes(), " spare replicas to delete"));
  }
  text += FormatSkipped(record.skipped());
  if (!record.error().empty()) text += FormatRow("Error", record.error());
  if (GetJobResult(status) == "missed") {
    text += FormatRow("Cause",
                      "see `stripeline archive report --job " + EncodeHex(record.job_id()) + "`");
  }
  return text + FormatShareOverrides(status) + FormatRow("Leader", status.leader());
}

std::string FormatShareChange(const proto::SetShareRequest& change,
                              const proto::JobStatus& status) {
  std::string scope = "every link";
  if (!change.rack().empty()) scope = "the links of rack " + change.rack();
  if (!change.link().empty()) scope = change.link();
  return (change.reset() ? absl::StrFormat("Removed the override of %s.\n", scope)
                         : absl::StrFormat("Set the share of %s to %g%%, until it is reset.\n",
                                           scope, 100 * change.share())) +
         FormatShareOverrides(status);
}

std::string FormatJobList(const std::vector<proto::JobStatus>& jobs) {
  std::string text;
  const auto rows = FormatJobHistory(jobs);
  for (size_t index = 0; index < rows.size(); ++index) {
    const std::vector<std::string>& row = rows[index];
    absl::StrAppendFormat(&text, "%-21s%-13s%-9s%-12s%-11s%-11s%s\n", row[0], row[1], row[2],
                          row[3], row[4], row[5],
                          index == 0 ? "Job" : EncodeHex(jobs[index - 1].record().job_id()));
  }
  return text;
}

std::string FormatForecast(const proto::PlanJobResponse& forecast) {
  std::string text = FormatRow(
      "Selected", absl::StrFormat("%s in %d blocks", FormatByteSize(forecast.selected_bytes()),
                                  forecast.selected_blocks()));
  if (forecast.sampled_blocks() > 0) {
    text += FormatRow(
        "", absl::StrCat("all figures are estimated from a sample of ", forecast.sampled_blocks()));
  }
  text += FormatRow("Archives", FormatByteSize(forecast.archived_bytes()));
  text += FormatRow("Frees", FormatByteSize(forecast.freed_bytes()));
  text += FormatRow("Takes", FormatSeconds(forecast.elapsed_s()));
  if (!forecast.bottleneck_links().empty()) {
    text += FormatRow("Bottleneck", absl::StrJoin(forecast.bottleneck_links(), ", "));
  }
  text += FormatSkipped(forecast.skipped());
  if (forecast.window_s() == 0) return text;
  const std::string outcome =
      forecast.window_met()
          ? "met"
          : "missed, with " + FormatByteSize(forecast.bytes_left_at_window_end()) + " left";
  text += FormatRow("Window", FormatSeconds(forecast.window_s()) + ", " + outcome);
  const int share_count = forecast.required_shares_size();
  for (int index = 0; index < std::min(share_count, kListedShareCount); ++index) {
    text += FormatRow("Needs", DescribeRequiredShare(forecast.required_shares(index)));
  }
  if (share_count > kListedShareCount) {
    text += FormatRow("", absl::StrCat("and ", share_count - kListedShareCount,
                                       " more links; --json lists them"));
  }
  return text;
}

ProgressDisplay::ProgressDisplay() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressDisplay::~ProgressDisplay() {
  if (is_terminal_ && last_state_ != proto::JOB_STATE_NONE) std::cerr << '\n';
}

void ProgressDisplay::Show(const proto::JobStatus& status) {
  const proto::JobState state = status.record().state();
  const bool has_state_changed = std::exchange(last_state_, state) != state;
  const double fraction = std::min(
      1.0, static_cast<double>(status.archived_bytes()) /
               static_cast<double>(std::max<uint64_t>(1, status.record().selected_bytes())));
  const std::string line = absl::StrFormat("%3.0f%% %s: %s", std::floor(100 * fraction),
                                           GetJobStateName(state), FormatProgressSummary(status));
  if (is_terminal_) {
    std::string bar(static_cast<size_t>(fraction * kBarWidth), '#');
    bar.resize(kBarWidth, '.');
    std::cerr << '\r' << TruncateToTerminal("[" + bar + "] " + line) << "\x1b[K" << std::flush;
  } else if (has_state_changed || Clock::now() >= next_line_at_) {
    next_line_at_ = Clock::now() + kPlainLineInterval;
    std::cerr << line << '\n';
  }
}

}  // namespace stripeline
