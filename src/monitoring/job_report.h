#pragma once

// What a job's profile says about where its time went.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "proto/archiver.pb.h"
#include "proto/job_profile.pb.h"

namespace stripeline {

// A part of the job's wall time.
struct TimeCause {
  std::string cause;  // A stable name; docs/archival.md lists them.
  double seconds = 0;
  std::vector<std::string> subjects;  // The links, racks or nodes that account for most of it.
  std::string detail;
};

// When the racks reached the end of a phase. Racks that have not are left out.
struct PhaseTimes {
  std::string name;
  double p50_s = 0;
  double p90_s = 0;
  double last_s = 0;
  std::string last_rack;
};

struct JobReport {
  std::string job_id;  // Empty in the model.
  std::string result;
  bool has_ended = true;
  double elapsed_s = 0;
  uint64_t archived_bytes = 0;
  // For the archived bytes; until the job has ended, for those that it is expected to archive.
  std::optional<double> bound_s;
  std::optional<double> disk_bound_s;
  std::optional<double> forecast_s;
  std::vector<TimeCause> limited_by;  // Longest first. Adds up to the recorded time.
  // These two divide the time of `link-share` above `bound_s`, once the job has ended.
  double extra_payload_s = 0;  // More crossings than the bound counts, or uneven load.
  double overhead_s = 0;       // Headers, acknowledgements, pacing slack and the control reserve.
  std::vector<PhaseTimes> phases;
  std::vector<const proto::RackProfile*> last_racks;  // The last to finish first.
  // Set if a window is missed, or will be at the ETA.
  std::vector<proto::RequiredShare> required_shares;
  std::vector<std::string> advice;
  const proto::JobProfile* profile = nullptr;
};

// The report points into `job`, whose record must have its profile. A `window_s` above zero
// replaces the job's own window.
JobReport MakeJobReport(const proto::JobStatus& job, double window_s = 0);

// Returns the links of `profile` that have carried bytes, busiest first.
std::vector<const proto::LinkProfile*> ListBusiestLinks(const proto::JobProfile& profile);

// Returns the share at which a link with `share` is `speedup` times as fast, with a margin for the
// start and the end of a job, which a higher share does not shorten. Returns nothing if `share` is
// enough.
std::optional<double> ComputeRequiredShare(double share, double speedup);

// Return names such as "lease" and "planning".
std::string GetWaitName(proto::AttemptWait wait);
std::string GetStageName(proto::JobStage stage);

// Returns a text such as "stripes waited for disks".
std::string DescribeWait(proto::AttemptWait wait);

}  // namespace stripeline
