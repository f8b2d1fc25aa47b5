#include "monitoring/job_summary.h"

#include <absl/time/time.h>

#include <algorithm>

#include "archival/job_state.h"
#include "base/saturating.h"
#include "base/units.h"

namespace stripeline {
namespace {

std::string FormatLocalTime(const char* format, int64_t unix_ms) {
  return absl::FormatTime(format, absl::FromUnixMillis(unix_ms), absl::LocalTimeZone());
}

std::string FormatMilliseconds(int64_t milliseconds) {
  return FormatDuration(std::chrono::milliseconds(std::max<int64_t>(0, milliseconds)));
}

// The other reasons would hold for any job.
bool IsLeftForLaterJob(const std::string& reason) {
  return IsTransientSkipReason(reason) || reason == "window-ended" || reason == "cancelled" ||
         reason == "job-failed";
}

}  // namespace

uint64_t GetBytesLeft(const proto::JobStatus& job) {
  uint64_t bytes = SubtractSaturating(job.record().selected_bytes(), job.archived_bytes());
  for (const proto::SkippedBlocks& skipped : job.record().skipped()) {
    if (!IsLeftForLaterJob(skipped.reason())) bytes = SubtractSaturating(bytes, skipped.bytes());
  }
  return bytes;
}

std::string GetJobResult(const proto::JobStatus& job) {
  const proto::JobRecord& record = job.record();
  if (record.state() != proto::JOB_STATE_DONE) return GetJobStateName(record.state());
  const bool has_window = record.deadline_ms() != 0;
  if (has_window && record.finished_ms() >= record.deadline_ms()) return "missed";
  if (std::ranges::any_of(record.skipped(), IsLeftForLaterJob, &proto::SkippedBlocks::reason)) {
    return "incomplete";
  }
  return has_window ? "met" : "done";
}

WindowOutlook GetWindowOutlook(const proto::JobStatus& job, int64_t now_unix_ms) {
  const proto::JobRecord& record = job.record();
  if (HasEnded(record.state())) {
    if (GetJobResult(job) == "met") return {.text = "met"};
    return {.text = "missed, with " + FormatByteSize(GetBytesLeft(job)) + " left",
            .is_at_risk = true};
  }
  const int64_t left_ms = record.deadline_ms() - now_unix_ms;
  const auto describe = [&](const char* outlook, bool is_at_risk) {
    return WindowOutlook{FormatMilliseconds(left_ms) + " left, " + outlook, is_at_risk};
  };
  if (record.state() == proto::JOB_STATE_PAUSED) return describe("but the job is paused", true);
  if (!job.stall_cause().empty()) return describe("but the job is stalled", true);
  if (job.eta_s() < 0) return describe("no estimate yet", false);
  const bool is_late = FromSeconds(job.eta_s()) > std::chrono::milliseconds(left_ms);
  return describe(is_late ? "too little at this rate" : "on schedule", is_late);
}

std::string DescribeEta(const proto::JobStatus& job, int64_t now_unix_ms) {
  const Duration eta = FromSeconds(job.eta_s());
  return FormatDuration(eta) +
         FormatLocalTime(", at %H:%M:%S %Z", now_unix_ms + ToMilliseconds(eta));
}

std::string DescribeBottleneck(const proto::JobStatus& job) {
  if (job.bottleneck_links().empty() || job.bottleneck_cap_uses().empty()) return "";
  const auto& uses = job.bottleneck_cap_uses();
  const auto use =
      std::ranges::find_if(uses, [](double use) { return use >= kMinBottleneckCapUse; });
  if (use == uses.end()) return "not a link; see `archive report`";
  return absl::StrFormat("%s at %.0f%% of its cap",
                         job.bottleneck_links(static_cast<int>(use - uses.begin())), 100 * *use);
}

absl::StatusOr<std::vector<proto::JobStatus>> ParseJobHistory(const proto::ListJobsResponse& stored,
                                                              int64_t now_unix_ms) {
  std::vector<proto::JobStatus> jobs;
  for (int index = stored.jobs_size() - 1; index >= 0; --index) {
    ASSIGN_OR_RETURN(proto::JobRecord record, ParseJobRecord(stored.jobs(index)));
    record.mutable_selection()->clear_stripes();
    const proto::JobCounters counters = SumJobCounters(record, stored.jobs(index).counters());
    jobs.push_back(MakeJobStatus(std::move(record), counters, now_unix_ms));
  }
  return jobs;
}

std::vector<std::vector<std::string>> FormatJobHistory(const std::vector<proto::JobStatus>& jobs) {
  std::vector<std::vector<std::string>> rows = {
      {"Started", "Window", "Took", "Result", "Archived", "Left"}};
  for (const proto::JobStatus& job : jobs) {
    const proto::JobRecord& record = job.record();
    rows.push_back(
        {FormatLocalTime("%Y-%m-%d %H:%M:%S", record.started_ms()),
         record.deadline_ms() == 0 ? "-" : FormatLocalTime("until %H:%M", record.deadline_ms()),
         FormatDuration(FromSeconds(job.elapsed_s())), GetJobResult(job),
         FormatByteSize(job.archived_bytes()), FormatByteSize(GetBytesLeft(job))});
  }
  return rows;
}

}  // namespace stripeline
