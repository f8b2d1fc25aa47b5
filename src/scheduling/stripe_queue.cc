#include "scheduling/stripe_queue.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "placement/random.h"

namespace stripeline {
namespace {

constexpr uint8_t kPending = 0;
constexpr uint8_t kArchived = std::numeric_limits<uint8_t>::max();

// The backoffs add up to about a minute, longer than a node takes to restart.
constexpr int kMaxFailureCount = 12;
constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 10s;

constexpr size_t kRegroupBlocksPerWaitingStripe = 5;

}  // namespace

StripeQueue::StripeQueue(const Topology& topology, std::vector<Block> blocks, const Batch& batch,
                         const BatchOptions& options)
    : topology_(&topology),
      options_(options),
      blocks_(std::move(blocks)),
      block_stripes_(blocks_.size(), kNoStripe),
      block_outcomes_(blocks_.size(), kPending),
      queues_(topology.rack_count()) {
  options_.striping.listed_stripes = {};
  groups_.reserve(batch.stripes.size());
  AddBatch(batch);
  for (BlockIndex index = 0; index < blocks_.size(); ++index) {
    selected_bytes_ += blocks_[index].length;
    if (options_.striping.policy == StripePolicy::kList && block_stripes_[index] == kNoStripe) {
      SkipBlock(index, "not-listed", "the stripe list does not name the block");
    }
  }
}

StripeIndex StripeQueue::TakeStripe(RackId rack) {
  std::deque<StripeIndex>& queue = queues_[rack];
  while (!queue.empty()) {
    const StripeIndex stripe = queue.front();
    queue.pop_front();
    --queued_count_;
    if (stripes_[stripe].state == StripeState::kFinished) continue;
    stripes_[stripe].state = StripeState::kTaken;
    return stripe;
  }
  return kNoStripe;
}

void StripeQueue::Commit(StripeIndex stripe) {
  FinishStripe(stripe);
  for (const BlockIndex index : groups_[stripe].blocks) {
    if (block_outcomes_[index] != kPending) continue;
    block_outcomes_[index] = kArchived;
    ++archived_blocks_;
    archived_bytes_ += blocks_[index].length;
  }
}

void StripeQueue::Requeue(StripeIndex stripe) {
  if (stripes_[stripe].has_removed_block || IsInSkippedGroup(stripe)) {
    DissolveStripe(stripe);
    return;
  }
  stripes_[stripe].state = StripeState::kWaiting;
  queues_[groups_[stripe].source_rack].push_front(stripe);
  ++queued_count_;
}

void StripeQueue::RetryLater(StripeIndex stripe, const std::string& cause, bool counts,
                             TimePoint now) {
  StripeRecord& record = stripes_[stripe];
  last_failure_cause_ = cause;
  if (record.has_removed_block || IsInSkippedGroup(stripe)) {
    DissolveStripe(stripe);
  } else if (counts && ++record.failure_count >= kMaxFailureCount) {
    SkipFailedStripe(stripe, cause);
  } else {
    record.state = StripeState::kWaiting;
    retries_.emplace(now + std::min(kMinBackoff * (1 << record.failure_count), kMaxBackoff),
                     stripe);
  }
}

void StripeQueue::RequeueDueRetries(TimePoint now) {
  while (!retries_.empty() && retries_.begin()->first <= now) {
    const StripeIndex stripe = retries_.begin()->second;
    retries_.erase(retries_.begin());
    if (stripes_[stripe].state != StripeState::kFinished) Requeue(stripe);
  }
}

void StripeQueue::UpdateBlock(BlockIndex index, const Block& block) {
  blocks_.at(index).holders = block.holders;
  blocks_[index].read_rate = block.read_rate;
}

void StripeQueue::RemoveBlock(BlockIndex index) {
  if (block_outcomes_.at(index) != kPending) return;
  SkipBlock(index, "deleted", "the block was deleted, overwritten or archived by another job");
  const StripeIndex stripe = block_stripes_[index];
  if (stripe == kNoStripe) {
    std::erase(ungrouped_, index);
    return;
  }
  stripes_[stripe].has_removed_block = true;
  if (stripes_[stripe].state == StripeState::kWaiting) DissolveStripe(stripe);
}

void StripeQueue::SkipGroup(uint8_t group) {
  skipped_groups_[group] = true;
  for (StripeIndex stripe = 0; stripe < stripes_.size(); ++stripe) {
    if (stripes_[stripe].state == StripeState::kWaiting && IsInSkippedGroup(stripe)) {
      DissolveStripe(stripe);
    }
  }
  std::erase_if(ungrouped_, [&](BlockIndex index) {
    if (blocks_[index].group != group) return false;
    SkipBlockOfSkippedGroup(index);
    return true;
  });
}

bool StripeQueue::NeedsRegrouping(size_t waiting_stripe_count) const {
  const size_t min_count = std::clamp<size_t>(waiting_stripe_count * kRegroupBlocksPerWaitingStripe,
                                              kStripeBlockCount, kRegroupBlockCount);
  return !is_regrouping_ && has_new_ungrouped_ && ungrouped_.size() >= min_count;
}

std::shared_ptr<Regrouping> StripeQueue::BeginRegrouping(Topology topology,
                                                         std::vector<double> link_rates) {
  const size_t kept_count = ungrouped_.size() - std::min(ungrouped_.size(), kRegroupBlockCount);
  std::vector<BlockIndex> indexes(ungrouped_.begin() + static_cast<ptrdiff_t>(kept_count),
                                  ungrouped_.end());
  ungrouped_.resize(kept_count);
  has_new_ungrouped_ = kept_count > 0;
  is_regrouping_ = true;
  options_.striping.seed = MixBits(options_.striping.seed);
  return std::make_shared<Regrouping>(std::move(topology), std::move(link_rates), options_, blocks_,
                                      std::move(indexes));
}

void StripeQueue::EndRegrouping(const Regrouping& regrouping) {
  is_regrouping_ = false;
  const absl::StatusOr<Batch>& batch = regrouping.result();
  if (!batch.ok()) {
    const std::string cause = batch.status().ToString();
    for (const BlockIndex index : regrouping.indexes()) SkipBlock(index, "failed", cause);
    return;
  }
  const auto first_stripe = static_cast<StripeIndex>(stripes_.size());
  AddBatch(*batch);
  // Blocks may have been removed meanwhile, and groups skipped.
  const auto is_removed = [this](BlockIndex index) {
    if (IsGroupSkipped(blocks_[index].group)) SkipBlockOfSkippedGroup(index);
    return block_outcomes_[index] != kPending;
  };
  std::erase_if(ungrouped_, is_removed);
  for (StripeIndex stripe = first_stripe; stripe < stripes_.size(); ++stripe) {
    if (std::ranges::any_of(groups_[stripe].blocks, is_removed)) DissolveStripe(stripe);
  }
}

std::shared_ptr<Regrouping> StripeQueue::CreateFasterGrouping(std::span<const StripeIndex> stripes,
                                                              Topology topology,
                                                              std::vector<double> link_rates) {
  std::vector<BlockIndex> indexes = ungrouped_;
  std::vector<StripeGroup> groups;
  for (const StripeIndex stripe : stripes) {
    const auto& members = groups.emplace_back(groups_[stripe]).blocks;
    std::ranges::copy_if(members, std::back_inserter(indexes),
                         [this](BlockIndex index) { return block_outcomes_[index] == kPending; });
  }
  options_.striping.seed = MixBits(options_.striping.seed);
  return std::make_shared<Regrouping>(std::move(topology), std::move(link_rates), options_, blocks_,
                                      std::move(indexes), groups);
}

void StripeQueue::ReplaceStripes(std::span<const StripeIndex> stripes, const Batch& batch) {
  for (const StripeIndex stripe : stripes) {
    if (stripes_[stripe].state != StripeState::kFinished) DissolveStripe(stripe);
  }
  ungrouped_.clear();
  has_new_ungrouped_ = false;
  for (std::deque<StripeIndex>& queue : queues_) queue.clear();
  queued_count_ = 0;
  AddBatch(batch);
}

std::vector<StripeIndex> StripeQueue::ListOpenStripes() const {
  std::vector<StripeIndex> stripes;
  for (StripeIndex stripe = 0; stripe < stripes_.size(); ++stripe) {
    if (stripes_[stripe].state != StripeState::kFinished) stripes.push_back(stripe);
  }
  return stripes;
}

void StripeQueue::SkipRemainder() {
  if (open_count_ > 0 || is_regrouping_ ||
      (has_new_ungrouped_ && ungrouped_.size() >= kStripeBlockCount))
    return;
  for (const BlockIndex index : std::exchange(ungrouped_, {})) {
    SkipBlock(index, GetSkipReasonName(SkipReason::kRemainder), "fewer than ten blocks were left");
  }
}

void StripeQueue::FillProgress(BatchProgress& progress) const {
  progress.selected_blocks = blocks_.size();
  progress.selected_bytes = selected_bytes_;
  progress.archived_blocks = archived_blocks_;
  progress.archived_bytes = archived_bytes_;
  progress.skipped = skipped_;
  progress.remaining_bytes = selected_bytes_ - archived_bytes_;
  for (const SkipSummary& summary : skipped_) progress.remaining_bytes -= summary.bytes;
}

std::optional<std::string> StripeQueue::GetSkipReason(BlockIndex index) const {
  const uint8_t outcome = block_outcomes_.at(index);
  if (outcome == kPending || outcome == kArchived) return std::nullopt;
  return skipped_[outcome - 1].reason;
}

void StripeQueue::AddBatch(const Batch& batch) {
  for (const StripeGroup& group : batch.stripes) AddStripe(group);
  for (const SkippedBlock& skipped : batch.skipped) AddSkippedBlock(skipped);
}

void StripeQueue::AddStripe(const StripeGroup& group) {
  const auto stripe = static_cast<StripeIndex>(groups_.size());
  groups_.push_back(group);
  stripes_.emplace_back();
  for (const BlockIndex index : group.blocks) block_stripes_[index] = stripe;
  queues_.resize(topology_->rack_count());
  queues_.at(group.source_rack).push_back(stripe);
  ++queued_count_;
  ++open_count_;
}

void StripeQueue::AddSkippedBlock(const SkippedBlock& skipped) {
  const char* reason = GetSkipReasonName(skipped.reason);
  switch (skipped.reason) {
    case SkipReason::kRemainder:
      ungrouped_.push_back(skipped.block);
      break;
    case SkipReason::kNoSpaceFreed:
      SkipBlock(skipped.block, reason, "the parities would be as large as the spare replicas");
      break;
    case SkipReason::kNoLiveReplica:
      SkipBlock(skipped.block, reason, "every replica is corrupt or on a node that is down");
      break;
  }
}

void StripeQueue::FinishStripe(StripeIndex stripe) {
  stripes_[stripe].state = StripeState::kFinished;
  --open_count_;
}

void StripeQueue::DissolveStripe(StripeIndex stripe) {
  FinishStripe(stripe);
  for (const BlockIndex index : groups_[stripe].blocks) {
    block_stripes_[index] = kNoStripe;
    if (IsInSkippedGroup(stripe)) {
      SkipBlockOfSkippedGroup(index);
    } else if (options_.striping.policy == StripePolicy::kList) {
      SkipBlock(index, "incomplete-stripe", "another block of the listed stripe is unavailable");
    } else if (block_outcomes_[index] == kPending) {
      ungrouped_.push_back(index);
      has_new_ungrouped_ = true;
    }
  }
}

void StripeQueue::SkipFailedStripe(StripeIndex stripe, const std::string& cause) {
  const auto& members = groups_[stripe].blocks;
  const bool is_readable =
      std::ranges::all_of(members, [this](BlockIndex index) { return HasLiveHolder(index); });
  for (const BlockIndex index : members) {
    if (is_readable) {
      SkipBlock(index, "failed", cause);
    } else if (!HasLiveHolder(index)) {
      AddSkippedBlock({.block = index, .reason = SkipReason::kNoLiveReplica});
    }
  }
  DissolveStripe(stripe);
}

void StripeQueue::SkipBlock(BlockIndex index, const std::string& reason,
                            const std::string& detail) {
  if (block_outcomes_[index] != kPending) return;
  auto summary = std::ranges::find(skipped_, reason, &SkipSummary::reason);
  if (summary == skipped_.end()) summary = skipped_.insert(summary, {.reason = reason});
  summary->detail = detail;
  ++summary->block_count;
  summary->bytes += blocks_[index].length;
  block_outcomes_[index] = static_cast<uint8_t>(summary - skipped_.begin() + 1);
}

void StripeQueue::SkipBlockOfSkippedGroup(BlockIndex index) {
  static const std::string kReason = kGroupDownReason;
  static const std::string kDetail = "the block's metadata group did not answer";
  SkipBlock(index, kReason, kDetail);
}

bool StripeQueue::HasLiveHolder(BlockIndex index) const {
  return std::ranges::any_of(blocks_[index].holders, [this](NodeId node) {
    return node != kNoNode && topology_->node_state(node).alive;
  });
}

}  // namespace stripeline
