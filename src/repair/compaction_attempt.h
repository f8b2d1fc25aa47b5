#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "archival/stripe_attempt.h"
#include "planning/planner.h"
#include "proto/meta.pb.h"
#include "proto/node.pb.h"
#include "repair/compaction_policy.h"

namespace stripeline {

// One replicated block, ten blocks for a new stripe, or the new blocks of some slots of a stripe.
struct CompactionInputs {
  std::vector<SourceIds> blocks;
  std::optional<ProtectionGroup> base_stripe;
  std::vector<uint8_t> piece_indexes;  // With `base_stripe`: parallel to `blocks`.

  proto::LookupLiveRangesRequest MakeLookup() const;
};

// One attempt to replace blocks by shortened ones:
//
//   1. Send MakeOpenRequest().
//   2. Send each of shortenings() to its node, and pass the response to AddShortenedCopy().
//   3. If there is a plan(), run it with GetBindings(). It computes the parities.
//   4. Send MakeCommit(). After any failure, abort id().
//
// The old blocks protect the bytes until the commit, and deletes may continue meanwhile.
class CompactionAttempt {
 public:
  struct Shortening {
    NodeId node = kNoNode;
    int block_index = 0;
    proto::ShortenCopyRequest request;
  };

  // `blocks` answers inputs.MakeLookup(). Returns FailedPrecondition if one has been deleted or
  // lacks a copy, or the planner's error.
  static absl::StatusOr<CompactionAttempt> Create(const CompactionInputs& inputs,
                                                  const proto::LookupLiveRangesResponse& blocks,
                                                  const PlanningContext& context,
                                                  const std::function<RawId()>& generate_id);

  const std::string& id() const { return commit_.attempt_id(); }
  const std::vector<Shortening>& shortenings() const { return shortenings_; }
  // Null for a replicated block.
  const Plan* plan() const { return plan_ ? &*plan_ : nullptr; }
  PlanBindings GetBindings() const;
  // The sum of the new blocks' lengths.
  uint64_t rewritten_bytes() const { return rewritten_bytes_; }

  proto::OpenAttemptsRequest MakeOpenRequest(uint64_t epoch) const;
  void AddShortenedCopy(const Shortening& shortening, const proto::ShortenCopyResponse& response);
  // `result` is that of a successful run of the plan, or empty for a replicated block.
  proto::CommitCompactionRequest MakeCommit(uint64_t epoch, PlanResult result) const;

 private:
  absl::Status AddBlock(std::span<const proto::LiveBlock* const> sources,
                        const std::function<RawId()>& generate_id);
  absl::Status PlanNewStripe(const PlanningContext& context,
                             const std::function<RawId()>& generate_id);
  void PlanUpdate(const CompactionInputs& inputs, const Topology& topology);
  StripeAttempt MakeStripeAttempt() const { return {ids_, JobId(), *plan_, inputs_}; }

  proto::CommitCompactionRequest commit_;
  std::vector<Shortening> shortenings_;
  uint64_t rewritten_bytes_ = 0;
  AttemptIds ids_;
  std::optional<Plan> plan_;
  std::vector<InputBinding> inputs_;  // Of `plan_`.
  // For an update: the ten data blocks of the new stripe.
  std::vector<proto::BlockRecord> data_blocks_;
};

}  // namespace stripeline
