#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "planning/batch.h"
#include "scheduling/batch_types.h"
#include "scheduling/regrouping.h"

namespace stripeline {

using StripeIndex = uint32_t;
inline constexpr StripeIndex kNoStripe = std::numeric_limits<StripeIndex>::max();
// A regrouping may run inside BatchEngine::Poll(), so it handles a bounded number of blocks.
inline constexpr size_t kRegroupBlockCount = 50'000;

// Tracks every block of a batch until it is archived or skipped. A block is in one stripe, or is
// ungrouped because its stripe was dissolved. A stripe is queued under its source rack, waits for a
// retry, or has been taken by the caller, who ends it with Commit(), Requeue() or RetryLater().
class StripeQueue {
 public:
  // `topology` must outlive the queue. `batch` is the result of PrepareBatch() for `blocks`.
  StripeQueue(const Topology& topology, std::vector<Block> blocks, const Batch& batch,
              const BatchOptions& options);

  // Returns the next stripe of `rack`, or kNoStripe.
  StripeIndex TakeStripe(RackId rack);
  void Commit(StripeIndex stripe);
  void Requeue(StripeIndex stripe);
  // Queues the stripe again after a backoff, or skips its blocks with `cause` after too many
  // failures that count.
  void RetryLater(StripeIndex stripe, const std::string& cause, bool counts, TimePoint now);
  void RequeueDueRetries(TimePoint now);

  void UpdateBlock(BlockIndex index, const Block& block);
  // The block's stripe is dissolved now, or when the caller returns it.
  void RemoveBlock(BlockIndex index);
  // Skips the group's blocks: now, or when the caller returns their stripe.
  void SkipGroup(uint8_t group);
  bool IsGroupSkipped(uint8_t group) const { return skipped_groups_[group]; }
  bool IsInSkippedGroup(StripeIndex stripe) const {
    return IsGroupSkipped(blocks_[groups_[stripe].blocks.front()].group);
  }
  // Returns whether the ungrouped blocks are many, or a large part of the work that is left.
  // Waiting gives better stripes, but one that needs a slow link must not come last.
  bool NeedsRegrouping(size_t waiting_stripe_count) const;
  // Hands out ungrouped blocks, which count as pending until EndRegrouping().
  std::shared_ptr<Regrouping> BeginRegrouping(Topology topology, std::vector<double> link_rates);
  void EndRegrouping(const Regrouping& regrouping);
  // Returns the search for faster stripes for the ungrouped blocks and those of `stripes`.
  std::shared_ptr<Regrouping> CreateFasterGrouping(std::span<const StripeIndex> stripes,
                                                   Topology topology,
                                                   std::vector<double> link_rates);
  // `batch` is the result of CreateFasterGrouping() for `stripes`, which are all the waiting ones.
  void ReplaceStripes(std::span<const StripeIndex> stripes, const Batch& batch);
  std::vector<StripeIndex> ListOpenStripes() const;
  // Skips the ungrouped blocks if no stripe is left that could add to them.
  void SkipRemainder();

  // Fills the block counts and the skipped blocks.
  void FillProgress(BatchProgress& progress) const;
  std::optional<std::string> GetSkipReason(BlockIndex index) const;

  std::span<const Block> blocks() const { return blocks_; }
  const StripeGroup& group(StripeIndex stripe) const { return groups_[stripe]; }
  StripeIndex stripe_of(BlockIndex index) const { return block_stripes_[index]; }
  int failure_count(StripeIndex stripe) const { return stripes_[stripe].failure_count; }
  bool has_removed_block(StripeIndex stripe) const { return stripes_[stripe].has_removed_block; }
  size_t queue_count() const { return queues_.size(); }
  size_t queued_count() const { return queued_count_; }
  size_t queued_count(RackId rack) const {
    return rack < queues_.size() ? queues_[rack].size() : 0;
  }
  size_t open_count() const { return open_count_; }
  bool is_finished() const { return open_count_ == 0 && ungrouped_.empty() && !is_regrouping_; }
  const std::string& last_failure_cause() const { return last_failure_cause_; }

 private:
  enum class StripeState : uint8_t { kWaiting, kTaken, kFinished };
  struct StripeRecord {
    StripeState state = StripeState::kWaiting;
    uint8_t failure_count = 0;
    bool has_removed_block = false;
  };

  void AddBatch(const Batch& batch);
  void AddStripe(const StripeGroup& group);
  void AddSkippedBlock(const SkippedBlock& skipped);
  void FinishStripe(StripeIndex stripe);
  void DissolveStripe(StripeIndex stripe);
  void SkipFailedStripe(StripeIndex stripe, const std::string& cause);
  void SkipBlock(BlockIndex index, const std::string& reason, const std::string& detail);
  void SkipBlockOfSkippedGroup(BlockIndex index);
  bool HasLiveHolder(BlockIndex index) const;

  const Topology* topology_;
  BatchOptions options_;
  std::vector<Block> blocks_;
  std::vector<StripeIndex> block_stripes_;
  // 0, kArchived, or 1 + an index into skipped_.
  std::vector<uint8_t> block_outcomes_;
  std::vector<StripeGroup> groups_;
  std::vector<StripeRecord> stripes_;
  std::vector<std::deque<StripeIndex>> queues_;  // May hold finished stripes.
  std::multimap<TimePoint, StripeIndex> retries_;
  std::vector<BlockIndex> ungrouped_;
  std::bitset<kMaxGroupCount> skipped_groups_;
  bool has_new_ungrouped_ = false;
  bool is_regrouping_ = false;
  size_t queued_count_ = 0;
  size_t open_count_ = 0;
  uint64_t selected_bytes_ = 0;
  uint64_t archived_blocks_ = 0;
  uint64_t archived_bytes_ = 0;
  std::vector<SkipSummary> skipped_;
  std::string last_failure_cause_;
};

}  // namespace stripeline
