#include "monitoring/redundancy_monitor.h"

#include "monitoring/redundancy_format.h"

namespace stripeline {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kMaxCurrentAge = 10s;
// A request waits longer for a complete count if it would otherwise have nothing to report.
constexpr Duration kPartialCountTimeout = 2s;
constexpr Duration kEmptyCountTimeout = 4s;

void SetCounts(const DamageCounts::Category& category, proto::RedundancyReport::Counts& counts) {
  counts.set_blocks(category.block_count);
  counts.set_stripes(category.stripe_count);
  counts.set_missing_bytes(category.missing_bytes);
}

}  // namespace

void RedundancyMonitor::BacklogMeter::AddSample(TimePoint time, uint64_t remaining_bytes,
                                                uint64_t finished_bytes) {
  if (remaining_bytes == 0) {
    meter_ = {};
    initial_bytes_ = finished_bytes;
  }
  meter_.AddSample(time, finished_bytes - initial_bytes_);
}

proto::RedundancyReport::Progress RedundancyMonitor::BacklogMeter::GetProgress(
    uint64_t remaining_bytes) const {
  proto::RedundancyReport::Progress progress;
  if (remaining_bytes == 0) return progress;
  progress.set_remaining_bytes(remaining_bytes);
  progress.set_bytes_per_second(meter_.GetRate());
  progress.set_eta_s(ToSeconds(meter_.EstimateRemainingTime(remaining_bytes, Duration::zero())));
  return progress;
}

Task<void> RedundancyMonitor::RunForever() {
  while (true) {
    const DamageCounts counts = damage_.SumCounts();
    const TimePoint now = Clock::now();
    repair_meter_.AddSample(now, counts.degraded.missing_bytes, counts.rebuilt_bytes);
    drain_meter_.AddSample(now, counts.draining_bytes, counts.drained_bytes);
    rebalance_meter_.AddSample(now, rebalancing_.remaining_bytes, rebalancing_.moved_bytes);
    co_await Sleep(kSampleInterval);
  }
}

Task<proto::RedundancyReport> RedundancyMonitor::FetchReport() {
  const TimePoint call_time = Clock::now();
  damage_.RequestCheck();
  while (true) {
    proto::RedundancyReport report = MakeReport(call_time);
    const TimePoint deadline =
        call_time + (HasMissingCopies(report) ? kPartialCountTimeout : kEmptyCountTimeout);
    if (report.incomplete_cause().empty() || Clock::now() >= deadline) co_return report;
    co_await damage_.has_progressed().WaitUntil(deadline);
  }
}

proto::RedundancyReport RedundancyMonitor::GetReport() const {
  return MakeReport(Clock::now() - kMaxCurrentAge);
}

proto::RedundancyReport RedundancyMonitor::MakeReport(TimePoint min_check_time) const {
  const DamageCounts counts = damage_.SumCounts();
  proto::RedundancyReport report;
  SetCounts(counts.degraded, *report.mutable_degraded());
  SetCounts(counts.without_margin, *report.mutable_without_margin());
  SetCounts(counts.unreadable, *report.mutable_unreadable());
  report.set_incomplete_cause(damage_.FindIncompleteCause(min_check_time));
  // A client of version 0.2.1 ignores the cause.
  report.set_is_counted(report.incomplete_cause().empty() || HasMissingCopies(report));
  report.set_age_s(ToSeconds(Clock::now() - damage_.GetCheckTime().value_or(Clock::now())));

  const size_t rack_limit = GetReplicasPerRack(cluster_.topology(), placement_);
  const proto::SpaceCounters& space = cluster_.view().space();
  report.set_misplaced_blocks((rack_limit < 2 ? space.two_in_rack_block_count() : 0) +
                              (rack_limit < 3 ? space.three_in_rack_block_count() : 0));

  const auto repair = repair_meter_.GetProgress(counts.degraded.missing_bytes);
  report.set_repair_bytes_per_second(repair.bytes_per_second());
  report.set_repair_eta_s(repair.eta_s());
  *report.mutable_drain() = drain_meter_.GetProgress(counts.draining_bytes);
  *report.mutable_rebalance() = rebalance_meter_.GetProgress(rebalancing_.remaining_bytes);
  return report;
}

}  // namespace stripeline
