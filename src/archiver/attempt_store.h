#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "archival/stripe_attempt.h"
#include "archiver/attempt_batcher.h"
#include "archiver/group_monitor.h"
#include "archiver/reclaimer.h"

namespace stripeline {

// The attempt records in the metadata groups. Requests are batched and repeated until they are
// answered, but their callers get Unavailable once the group is down; see GroupMonitor::Await().
// The tombstones in their results go to the reclaimer.
//
// It keeps a pool of attempts that are already open, so that links do not idle for a metadata
// transaction between one stripe and the next.
class AttemptStore {
 public:
  using Result = absl::StatusOr<proto::AttemptResult>;

  AttemptStore(const Executor& executor, GroupMonitor& monitor, Reclaimer& reclaimer,
               uint64_t epoch, int max_pieces_per_rack);

  // Starts to reserve attempts until there are `size`, divided among the groups, and replaces those
  // that are taken while there are fewer. Keeps any surplus.
  void SetPoolSize(size_t size);
  // Sets the size to zero and aborts the reserved attempts.
  Task<void> ClearPool();
  // Returns nothing if the pool is empty.
  std::optional<AttemptIds> TakeReservation(GroupId group);

  Task<Result> OpenAttempt(GroupId group, proto::OpenAttemptsRequest::Attempt entry);
  // Also tombstones the stripe's spare replicas if all 14 pieces are available.
  Task<Result> CommitStripe(GroupId group, proto::StripeCommit commit);
  Task<Result> AbortAttempt(GroupId group, StripeId stripe_id);

 private:
  struct Group {
    AttemptBatcher<proto::OpenAttemptsRequest, proto::OpenAttemptsRequest::Attempt> opens;
    AttemptBatcher<proto::CommitStripesRequest, proto::StripeCommit> commits;
    AttemptBatcher<proto::AbortAttemptsRequest, std::string> aborts;
    std::vector<AttemptIds> pool;
    size_t reserving_count = 0;
  };

  void FillPool(GroupId group);
  // The caller has counted the reservation in `reserving_count`.
  Task<void> ReserveAttempt(GroupId group);
  Task<void> DiscardAttempt(GroupId group, StripeId stripe_id);
  Task<Result> ForwardTombstones(Task<Result> request);

  Executor executor_;
  GroupMonitor& monitor_;
  Reclaimer& reclaimer_;
  std::deque<Group> groups_;
  size_t pool_size_ = 0;  // Of each group.
  Condition reservations_ended_;
};

}  // namespace stripeline
