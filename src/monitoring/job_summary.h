#pragma once

// What the commands and the status page say about a job's schedule and result.

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/archiver.pb.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Returns the selected bytes that a later job would have to archive.
uint64_t GetBytesLeft(const proto::JobStatus& job);

// Returns the state, but for a job that is done: "met" or "missed" if it had a window, "incomplete"
// if failures left blocks replicated, and otherwise "done".
std::string GetJobResult(const proto::JobStatus& job);

struct WindowOutlook {
  std::string text;  // Such as "2h left, on schedule".
  bool is_at_risk = false;
};

// Requires a job with a window.
WindowOutlook GetWindowOutlook(const proto::JobStatus& job, int64_t now_unix_ms);

// Returns a text such as "55s, at 03:12:07 CET". Requires an ETA.
std::string DescribeEta(const proto::JobStatus& job, int64_t now_unix_ms);

// A link below this fraction of its cap does not limit the job at the moment.
inline constexpr double kMinBottleneckCapUse = 0.5;

// Returns a text such as "r3n1.link.out at 94% of its cap", or an empty one if the job has ended.
std::string DescribeBottleneck(const proto::JobStatus& job);

// Returns the jobs of `stored`, newest first.
absl::StatusOr<std::vector<proto::JobStatus>> ParseJobHistory(const proto::ListJobsResponse& stored,
                                                              int64_t now_unix_ms);

// Returns a row of column titles and then one for each of `jobs`.
std::vector<std::vector<std::string>> FormatJobHistory(const std::vector<proto::JobStatus>& jobs);

}  // namespace stripeline
