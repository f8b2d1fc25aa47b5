#include "maintenance/compactor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "client/meta_listings.h"
#include "maintenance/group_lookup.h"
#include "maintenance/verification.h"
#include "planning/plan_flows.h"

namespace stripeline {
namespace {

// The blocks of a window of stripes are regrouped together. A larger one gives closer lengths, but
// its old stripes are freed only at its end, so it is only this fraction of all stripes.
constexpr int64_t kStripesPerWindowStripe = 32;
// A stripe that is regrouped alone stays padded to its longest block.
constexpr int64_t kMinWindowStripeCount = 4;
constexpr int64_t kMaxWindowStripeCount = 500;
// Windows overlap, so that links do not idle while one waits for its slowest attempt. Together they
// hold at most one in kStripesPerRunningStripe of all stripes, which bounds the peak footprint.
constexpr int64_t kMaxWindowCount = 4;
constexpr int64_t kStripesPerRunningStripe = 8;
// The next pass waits this many times as long as the listings of the last one took.
constexpr int kScanIdleFactor = 4;
// Fewer than ten blocks are left without a new stripe, and they are in at most this many old ones.
constexpr size_t kMaxLeftoverStripeCount = kDataPieceCount - 1;
constexpr size_t kNodesPerAttempt = 6;
constexpr Duration kGrantTimeout = 10min;
constexpr size_t kReportBytes = 80;
// The source is read, and the new copy written and read back, in the disk share of archival.
constexpr int kShorteningTimeoutFactor = 4;

}  // namespace

Task<void> Compactor::RunForever() {
  while (true) {
    const TimePoint start_time = Clock::now();
    Duration scan_time = wait_time_ = {};
    if (services_.runner.directory().is_settled()) {
      if (const absl::Status status = co_await RunPass(); status.ok()) {
        scan_time = Clock::now() - start_time - wait_time_;
        metrics_.compaction_passes.Increment();
      } else {
        spdlog::warn("compaction: {}", status.ToString());
      }
    }
    co_await Sleep(std::max(services_.options.compaction_interval, kScanIdleFactor * scan_time));
  }
}

Task<absl::Status> Compactor::RunPass() {
  if (const proto::ClusterRecord& cluster = services_.cluster.view().cluster();
      cluster.deletes_frozen()) {
    co_return absl::OkStatus();
  }
  attempt_slots_ = Semaphore(GetConcurrency());
  due_stripe_ids_.clear();
  window_status_ = absl::OkStatus();
  new_stripe_count_ = 0;
  CO_RETURN_IF_ERROR(co_await meta_.VisitPages(proto::ListSparseBlocksRequest(),
                                               std::bind_front(&Compactor::CompactBlocks, this)));
  const auto is_idle = [this] { return running_windows_.empty(); };
  absl::Status status = co_await meta_.VisitPages(proto::ListSparseStripesRequest(),
                                                  std::bind_front(&Compactor::AddDueStripes, this));
  co_await WaitForWindows(is_idle);
  if (status.ok()) status = co_await StartWindow(due_stripe_ids_.size());
  co_await WaitForWindows(is_idle);
  status.Update(window_status_);
  CO_RETURN_IF_ERROR(status);
  // Leftovers get one more pass to find other blocks.
  co_return new_stripe_count_ == 0 ? co_await ReplicateDueStripes() : absl::OkStatus();
}

size_t Compactor::GetConcurrency() const {
  return 1 + (topology().node_count() / kNodesPerAttempt);
}

int64_t Compactor::GetWindowSize() const {
  return std::clamp(stripe_count() / kStripesPerWindowStripe, kMinWindowStripeCount,
                    kMaxWindowStripeCount);
}

Task<absl::Status> Compactor::CompactBlocks(const proto::ListBlocksResponse& page) {
  Groups groups;
  for (const proto::BlockRecord& block : page.blocks()) {
    if (policy().IsDue(block, GetUnixMilliseconds()) && CanShorten(block, topology())) {
      groups.push_back({block.block_id()});
    }
  }
  const TimePoint start_time = Clock::now();
  co_await CompactGroups(std::move(groups));
  wait_time_ += Clock::now() - start_time;
  co_return absl::OkStatus();
}

Task<absl::Status> Compactor::AddDueStripes(const proto::ListStripesResponse& page) {
  const int64_t window_size = GetWindowSize();
  std::vector<const proto::StripeRecord*> stripes;
  for (const proto::StripeDetail& detail : page.stripes()) {
    if (detail.stripe().compacting()) {
      repairer_.EnqueueCompaction(detail.stripe().stripe_id());
    } else if (policy().IsDue(detail.stripe(), GetUnixMilliseconds())) {
      stripes.push_back(&detail.stripe());
    }
  }
  // Gives each window blocks of similar length.
  std::ranges::sort(stripes, {}, &proto::StripeRecord::parity_length);
  for (const proto::StripeRecord* stripe : stripes) {
    due_stripe_ids_.insert(due_stripe_ids_.begin(), stripe->stripe_id());
    if (++window_stripe_count_ < window_size) continue;
    window_stripe_count_ = 0;
    CO_RETURN_IF_ERROR(co_await StartWindow(kMaxLeftoverStripeCount));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Compactor::StartWindow(size_t max_leftover_count) {
  if (due_stripe_ids_.empty()) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(Window window,
                      co_await LookupStripeGroups(meta_, std::exchange(due_stripe_ids_, {})));
  co_await WaitForWindows([&] { return CanStartWindow(window); });
  const auto entry = running_windows_.insert(running_windows_.end(), std::move(window));
  spdlog::info("compaction window started: stripe_count={} running_window_count={}", entry->size(),
               running_windows_.size());
  Spawn(services_.executor, [this, entry, max_leftover_count]() -> Task<void> {
    window_status_.Update(co_await CompactWindow(*entry, max_leftover_count));
    running_windows_.erase(entry);
    has_progressed_.NotifyAll();
  });
  co_return window_status_;
}

bool Compactor::CanStartWindow(const Window& window) {
  if (running_windows_.empty()) return true;
  const int64_t max_window_count =
      std::min(kMaxWindowCount, stripe_count() / kStripesPerRunningStripe / GetWindowSize());
  std::vector<std::span<const ProtectionGroup>> windows = {window};
  windows.insert(windows.end(), running_windows_.begin(), running_windows_.end());
  return std::ssize(windows) <= max_window_count && attempt_slots_.TryAcquire().has_value() &&
         CanRegroupConcurrently(windows, topology());
}

Task<absl::Status> Compactor::CompactWindow(Window& window, size_t max_leftover_count) {
  while (const size_t committed_count = co_await CompactGroups(
             RegroupBlocks(window, topology(), services_.options.max_pieces_per_rack))) {
    new_stripe_count_ += committed_count;
    std::vector<std::string> stripe_ids;
    for (const ProtectionGroup& stripe : window) stripe_ids.push_back(stripe.id());
    CO_ASSIGN_OR_RETURN(window, co_await LookupStripeGroups(meta_, std::move(stripe_ids)));
  }
  for (const ProtectionGroup& stripe : window | std::views::take(max_leftover_count)) {
    due_stripe_ids_.push_back(stripe.id());
  }
  co_return absl::OkStatus();
}

Task<void> Compactor::WaitForWindows(std::function<bool()> is_ready) {
  const TimePoint start_time = Clock::now();
  while (!is_ready()) co_await has_progressed_.Wait();
  wait_time_ += Clock::now() - start_time;
}

Task<absl::Status> Compactor::ReplicateDueStripes() {
  CO_ASSIGN_OR_RETURN(const auto groups, co_await LookupStripeGroups(meta_, due_stripe_ids_));
  size_t stripe_count = 0;
  for (const ProtectionGroup& group : groups) {
    if (!group.stripe || !policy().ShouldReplicate(*group.stripe, GetUnixMilliseconds())) continue;
    CO_RETURN_IF_ERROR(
        (co_await meta_.Call(MakeCompactingRequest(epoch(), group.id(), true))).status());
    repairer_.EnqueueCompaction(group.id());
    if (++stripe_count == kMaxLeftoverStripeCount) break;
  }
  co_return absl::OkStatus();
}

Task<size_t> Compactor::CompactGroups(Groups groups) {
  size_t next_index = 0;
  size_t committed_count = 0;
  const auto run_worker = [&]() -> Task<void> {
    while (next_index < groups.size()) {
      const std::vector<std::string>& block_ids = groups[next_index++];
      // A job would skip a selected block whose ID has changed.
      if (block_ids.size() == 1 && services_.is_job_running()) continue;
      Semaphore::Permit slot = co_await attempt_slots_.Acquire();
      const absl::Status status = co_await CompactGroup(block_ids);
      slot.Release();
      has_progressed_.NotifyAll();
      committed_count += status.ok() ? 1 : 0;
      metrics_.steps.Add({{"step", "shorten"}, {"result", status.ok() ? "done" : "failed"}})
          .Increment();
      spdlog::info("compaction block_count={} first_block_id={}: {}", block_ids.size(),
                   EncodeHex(block_ids.front()), status.ToString());
    }
  };
  std::vector<Task<void>> workers(GetConcurrency());
  std::ranges::generate(workers, std::cref(run_worker));
  co_await WhenAll(std::move(workers));
  co_return committed_count;
}

Task<absl::Status> Compactor::CompactGroup(const std::vector<std::string>& block_ids) {
  proto::LookupLiveRangesRequest request;
  request.mutable_block_ids()->Add(block_ids.begin(), block_ids.end());
  CO_ASSIGN_OR_RETURN(const auto blocks, co_await FetchLiveRanges(meta_, std::move(request)));
  const auto generate_id = [this] { return RawId::Generate().WithOwnerGroup(meta_group_); };
  CO_ASSIGN_OR_RETURN(
      CompactionAttempt attempt,
      CompactionAttempt::Create(blocks, repairer_.GetPlanningContext(), generate_id));
  const absl::Status status = co_await RunAttempt(attempt);
  if (!status.ok()) co_await repairer_.AbortAttempt(attempt.id());
  co_return status;
}

Task<absl::Status> Compactor::RunAttempt(CompactionAttempt& attempt) {
  CO_RETURN_IF_ERROR((co_await meta_.Call(attempt.MakeOpenRequest(epoch()))).status());
  std::vector<Task<absl::Status>> shortenings;
  for (const auto& shortening : attempt.shortenings()) {
    shortenings.push_back(ShortenCopy(attempt, shortening));
  }
  for (const absl::Status& status : co_await WhenAll(std::move(shortenings))) {
    CO_RETURN_IF_ERROR(status);
  }
  PlanResult result;
  if (attempt.stripe() != nullptr) {
    CO_ASSIGN_OR_RETURN(result, co_await EncodeStripe(*attempt.stripe()));
  }
  CO_ASSIGN_OR_RETURN(const auto commit,
                      co_await meta_.Call(attempt.MakeCommit(epoch(), std::move(result))));
  services_.add_tombstones(commit.tombstones());
  if (commit.state() != proto::OPERATION_COMMITTED) co_return absl::AbortedError(commit.cause());
  metrics_.compacted_bytes.Increment(static_cast<double>(attempt.rewritten_bytes()));
  co_return absl::OkStatus();
}

Task<absl::StatusOr<PlanResult>> Compactor::EncodeStripe(const StripeAttempt& stripe) {
  const std::optional<TransferId> grant =
      co_await services_.runner.AcquireGrant(stripe.plan(), PlanPriority(), kGrantTimeout);
  if (!grant) co_return absl::DeadlineExceededError("the links of the plan had no capacity");
  for (const Flow& flow : ListFlows(stripe.plan())) {
    if (topology().rack_of(flow.source) == topology().rack_of(flow.destination)) continue;
    metrics_.compaction_cross_rack_bytes.Increment(static_cast<double>(flow.bytes));
  }
  const auto execution = services_.runner.CreateExecution(stripe.plan(), stripe.bindings(), *grant);
  PlanResult result = co_await execution->Run();
  services_.runner.ReleaseGrant(*grant);
  if (result.failure) co_return result.failure->status;
  co_return result;
}

Task<absl::Status> Compactor::ShortenCopy(CompactionAttempt& attempt,
                                          const CompactionAttempt::Shortening& shortening) {
  const proto::SourceCopy& source = shortening.request.source();
  proto::VerifyCopiesRequest scan;
  *scan.add_copies() = source;
  const ControlOptions options{.expected_response_bytes = kReportBytes,
                               .timeout = kShorteningTimeoutFactor * GetVerifyTimeout(scan)};
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await services_.runner.channel().Call<proto::ShortenCopyResponse>(
                          shortening.node, shortening.request, options));
  if (response.failure().has_bad_copy_id()) {
    CO_RETURN_IF_ERROR(co_await ReportBadCopy(meta_, shortening.node, source.copy_id(),
                                              response.failure().message()));
  }
  if (response.has_failure()) co_return absl::UnavailableError(response.failure().message());
  attempt.AddShortenedCopy(shortening, response);
  co_return absl::OkStatus();
}

}  // namespace stripeline
