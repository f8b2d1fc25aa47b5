#include "maintenance/compactor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/version.h"
#include "maintenance/group_lookup.h"
#include "packing/block_sizes.h"
#include "repair/slot_reuse.h"

namespace stripeline {
namespace {

// The blocks of a window of stripes are regrouped together. A larger one gives closer lengths and
// more merges, but
// its old stripes are freed only at its end, so it is only this fraction of all stripes.
constexpr int64_t kStripesPerWindowStripe = 16;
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

// Slots are matched and windows formed within a page. A pass starts again at the highest gain once
// it has committed as many attempts as a page has stripes.
constexpr int64_t kStripesPerPageStripe = 8;
constexpr int64_t kMinPageSize = 200;

std::vector<std::string> ListIds(std::span<const ProtectionGroup> stripes) {
  std::vector<std::string> stripe_ids;
  for (const ProtectionGroup& stripe : stripes) stripe_ids.push_back(stripe.id());
  return stripe_ids;
}

}  // namespace

Task<void> Compactor::RunForever() {
  while (true) {
    const TimePoint start_time = Clock::now();
    Duration scan_time = wait_time_ = {};
    if (services_.runner.directory().is_settled()) {
      if (const absl::Status status = co_await RunPass(); status.ok()) {
        scan_time = Clock::now() - start_time - wait_time_;
        if (is_pass_interrupted_) continue;
        metrics_.compaction_passes.Increment();
      } else {
        spdlog::warn("compaction: {}", status.ToString());
      }
    }
    co_await Sleep(std::max(services_.options.compaction_interval, kScanIdleFactor * scan_time));
  }
}

Task<absl::Status> Compactor::RunPass() {
  is_pass_interrupted_ = false;
  if (services_.cluster.view().cluster().deletes_frozen()) co_return absl::OkStatus();
  runner_.UpdateConcurrency();
  proto::CompactionFilter filter;
  if (policy().max_deleted_age) {
    filter.set_max_first_delete_unix_ms(GetUnixMilliseconds() -
                                        ToMilliseconds(*policy().max_deleted_age));
    CO_RETURN_IF_ERROR(co_await CompactRange(filter));
    if (is_pass_interrupted_) co_return absl::OkStatus();
  }
  filter.set_min_gain(policy().threshold);
  co_return co_await CompactRange(filter);
}

Task<absl::Status> Compactor::CompactRange(proto::CompactionFilter filter) {
  due_stripe_ids_.clear();
  window_status_ = absl::OkStatus();
  new_stripe_count_ = 0;
  proto::ListSparseBlocksRequest block_request;
  *block_request.mutable_filter() = filter;
  CO_RETURN_IF_ERROR(
      co_await meta_.VisitPages(block_request, std::bind_front(&Compactor::CompactBlocks, this)));
  const auto is_idle = [this] { return running_windows_.empty(); };
  absl::Status status = co_await CompactStripePages(std::move(filter));
  co_await WaitForWindows(is_idle);
  if (status.ok()) status = co_await StartWindow(due_stripe_ids_.size());
  co_await WaitForWindows(is_idle);
  status.Update(window_status_);
  CO_RETURN_IF_ERROR(status);
  // Leftovers get one more pass to find other blocks.
  co_return new_stripe_count_ == 0 ? co_await ReplicateDueStripes() : absl::OkStatus();
}

Task<absl::Status> Compactor::CompactStripePages(proto::CompactionFilter filter) {
  proto::ListSparseStripesRequest request;
  *request.mutable_filter() = std::move(filter);
  request.set_limit(
      std::clamp<int64_t>(stripe_count() / kStripesPerPageStripe, kMinPageSize, kGroupPageSize));
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await meta_.Call(request));
    std::vector<proto::StripeRecord> stripes;
    for (const proto::StripeDetail& detail : page.stripes()) stripes.push_back(detail.stripe());
    CO_RETURN_IF_ERROR(co_await ReuseSlots(stripes));
    CO_RETURN_IF_ERROR(co_await AddDueStripes(std::move(stripes)));
    request.set_page_token(page.next_page_token());
    is_pass_interrupted_ = !page.next_page_token().empty() && new_stripe_count_ >= request.limit();
  } while (!request.page_token().empty() && !is_pass_interrupted_);
  co_return absl::OkStatus();
}

