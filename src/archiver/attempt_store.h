#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "archival/stripe_attempt.h"
#include "archiver/attempt_batcher.h"
#include "archiver/reclaimer.h"
#include "client/meta_client.h"

namespace stripeline {

// The attempt records in the metadata service. Requests are batched and wait through outages. The
// tombstones in their results go to the reclaimer.
//
// It keeps a pool of attempts that are already open, so that links do not idle for a metadata
// transaction between one stripe and the next.
class AttemptStore {
 public:
  using Result = absl::StatusOr<proto::AttemptResult>;

  AttemptStore(const Executor& executor, MetaClient& meta, Reclaimer& reclaimer, uint64_t epoch,
               int max_pieces_per_rack);

  // Starts to reserve attempts until there are `size`, and replaces those that are taken while
  // there are fewer. Keeps any surplus.
  void SetPoolSize(size_t size);
  // Sets the size to zero and aborts the reserved attempts.
  Task<void> ClearPool();
  // Returns nothing if the pool is empty.
  std::optional<AttemptIds> TakeReservation();

  Task<Result> OpenAttempt(proto::OpenAttemptsRequest::Attempt entry);
  // Also tombstones the stripe's spare replicas if all 14 pieces are available.
  Task<Result> CommitStripe(proto::StripeCommit commit);
  Task<Result> AbortAttempt(StripeId stripe_id);

 private:
  void FillPool();
  // The caller has counted the reservation in `reserving_count_`.
  Task<void> ReserveAttempt();
  Task<void> DiscardAttempt(StripeId stripe_id);
  Result ForwardTombstones(Result result);

  Executor executor_;
  Reclaimer& reclaimer_;
  AttemptBatcher<proto::OpenAttemptsRequest, proto::OpenAttemptsRequest::Attempt> opens_;
  AttemptBatcher<proto::CommitStripesRequest, proto::StripeCommit> commits_;
  AttemptBatcher<proto::AbortAttemptsRequest, std::string> aborts_;
  std::vector<AttemptIds> pool_;
  size_t pool_size_ = 0;
  size_t reserving_count_ = 0;
  Condition reservations_ended_;
};

}  // namespace stripeline
