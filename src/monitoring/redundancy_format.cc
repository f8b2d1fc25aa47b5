#include "monitoring/redundancy_format.h"

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "base/clock.h"
#include "base/units.h"

namespace stripeline {
namespace {

// An archiver of version 0.2.1 gives only the age of a stale count.
constexpr double kMaxCurrentAgeS = 10;

std::string GetIncompleteCause(const proto::RedundancyReport& report) {
  if (!report.incomplete_cause().empty()) return report.incomplete_cause();
  if (!report.is_counted()) return "no archiver leader has counted it";
  if (report.age_s() <= kMaxCurrentAgeS) return "";
  return "counted " + FormatDuration(FromSeconds(report.age_s())) + " ago";
}

std::string DescribeCounts(const proto::RedundancyReport::Counts& counts, const char* label) {
  return absl::StrFormat("%d blocks and %d stripes %s", counts.blocks(), counts.stripes(), label);
}

std::string DescribeRepair(const proto::RedundancyReport& report) {
  const proto::RedundancyReport::Progress progress = GetRepairProgress(report);
  if (progress.remaining_bytes() > 0) return DescribeProgress(progress, "rebuild");
  return GetIncompleteCause(report).empty() ? "no backlog" : "unknown";
}

}  // namespace

bool HasMissingCopies(const proto::RedundancyReport& report) {
  return report.degraded().missing_bytes() + report.unreadable().missing_bytes() > 0;
}

bool IsRedundancyFull(const proto::RedundancyReport& report) {
  return !HasMissingCopies(report) && report.misplaced_blocks() == 0 &&
         GetIncompleteCause(report).empty();
}

proto::RedundancyReport::Progress GetRepairProgress(const proto::RedundancyReport& report) {
  proto::RedundancyReport::Progress progress;
  progress.set_remaining_bytes(report.degraded().missing_bytes());
  progress.set_bytes_per_second(report.repair_bytes_per_second());
  progress.set_eta_s(report.repair_eta_s());
  return progress;
}

std::string DescribeRedundancy(const proto::RedundancyReport& report) {
  if (IsRedundancyFull(report)) return "full";
  std::vector<std::string> parts;
  for (const auto& [counts, label] :
       {std::pair(&report.unreadable(), "UNREADABLE"), std::pair(&report.degraded(), "degraded"),
        std::pair(&report.without_margin(), "of them without margin")}) {
    if (counts->missing_bytes() > 0) parts.push_back(DescribeCounts(*counts, label));
  }
  if (report.misplaced_blocks() > 0) {
    parts.push_back(absl::StrFormat("%d blocks in too few racks", report.misplaced_blocks()));
  }
  if (const std::string cause = GetIncompleteCause(report); !cause.empty()) {
    parts.push_back((parts.empty() ? "unknown: " : "maybe more: ") + cause);
  }
  return absl::StrJoin(parts, "; ");
}

std::string DescribeProgress(const proto::RedundancyReport::Progress& progress, const char* verb) {
  std::string text = absl::StrCat(FormatByteSize(progress.remaining_bytes()), " to ", verb);
  if (progress.bytes_per_second() > 0) {
    absl::StrAppend(&text, " at ", FormatByteSize(progress.bytes_per_second()), "/s");
  }
  if (progress.eta_s() == 0) return text + ", no progress to estimate from yet";
  return text + ", about " + FormatDuration(FromSeconds(progress.eta_s()));
}

std::vector<std::pair<std::string, std::string>> DescribeBacklogs(
    const proto::RedundancyReport& report) {
  std::vector<std::pair<std::string, std::string>> lines = {{"Repair", DescribeRepair(report)}};
  for (const auto& [title, progress] :
       {std::pair("Drain", &report.drain()), std::pair("Rebalance", &report.rebalance())}) {
    if (progress->remaining_bytes() > 0)
      lines.emplace_back(title, DescribeProgress(*progress, "move"));
  }
  return lines;
}

}  // namespace stripeline
