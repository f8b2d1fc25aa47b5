#include "monitoring/job_report.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "archival/job_state.h"
#include "base/ids.h"
#include "monitoring/job_summary.h"
#include "monitoring/profile_timeline.h"
#include "topology/topology.h"

namespace stripeline {
namespace {

constexpr double kShareMargin = 1.08;
constexpr double kShareStep = 0.01;
// A link is named beside the busiest one if it is busy for this fraction of that one's time.
constexpr double kBottleneckFraction = 0.9;
constexpr size_t kMaxSubjectCount = 3;
// A node or rack is named if it caused this fraction of a wait, and this many times its fair part.
constexpr double kMinSubjectFraction = 0.15;
constexpr double kMinSubjectExcess = 2;
constexpr size_t kLastRackCount = 3;
// A cause gets advice if it took this fraction of the job's time.
constexpr double kMinAdviceFraction = 0.1;
// Below this use of the busiest link, the other causes are to be fixed rather than paid for.
constexpr double kMinAssumedLinkUse = 0.8;

struct CauseText {
  const char* description;
  const char* advice;
};

// By AttemptWait.
constexpr std::array<CauseText, proto::AttemptWait_ARRAYSIZE> kWaitTexts = {{
    {"sending at the granted rates", ""},
    {"waiting for a grant", ""},
    {"waiting for a stalled node", "Find out why they stalled or lost the archiver."},
    {"waiting for disks", "Check them with `stripeline disk list`, or raise disk_share."},
    {"waiting for CPU time", "Give the nodes more CPU time."},
    {"waiting for the network", "Check that the links deliver their declared rates."},
    {"yielding to reads", "Move the window to a time with fewer reads."},
    {"behind the granted rates for no reported cause", "Check the nodes' load and logs."},
    {"waiting for control messages", "Check the archiver's CPU time and its path to the nodes."},
    {"syncing and verifying pieces", "Check the disks with `stripeline disk list`."},
    {"waiting for the metadata service", "Check the metadata writer's CPU time and disk."},
    {"in attempts that were aborted", "The archiver's log has the cause of each abort."},
}};

// By JobStage.
constexpr std::array<CauseText, proto::JobStage_ARRAYSIZE> kStageTexts = {{
    {"selecting and grouping blocks", "A prefix or an overloaded metadata service slows this."},
    {"no link at its cap throughout; stripes ran at their grants", ""},
    {"at the limit of stripes in flight", "Give the archiver and the nodes more CPU time."},
    {"paused", "Resume the job sooner."},
    {"waiting for nodes to return", "Bring them back; `stripeline status` lists them."},
    {"without an archiver leader", "Run a standby archiver."},
    {"deleting the last spare replicas", "Check for nodes that are down or slow."},
}};

// These delay an attempt while it holds its grants.
constexpr std::array kBlockingWaits = {
    proto::WAIT_LEASE, proto::WAIT_DISK,       proto::WAIT_CPU,     proto::WAIT_NETWORK,
    proto::WAIT_READS, proto::WAIT_UNREPORTED, proto::WAIT_CONTROL, proto::WAIT_ABORTED};

template <typename Number>
double Sum(const google::protobuf::RepeatedField<Number>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

double GetRunningSeconds(const proto::ProfileInterval& interval) {
  return GetAtIndex(proto::STAGE_RUNNING, interval.stage_s()) +
         GetAtIndex(proto::STAGE_ADMISSION, interval.stage_s());
}

std::optional<double> ScaleEstimate(const proto::TimeEstimate& estimate, uint64_t bytes) {
  if (estimate.bytes() == 0 || estimate.seconds() <= 0) return std::nullopt;
  return estimate.seconds() * static_cast<double>(bytes) / static_cast<double>(estimate.bytes());
}

// Returns the nodes, or else the racks, that caused most of `wait`.
std::vector<std::string> FindSubjects(const proto::JobProfile& profile, proto::AttemptWait wait) {
  double total_s = 0;
  double used_rack_count = 0;
  for (const proto::RackProfile& rack : profile.racks()) {
    total_s += GetAtIndex(wait, rack.wait_s());
    used_rack_count += rack.last_commit_s() > 0 || !rack.wait_s().empty() ? 1 : 0;
  }
  const double min_s = total_s * std::clamp(kMinSubjectExcess / std::max(used_rack_count, 1.0),
                                            kMinSubjectFraction, 0.5);
  const auto list_names = [&](const auto& owners) {
    std::vector<std::pair<double, std::string>> entries;
    for (const auto& owner : owners) {
      const double wait_s = GetAtIndex(wait, owner.wait_s());
      if (wait_s > 0 && wait_s >= min_s) entries.emplace_back(wait_s, owner.name());
    }
    std::ranges::sort(entries, std::greater());
    std::vector<std::string> names;
    names.reserve(entries.size());
    for (auto& [wait_s, name] : entries) names.push_back(std::move(name));
    return names;
  };
  const std::vector<std::string> nodes = list_names(profile.nodes());
  return nodes.empty() ? list_names(profile.racks()) : nodes;
}

// Returns the part of a link's `busy_s` that falls into `interval`, in proportion to its bytes.
double GetUsedSeconds(const proto::ProfileInterval& interval, double total_bytes, double busy_s) {
  return total_bytes > 0 ? busy_s * interval.archived_bytes() / total_bytes : 0;
}

// Returns the part of a link's `busy_s` in which the job was paused and its last stripes finished.
double GetBusySecondsWhilePaused(const proto::JobProfile& profile, double total_bytes,
                                 double busy_s) {
  double paused_s = 0;
  for (const proto::ProfileInterval& interval : profile.intervals()) {
    paused_s +=
        std::clamp(GetUsedSeconds(interval, total_bytes, busy_s) - GetRunningSeconds(interval), 0.0,
                   GetAtIndex(proto::STAGE_PAUSED, interval.stage_s()));
  }
  return paused_s;
}

// Divides the `idle_s` for which the busiest link was not used. An interval has lost the time by
// which its bytes fall short of that link's rate. The loss goes first to the waits that held
// grants, each up to its part of the attempts' time, and then to everything else.
proto::ProfileInterval DivideIdleTime(const proto::JobProfile& profile, double total_bytes,
                                      double busy_s, double idle_s) {
  const auto get_lost_s = [&](const proto::ProfileInterval& interval) {
    return std::max(0.0,
                    GetRunningSeconds(interval) - GetUsedSeconds(interval, total_bytes, busy_s));
  };
  double total_lost_s = 0;
  for (const auto& interval : profile.intervals()) total_lost_s += get_lost_s(interval);
  proto::ProfileInterval parts;
  for (const proto::ProfileInterval& interval : profile.intervals()) {
    const double lost_s = get_lost_s(interval);
    if (lost_s <= 0) continue;
    const double running_s = GetRunningSeconds(interval);
    const double attempt_s = Sum(interval.wait_s());
    double rest_s = idle_s * lost_s / total_lost_s;
    double blocking_s = 0;
    for (const auto wait : kBlockingWaits) blocking_s += GetAtIndex(wait, interval.wait_s());
    if (blocking_s > 0) {
      const double delay_s = std::min(rest_s, running_s * blocking_s / attempt_s);
      for (const auto wait : kBlockingWaits) {
        AddAtIndex(wait, delay_s * GetAtIndex(wait, interval.wait_s()) / blocking_s,
                   *parts.mutable_wait_s());
      }
      rest_s -= delay_s;
    }
    const double admission_s =
        rest_s * GetAtIndex(proto::STAGE_ADMISSION, interval.stage_s()) / running_s;
    AddAtIndex(proto::STAGE_ADMISSION, admission_s, *parts.mutable_stage_s());
    rest_s -= admission_s;
    const double rest_per_wait_s = attempt_s > blocking_s ? rest_s / (attempt_s - blocking_s) : 0;
    for (const auto wait : {proto::WAIT_VERIFY, proto::WAIT_COMMIT}) {
      const double part_s = std::min(rest_s, rest_per_wait_s * GetAtIndex(wait, interval.wait_s()));
      AddAtIndex(wait, part_s, *parts.mutable_wait_s());
      rest_s -= part_s;
    }
    AddAtIndex(proto::STAGE_RUNNING, rest_s, *parts.mutable_stage_s());
  }
  return parts;
}

// A cause, and what to do about it.
using AdvisedCause = std::pair<TimeCause, std::string>;

void AddLinkCauses(const std::vector<const proto::LinkProfile*>& links, double busy_s,
                   std::vector<AdvisedCause>& causes) {
  const proto::LinkProfile& busiest = *links.front();
  std::vector<std::string> names;
  for (const proto::LinkProfile* link : links) {
    if (link->busy_s() >= kBottleneckFraction * busiest.busy_s()) names.push_back(link->name());
  }
  std::string detail = absl::StrFormat("busy at a share of %g%%", 100 * busiest.share());
  if (names.size() > kMaxSubjectCount) {
    absl::StrAppend(&detail, ", as were ", names.size() - kMaxSubjectCount, " more");
    names.resize(kMaxSubjectCount);
  }
  const double customer_s = busy_s * busiest.customer_s() / busiest.busy_s();
  const bool is_disk = GetLinkKind(busiest.link_id()) == LinkKind::kDisk;
  causes.push_back(
      {{is_disk ? "disk-share" : "link-share", busy_s - customer_s, names, detail}, ""});
  causes.push_back({{"customers", customer_s, {busiest.name()}, "below its cap for customer load"},
                    "Move the window to a time with less traffic, or add capacity."});
}

std::vector<AdvisedCause> DivideTime(const proto::JobProfile& profile) {
  const proto::ProfileInterval total = SumIntervals(profile, profile.recorded_s());
  const std::vector<const proto::LinkProfile*> links = ListBusiestLinks(profile);
  const double running_s = GetRunningSeconds(total);
  const double link_s = links.empty() ? 0 : links.front()->busy_s();
  const double busy_s = std::min(
      running_s, link_s - GetBusySecondsWhilePaused(profile, total.archived_bytes(), link_s));
  proto::ProfileInterval idle =
      DivideIdleTime(profile, total.archived_bytes(), link_s, running_s - busy_s);
  const double wasted_s =
      busy_s * profile.aborted_uplink_bytes() /
      std::max(profile.aborted_uplink_bytes() + profile.committed_uplink_bytes(), 1.0);
  AddAtIndex(proto::WAIT_ABORTED, wasted_s, *idle.mutable_wait_s());

  std::vector<AdvisedCause> causes;
  if (!links.empty()) AddLinkCauses(links, busy_s - wasted_s, causes);
  for (int index = 0; index < proto::JobStage_ARRAYSIZE; ++index) {
    const auto stage = static_cast<proto::JobStage>(index);
    const bool is_running = stage == proto::STAGE_RUNNING || stage == proto::STAGE_ADMISSION;
    causes.push_back({{.cause = stage == proto::STAGE_RUNNING ? "scheduling" : GetStageName(stage),
                       .seconds = GetAtIndex(stage, (is_running ? idle : total).stage_s()),
                       .detail = kStageTexts[stage].description},
                      kStageTexts[stage].advice});
  }
  for (int index = 0; index < proto::AttemptWait_ARRAYSIZE; ++index) {
    const auto wait = static_cast<proto::AttemptWait>(index);
    causes.push_back({{GetWaitName(wait), GetAtIndex(wait, idle.wait_s()),
                       FindSubjects(profile, wait), DescribeWait(wait)},
                      kWaitTexts[wait].advice});
  }
  std::erase_if(causes, [](const AdvisedCause& entry) { return entry.first.seconds <= 0; });
  std::ranges::sort(causes, std::greater(), [](const auto& entry) { return entry.first.seconds; });
  return causes;
}

void DivideTimeAboveBound(JobReport& report) {
  const auto cause = std::ranges::find(report.limited_by, "link-share", &TimeCause::cause);
  if (!report.has_ended || !report.bound_s || cause == report.limited_by.end()) return;
  const proto::LinkProfile& link = *ListBusiestLinks(*report.profile).front();
  const double payload_s = cause->seconds * link.payload_s() / (link.busy_s() - link.customer_s());
  const double excess_s = std::max(0.0, cause->seconds - *report.bound_s);
  report.extra_payload_s = std::clamp(payload_s - *report.bound_s, 0.0, excess_s);
  report.overhead_s = excess_s - report.extra_payload_s;
}

// Racks that end together are ordered by their work.
std::vector<const proto::RackProfile*> SortRacks(const proto::JobProfile& profile,
                                                 float (proto::RackProfile::*get_time)() const) {
  std::vector<const proto::RackProfile*> racks;
  for (const proto::RackProfile& rack : profile.racks()) {
    if ((rack.*get_time)() > 0) racks.push_back(&rack);
  }
  std::ranges::sort(racks, {}, [&](const proto::RackProfile* rack) {
    return std::pair((rack->*get_time)(),
                     std::max(rack->uplink_out().busy_s(), rack->uplink_in().busy_s()));
  });
  return racks;
}

void AddPhases(const proto::JobProfile& profile, JobReport& report) {
  using proto::RackProfile;
  for (const auto& [name, get_time] : {std::pair("first_transfer", &RackProfile::first_transfer_s),
                                       std::pair("last_transfer", &RackProfile::last_transfer_s),
                                       std::pair("last_commit", &RackProfile::last_commit_s),
                                       std::pair("last_delete", &RackProfile::last_delete_s)}) {
    const std::vector<const RackProfile*> racks = SortRacks(profile, get_time);
    if (racks.empty()) continue;
    const auto get_percentile = [&, get = get_time](size_t percent) {
      return (racks[((percent * racks.size()) + 99) / 100 - 1]->*get)();
    };
    report.phases.push_back(
        {name, get_percentile(50), get_percentile(90), get_percentile(100), racks.back()->name()});
  }
  const std::vector<const RackProfile*> racks = SortRacks(profile, &RackProfile::last_transfer_s);
  report.last_racks.assign(racks.rbegin(), racks.rend());
  report.last_racks.resize(std::min(racks.size(), kLastRackCount));
}

std::vector<proto::RequiredShare> ListRequiredShares(const proto::JobStatus& job, double window_s) {
  const proto::JobProfile& profile = job.record().profile();
  const std::vector<const proto::LinkProfile*> links = ListBusiestLinks(profile);
  if (links.empty()) return {};
  const proto::ProfileInterval total = SumIntervals(profile, profile.recorded_s());
  const double link_use =
      std::clamp(links.front()->busy_s() / GetRunningSeconds(total), kMinAssumedLinkUse, 1.0);
  const double overhead_s = GetAtIndex(proto::STAGE_PLANNING, total.stage_s()) +
                            GetAtIndex(proto::STAGE_RECLAIM, total.stage_s());
  const double available_s = link_use * std::max(window_s - overhead_s, window_s / 2);
  const auto bytes_left = static_cast<double>(GetBytesLeft(job));
  std::vector<proto::RequiredShare> shares;
  for (const proto::LinkProfile* link : links) {
    const double s_per_byte = profile.backlog_bytes() > 0
                                  ? link->backlog_s() / static_cast<double>(profile.backlog_bytes())
                                  : link->busy_s() / std::max(total.archived_bytes(), 1.0);
    const double needed_s = link->share_weighted_s() / link->share() + (s_per_byte * bytes_left);
    const std::optional<double> required =
        ComputeRequiredShare(link->share(), needed_s / available_s);
    if (!required) continue;
    proto::RequiredShare& share = shares.emplace_back();
    share.set_link(link->name());
    share.set_current_share(link->share());
    share.set_required_share(*required);
  }
  std::ranges::sort(shares, std::greater(), [](const proto::RequiredShare& share) {
    return share.required_share() / share.current_share();
  });
  return shares;
}

bool MissesWindow(const proto::JobStatus& job, double window_s) {
  if (!HasEnded(job.record().state()))
    return job.elapsed_s() + std::max(job.eta_s(), 0.0) > window_s;
  return job.elapsed_s() >= window_s || GetJobResult(job) == "missed";
}

}  // namespace

JobReport MakeJobReport(const proto::JobStatus& job, double window_s) {
  const proto::JobRecord& record = job.record();
  const proto::JobProfile& profile = record.profile();
  const bool has_ended = HasEnded(record.state());
  const uint64_t bytes = job.archived_bytes() + (has_ended ? 0 : GetBytesLeft(job));
  JobReport report{.job_id = EncodeHex(record.job_id()),
                   .result = GetJobResult(job),
                   .has_ended = has_ended,
                   .elapsed_s = job.elapsed_s(),
                   .archived_bytes = job.archived_bytes(),
                   .bound_s = ScaleEstimate(profile.bound(), bytes),
                   .disk_bound_s = ScaleEstimate(profile.disk_bound(), bytes),
                   .forecast_s = ScaleEstimate(profile.forecast(), bytes),
                   .profile = &profile};
  AddPhases(profile, report);
  if (window_s <= 0 && record.deadline_ms() != 0) {
    window_s = ToSeconds(std::chrono::milliseconds(record.deadline_ms() - record.started_ms()));
  }
  const bool needs_advice = window_s > 0 && MissesWindow(job, window_s);
  if (needs_advice) report.required_shares = ListRequiredShares(job, window_s);
  for (auto& [cause, advice] : DivideTime(profile)) {
    if (needs_advice && !advice.empty() && cause.seconds >= kMinAdviceFraction * job.elapsed_s()) {
      const std::string subjects =
          cause.subjects.empty() ? "" : " (" + absl::StrJoin(cause.subjects, ", ") + ")";
      report.advice.push_back(absl::StrFormat("%.0f%% of the time was lost %s%s. %s",
                                              100 * cause.seconds / job.elapsed_s(), cause.detail,
                                              subjects, advice));
    }
    report.limited_by.push_back(std::move(cause));
  }
  DivideTimeAboveBound(report);
  return report;
}

std::vector<const proto::LinkProfile*> ListBusiestLinks(const proto::JobProfile& profile) {
  std::vector<const proto::LinkProfile*> links;
  for (const proto::RackProfile& rack : profile.racks()) {
    links.push_back(&rack.uplink_out());
    links.push_back(&rack.uplink_in());
  }
  for (const proto::LinkProfile& link : profile.node_links()) links.push_back(&link);
  std::erase_if(links, [](const proto::LinkProfile* link) { return link->busy_s() <= 0; });
  std::ranges::sort(links, std::greater(), &proto::LinkProfile::busy_s);
  return links;
}

std::optional<double> ComputeRequiredShare(double share, double speedup) {
  if (kShareMargin * speedup <= 1) return std::nullopt;
  return std::ceil(share * kShareMargin * speedup / kShareStep) * kShareStep;
}

std::string GetWaitName(proto::AttemptWait wait) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::AttemptWait_Name(wait), "WAIT_"));
}

std::string GetStageName(proto::JobStage stage) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::JobStage_Name(stage), "STAGE_"));
}

std::string DescribeWait(proto::AttemptWait wait) {
  return proto::AttemptWait_IsValid(wait) ? kWaitTexts[wait].description : "";
}

}  // namespace stripeline
