#include "archiver/backlog_archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "planning/plan_validator.h"
#include "topology/free_space.h"

namespace stripeline {
namespace {

constexpr Duration kPollInterval = 500ms;
// A larger batch forms better stripes, so a backlog that still grows waits until it has a block for
// each three racks, or takes this fraction of the free space, or for kMaxWaitTime.
constexpr uint64_t kFreeSpaceDivisor = 16;
constexpr Duration kMaxWaitTime = 10min;
constexpr Duration kIdleTime = 2s;
// A backlog is final after it has not changed for this long. Uploads may be waiting for it if it
// takes the fraction of the free space above.
constexpr Duration kFinalIdleTime = 30s;
constexpr Duration kScarceFinalIdleTime = 5s;
constexpr size_t kMaxSegmentBlockCount = 2'000'000;
// After a failed round, or a final one that has archived nothing, the next waits for twice as long
// as the last one.
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 30s;

}  // namespace

Task<void> BacklogArchiver::RunForever() {
  for (Duration retry_delay = kMinRetryDelay;;) {
    const Round round = co_await WaitUntilDue();
    Semaphore::Permit lock = co_await link_lock_.Acquire();
    if (is_suspending_) continue;
    stop_source_ = {};
    const absl::StatusOr<bool> has_archived = co_await ArchiveBacklog(round);
    co_await services_.attempts.ClearPool();
    lock.Release();
    if (has_archived.value_or(false) || stop_source_.stop_requested()) {
      retry_delay = kMinRetryDelay;
      continue;
    }
    if (has_archived.ok() && round != Round::kFinal) {
      unsuccessful_round_ = round;
      co_await Sleep(kPollInterval);
      continue;
    }
    if (!has_archived.ok()) {
      spdlog::warn("Archiving STANDARD_IA uploads failed: {}", has_archived.status().ToString());
    }
    co_await Sleep(retry_delay);
    retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
  }
}

Task<Semaphore::Permit> BacklogArchiver::Suspend() {
  is_suspending_ = true;
  stop_source_.request_stop();
  if (run_) run_->Stop();
  Semaphore::Permit lock = co_await link_lock_.Acquire();
  is_suspending_ = false;
  co_return lock;
}

Task<BacklogArchiver::Round> BacklogArchiver::WaitUntilDue() {
  for (TimePoint start_time = Clock::now();; co_await Sleep(kPollInterval)) {
    const proto::SpaceCounters space = co_await FetchSpace();
    const TimePoint now = Clock::now();
    if (std::exchange(backlog_bytes_, space.backlog_bytes()) != space.backlog_bytes()) {
      change_time_ = now;
      unsuccessful_round_ = Round::kNone;
    }
    if (space.backlog_block_count() == 0) {
      start_time = now;
    } else if (const Round round = ChooseRound(space, now - start_time);
               round > unsuccessful_round_) {
      co_return round;
    }
  }
}

// The view's counters are rounded. The result leaves out the groups that cannot form a stripe.
Task<proto::SpaceCounters> BacklogArchiver::FetchSpace() {
  proto::SpaceCounters space;
  if (watcher_.view().space().backlog_block_count() == 0) co_return space;
  GroupMonitor& monitor = services_.group_monitor;
  for (GroupId group = 0; group < monitor.group_count(); ++group) {
    const auto status = co_await monitor.Call(group, proto::GetGroupStatusRequest());
    if (!status.ok() || std::cmp_less(status->space().backlog_block_count(), kStripeBlockCount))
      continue;
    space.set_backlog_block_count(space.backlog_block_count() +
                                  status->space().backlog_block_count());
    space.set_backlog_bytes(space.backlog_bytes() + status->space().backlog_bytes());
  }
  co_return space;
}

BacklogArchiver::Round BacklogArchiver::ChooseRound(const proto::SpaceCounters& space,
                                                    Duration wait_time) const {
  const Topology& topology = watcher_.topology();
  const Duration idle_time = Clock::now() - change_time_;
  const bool is_space_scarce =
      std::cmp_greater(space.backlog_bytes(), SumFreeBytes(topology) / kFreeSpaceDivisor);
  if (idle_time >= (is_space_scarce ? kScarceFinalIdleTime : kFinalIdleTime)) return Round::kFinal;
  if (is_space_scarce || idle_time >= kIdleTime || wait_time >= kMaxWaitTime) {
    return Round::kByLength;
  }
  const auto rack_count = static_cast<int64_t>(topology.rack_count());
  const int64_t triple_count = rack_count * (rack_count - 1) * (rack_count - 2) / 6;
  return space.backlog_block_count() >= triple_count * services_.group_monitor.group_count()
             ? Round::kByLocality
             : Round::kNone;
}

Task<absl::StatusOr<bool>> BacklogArchiver::ArchiveBacklog(Round round) {
  if (!services_.directory.is_settled()) co_return false;
  CO_RETURN_IF_ERROR(
      CheckClusterFitsStripe(services_.directory.topology(), services_.config.max_pieces_per_rack));
  CO_ASSIGN_OR_RETURN(const auto selection, NormalizeSelection({}, services_.config));
  SelectionLoader loader(services_.group_monitor, {.selection = selection,
                                                   .started_ms = GetUnixMilliseconds(),
                                                   .stop_token = stop_source_.get_token(),
                                                   .is_backlog_only = true});
  CO_ASSIGN_OR_RETURN(Segment segment, co_await loader.LoadSegment(kMaxSegmentBlockCount));
  if (segment.blocks.size() < kStripeBlockCount) co_return false;
  segment.padding = {
      .regroups_by_length = round != Round::kByLocality,
      .max_parity_ratio = round == Round::kFinal ? kUselessParityRatio : kPaddedParityRatio};
  spdlog::info("Archiving STANDARD_IA uploads: block_count={} bytes={}", segment.selected_blocks,
               segment.selected_bytes);
  CO_ASSIGN_OR_RETURN(std::unique_ptr<BatchRun> run,
                      co_await BatchRun::Create(services_, JobId(), selection, std::move(segment),
                                                /*window=*/std::nullopt));
  if (stop_source_.stop_requested()) co_return false;
  run_ = std::move(run);
  JobRecorder recorder({}, Clock::now(), Clock::now(), proto::STAGE_PLANNING);
  co_await run_->Run(recorder);
  co_return std::exchange(run_, nullptr)->engine().GetProgress().archived_bytes > 0;
}

}  // namespace stripeline
