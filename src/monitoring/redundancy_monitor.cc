#include "monitoring/redundancy_monitor.h"

#include <absl/hash/hash.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

#include "base/saturating.h"
#include "base/units.h"
#include "maintenance/group_lookup.h"
#include "metadata/disk_state.h"
#include "placement/placement.h"

namespace stripeline {
namespace {

constexpr Duration kCountInterval = 1s;
// A count is followed by a pause of this many times its duration.
constexpr int kIdleFactor = 4;
constexpr Duration kRefreshTimeout = 2s;
// The text of an older count states its age.
constexpr double kMaxCurrentAgeS = 5;

uint64_t GetMissingBytes(const ProtectionGroup& group, const Topology& topology) {
  const uint64_t expected_count = group.stripe ? 1 : kReplicaCount;
  uint64_t bytes = 0;
  for (const proto::BlockRecord& block : group.blocks) {
    const uint64_t count = std::ranges::count_if(block.copies(), [&](const proto::BlockCopy& copy) {
      return copy.state() == proto::COPY_LIVE && IsReadable(copy, topology);
    });
    bytes += block.length() * SubtractSaturating(expected_count, count);
  }
  return bytes;
}

void AddGroup(const ProtectionGroup& group, const Topology& topology,
              proto::RedundancyReport& report) {
  const uint64_t missing_bytes = GetMissingBytes(group, topology);
  if (missing_bytes == 0) return;
  proto::RedundancyReport::Counts& counts = GetLossMargin(group, topology) < 0
                                                ? *report.mutable_unreadable()
                                                : *report.mutable_degraded();
  if (group.stripe) {
    counts.set_stripes(counts.stripes() + 1);
  } else {
    counts.set_blocks(counts.blocks() + 1);
  }
  counts.set_missing_bytes(counts.missing_bytes() + missing_bytes);
}

std::string DescribeAge(const proto::RedundancyReport& report) {
  if (report.age_s() < kMaxCurrentAgeS) return "";
  return ", counted " + FormatDuration(FromSeconds(report.age_s())) + " ago";
}

}  // namespace

Task<void> RedundancyMonitor::RunForever() {
  while (true) {
    is_requested_.Reset();
    Count count;
    const TimePoint request_time = Clock::now();
    const absl::Status view_status = co_await cluster_.Refresh();
    const TimePoint start_time = Clock::now();
    // After a failure, the age of the report shows that it is stale.
    if (view_status.ok() && (co_await CountGroups(count)).ok()) {
      Publish(std::move(count.report), request_time);
      co_await Sleep(kIdleFactor * (Clock::now() - start_time));
    }
    co_await is_requested_.WaitFor(kCountInterval);
  }
}

Task<void> RedundancyMonitor::Refresh() {
  const TimePoint call_time = Clock::now();
  is_requested_.Set();
  while (count_start_time_ < call_time) {
    if (!co_await report_changed_.WaitUntil(call_time + kRefreshTimeout)) break;
  }
}

proto::RedundancyReport RedundancyMonitor::GetReport() const {
  proto::RedundancyReport report = report_;
  if (report.is_counted()) report.set_age_s(ToSeconds(Clock::now() - count_start_time_));
  return report;
}

Task<absl::Status> RedundancyMonitor::CountGroups(Count& count) {
  const size_t rack_limit = GetReplicasPerRack(cluster_.topology(), placement_);
  const proto::SpaceCounters& space = cluster_.view().space();
  count.report.set_misplaced_blocks((rack_limit < 2 ? space.two_in_rack_block_count() : 0) +
                                    (rack_limit < 3 ? space.three_in_rack_block_count() : 0));
  proto::ListDamagedBlocksRequest damaged;
  damaged.set_limit(kGroupPageSize);
  CO_RETURN_IF_ERROR(co_await meta_.VisitPages(damaged, [&](const auto& page) {
    std::vector<std::string> block_ids;
    for (const proto::BlockRecord& block : page.blocks()) block_ids.push_back(block.block_id());
    return AddBlocks(std::move(block_ids), count);
  }));
  for (NodeId node = 0; node < cluster_.topology().node_count(); ++node) {
    const proto::NodeRecord& record = cluster_.node(node);
    DiskMask disks;
    // After a reconcile, the copies of a retired disk are in the index of damaged blocks.
    for (int index = 0; index < record.disks_size(); ++index) {
      disks[index] =
          MayHoldLiveCopies(record.disks(index)) && !cluster_.topology().CanRead(node, index);
    }
    if (!cluster_.topology().node_state(node).alive) disks.set();
    if (disks.none() || record.mode() == proto::NODE_DRAINED) continue;
    CO_RETURN_IF_ERROR(co_await VisitNodeGroups(
        meta_, node, disks, [&](const ProtectionGroup& group) { CountGroup(group, count); }));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> RedundancyMonitor::AddBlocks(std::vector<std::string> block_ids, Count& count) {
  CO_ASSIGN_OR_RETURN(const std::vector<ProtectionGroup> groups,
                      co_await LookupBlockGroups(meta_, std::move(block_ids)));
  for (const ProtectionGroup& group : groups) CountGroup(group, count);
  co_return absl::OkStatus();
}

void RedundancyMonitor::CountGroup(const ProtectionGroup& group, Count& count) const {
  if (!count.group_hashes.insert(absl::HashOf(group.id())).second) return;
  AddGroup(group, cluster_.topology(), count.report);
}

void RedundancyMonitor::Publish(proto::RedundancyReport report, TimePoint start_time) {
  const uint64_t backlog_bytes = report.degraded().missing_bytes();
  repaired_bytes_ += SubtractSaturating(report_.degraded().missing_bytes(), backlog_bytes);
  if (backlog_bytes == 0) {
    repaired_bytes_ = 0;
    meter_ = {};
  }
  meter_.AddSample(start_time, repaired_bytes_);
  report.set_repair_eta_s(ToSeconds(meter_.EstimateRemainingTime(backlog_bytes, Duration::zero())));
  report.set_is_counted(true);
  report_ = std::move(report);
  count_start_time_ = start_time;
  report_changed_.NotifyAll();
}

std::string DescribeRedundancy(const proto::RedundancyReport& report) {
  if (!report.is_counted()) return "unknown: no archiver leader has counted it";
  std::vector<std::string> parts;
  for (const auto& [counts, label] :
       {std::pair(&report.unreadable(), "UNREADABLE"), std::pair(&report.degraded(), "degraded")}) {
    if (counts->missing_bytes() == 0) continue;
    parts.push_back(
        absl::StrFormat("%d blocks and %d stripes %s", counts->blocks(), counts->stripes(), label));
  }
  if (report.misplaced_blocks() > 0) {
    parts.push_back(absl::StrFormat("%d blocks in too few racks", report.misplaced_blocks()));
  }
  return (parts.empty() ? "full" : absl::StrJoin(parts, "; ")) + DescribeAge(report);
}

std::string DescribeRepairBacklog(const proto::RedundancyReport& report) {
  if (!report.is_counted()) return "unknown";
  if (report.degraded().missing_bytes() == 0) return "no backlog";
  return FormatByteSize(report.degraded().missing_bytes()) + " to rebuild, " +
         (report.repair_eta_s() > 0 ? "about " + FormatDuration(FromSeconds(report.repair_eta_s()))
                                    : "no progress to estimate from yet");
}

}  // namespace stripeline
