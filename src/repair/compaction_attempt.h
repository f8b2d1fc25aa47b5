#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "archival/stripe_attempt.h"
#include "planning/planner.h"
#include "proto/meta.pb.h"
#include "proto/node.pb.h"

namespace stripeline {

// One attempt to replace a replicated block, or ten blocks of sparse stripes, by shortened ones:
//
//   1. Send MakeOpenRequest().
//   2. Send each of shortenings() to its node, and pass the response to AddShortenedCopy().
//   3. If there is a stripe(), run its plan, which encodes the shortened blocks.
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

  // `blocks` has one replicated block or ten striped ones. Returns FailedPrecondition if one has
  // been deleted or lacks a copy, or the planner's error.
  static absl::StatusOr<CompactionAttempt> Create(const proto::LookupLiveRangesResponse& blocks,
                                                  const PlanningContext& context,
                                                  const std::function<RawId()>& generate_id);

  const std::string& id() const { return commit_.attempt_id(); }
  const std::vector<Shortening>& shortenings() const { return shortenings_; }
  // Null for a replicated block. Its bindings are complete after step 2.
  const StripeAttempt* stripe() const { return stripe_ ? &*stripe_ : nullptr; }
  // The sum of the new blocks' lengths.
  uint64_t rewritten_bytes() const { return rewritten_bytes_; }

  proto::OpenAttemptsRequest MakeOpenRequest(uint64_t epoch) const;
  void AddShortenedCopy(const Shortening& shortening, const proto::ShortenCopyResponse& response);
  // `result` is that of a successful run of the plan, or empty for a replicated block.
  proto::CommitCompactionRequest MakeCommit(uint64_t epoch, PlanResult result) const;

 private:
  absl::Status AddBlock(const proto::LiveBlock& source, const std::function<RawId()>& generate_id);
  absl::Status PlanNewStripe(const PlanningContext& context,
                             const std::function<RawId()>& generate_id);

  proto::CommitCompactionRequest commit_;
  std::vector<Shortening> shortenings_;
  uint64_t rewritten_bytes_ = 0;
  AttemptIds ids_;
  std::optional<StripeAttempt> stripe_;
};

}  // namespace stripeline