Task<absl::Status> Compactor::ReuseSlots(std::vector<proto::StripeRecord>& records) {
  const auto is_recipient = std::bind_front(&CompactionPolicy::ShouldReuseSlots, &policy());
  if (!IsClusterUpgraded() || std::ranges::none_of(records, is_recipient)) {
    co_return absl::OkStatus();
  }
  std::vector<std::string> stripe_ids;
  stripe_ids.reserve(records.size());
  for (const proto::StripeRecord& record : records) stripe_ids.push_back(record.stripe_id());
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto stripes, co_await LookupStripeGroups(meta_, stripe_ids));
    std::vector<CompactionInputs> attempts;
    for (const SlotReuse& update :
         PlanSlotReuse(stripes, policy(), topology(), services_.options.max_pieces_per_rack)) {
      CompactionInputs& inputs =
          attempts.emplace_back(CompactionInputs{.base_stripe = *update.stripe});
      for (const SlotAssignment& slot : update.slots) {
        inputs.blocks.push_back({slot.source_block_id});
        inputs.piece_indexes.push_back(slot.piece_index);
      }
    }
    const size_t committed_count = co_await WaitForAttempts(std::move(attempts));
    new_stripe_count_ += committed_count;
    if (committed_count > 0) continue;
    records.clear();
    for (const ProtectionGroup& stripe : stripes) records.push_back(*stripe.stripe);
    co_return absl::OkStatus();
  }
}

Task<size_t> Compactor::WaitForAttempts(std::vector<CompactionInputs> attempts) {
  const TimePoint start_time = Clock::now();
  const size_t committed_count = co_await runner_.RunAttempts(std::move(attempts), has_progressed_);
  wait_time_ += Clock::now() - start_time;
  co_return committed_count;
}

bool Compactor::IsClusterUpgraded() const {
  return services_.cluster.view().cluster().format_version() > kPreviousProtocolVersion;
}

uint64_t Compactor::GetMaxMergedBytes() const {
  if (!IsClusterUpgraded()) return 0;
  const proto::SpaceCounters& space = services_.cluster.view().space();
  const auto stored_bytes =
      static_cast<uint64_t>(space.replicated_bytes() + space.archived_bytes());
  return ChooseBlockSizes(stored_bytes / services_.groups.group_count(),
                          services_.options.max_block_size, /*pack_objects=*/true)
      .packed_bytes;
}

int64_t Compactor::GetWindowSize() const {
  return std::clamp(stripe_count() / kStripesPerWindowStripe, kMinWindowStripeCount,
                    kMaxWindowStripeCount);
}

Task<absl::Status> Compactor::CompactBlocks(const proto::ListBlocksResponse& page) {
  std::vector<CompactionInputs> attempts;
  for (const proto::BlockRecord& block : page.blocks()) {
    if (policy().IsDue(block, GetUnixMilliseconds()) && CanShorten(block, topology())) {
      attempts.push_back({.blocks = {{block.block_id()}}});
    }
  }
  co_await WaitForAttempts(std::move(attempts));
  co_return absl::OkStatus();
}

Task<absl::Status> Compactor::AddDueStripes(std::vector<proto::StripeRecord> stripes) {
  const int64_t window_size = GetWindowSize();
  for (const proto::StripeRecord& stripe : stripes) {
    if (stripe.compacting()) repairer_.EnqueueCompaction(stripe.stripe_id());
  }
  std::erase_if(stripes, [&](const proto::StripeRecord& stripe) {
    return stripe.compacting() || !policy().IsDue(stripe, GetUnixMilliseconds());
  });
  // Gives each window blocks of similar length.
  std::ranges::sort(stripes, {}, &proto::StripeRecord::parity_length);
  for (const proto::StripeRecord& stripe : stripes) {
    due_stripe_ids_.insert(due_stripe_ids_.begin(), stripe.stripe_id());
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
  return std::ssize(windows) <= max_window_count && runner_.HasFreeSlot() &&
         CanRegroupConcurrently(windows, topology());
}

Task<absl::Status> Compactor::CompactWindow(Window& window, size_t max_leftover_count) {
  while (true) {
    std::vector<CompactionInputs> attempts;
    for (NewStripe& blocks : RegroupBlocks(
             window, topology(), services_.options.max_pieces_per_rack, GetMaxMergedBytes())) {
      attempts.push_back({.blocks = std::move(blocks)});
    }
    const size_t committed_count =
        co_await runner_.RunAttempts(std::move(attempts), has_progressed_);
    if (committed_count == 0) break;
    new_stripe_count_ += committed_count;
    CO_ASSIGN_OR_RETURN(window, co_await LookupStripeGroups(meta_, ListIds(window)));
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

}  // namespace stripeline
