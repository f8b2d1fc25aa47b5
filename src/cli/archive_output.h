#pragma once

// What the `archive` commands print.

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/clock.h"
#include "proto/archiver.pb.h"

namespace stripeline {

nlohmann::json ConvertToJson(const proto::JobStatus& status);
nlohmann::json ConvertToJson(const proto::PlanJobResponse& forecast);

// Return several lines.
std::string FormatJobStatus(const proto::JobStatus& status);
std::string FormatShareChange(const proto::SetShareRequest& change, const proto::JobStatus& status);
std::string FormatJobList(const std::vector<proto::JobStatus>& jobs);
std::string FormatForecast(const proto::PlanJobResponse& forecast);

// Shows a job's progress on stderr: a bar that is redrawn on a terminal, and otherwise a plain line
// every few seconds and at each change of state.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  // Ends the bar's line.
  ~ProgressDisplay();

  void Show(const proto::JobStatus& status);

 private:
  bool is_terminal_;
  proto::JobState last_state_ = proto::JOB_STATE_NONE;
  TimePoint next_line_at_;
};

}  // namespace stripeline
