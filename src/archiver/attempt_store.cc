#include "archiver/attempt_store.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace stripeline {
namespace {

proto::OpenAttemptsRequest MakeOpenHeader(uint64_t epoch) {
  proto::OpenAttemptsRequest request;
  request.set_epoch(epoch);
  return request;
}

proto::CommitStripesRequest MakeCommitHeader(uint64_t epoch, int max_pieces_per_rack) {
  proto::CommitStripesRequest request;
  request.set_epoch(epoch);
  request.set_max_pieces_per_rack(max_pieces_per_rack);
  request.set_reclaim_spares(true);
  return request;
}

}  // namespace

AttemptStore::AttemptStore(const Executor& executor, MetaClient& meta, Reclaimer& reclaimer,
                           uint64_t epoch, int max_pieces_per_rack)
    : executor_(executor),
      reclaimer_(reclaimer),
      opens_(executor, meta, MakeOpenHeader(epoch), &proto::OpenAttemptsRequest::add_attempts),
      commits_(executor, meta, MakeCommitHeader(epoch, max_pieces_per_rack),
               &proto::CommitStripesRequest::add_stripes),
      aborts_(executor, meta, {}, &proto::AbortAttemptsRequest::add_attempt_ids) {}

Task<void> AttemptStore::ResizePool(size_t size) {
  pool_size_ = size;
  std::vector<Task<void>> changes;
  for (; pool_.size() > size; pool_.pop_back()) {
    changes.push_back(DiscardAttempt(pool_.back().stripe_id));
  }
  for (; pool_.size() + reserving_count_ < size; ++reserving_count_) {
    changes.push_back(ReserveAttempt());
  }
  co_await WhenAll(std::move(changes));
}

std::optional<AttemptIds> AttemptStore::TakeReservation() {
  if (pool_.empty()) return std::nullopt;
  AttemptIds ids = pool_.back();
  pool_.pop_back();
  ++reserving_count_;
  Spawn(executor_, ReserveAttempt());
  return ids;
}

Task<AttemptStore::Result> AttemptStore::OpenAttempt(proto::OpenAttemptsRequest::Attempt entry) {
  co_return ForwardTombstones(co_await opens_.Submit(std::move(entry)));
}

Task<AttemptStore::Result> AttemptStore::CommitStripe(proto::StripeCommit commit) {
  co_return ForwardTombstones(co_await commits_.Submit(std::move(commit)));
}

Task<AttemptStore::Result> AttemptStore::AbortAttempt(StripeId stripe_id) {
  co_return ForwardTombstones(co_await aborts_.Submit(stripe_id.ToBytes()));
}

Task<void> AttemptStore::ReserveAttempt() {
  const AttemptIds ids = AttemptIds::Generate();
  const Result result = co_await OpenAttempt(ids.MakeReservation());
  --reserving_count_;
  if (!result.ok() || result->state() != proto::OPERATION_OPEN) {
    spdlog::error("ReserveAttempt failed: stripe_id={} cause={}", ids.stripe_id.ToHex(),
                  result.ok() ? result->cause() : result.status().ToString());
  } else if (pool_.size() < pool_size_) {
    pool_.push_back(ids);
  } else {
    co_await DiscardAttempt(ids.stripe_id);
  }
}

Task<void> AttemptStore::DiscardAttempt(StripeId stripe_id) {
  if (const Result result = co_await AbortAttempt(stripe_id); !result.ok()) {
    spdlog::error("DiscardAttempt failed: stripe_id={} cause={}", stripe_id.ToHex(),
                  result.status().ToString());
  }
}

AttemptStore::Result AttemptStore::ForwardTombstones(Result result) {
  if (result.ok()) reclaimer_.AddTombstones(result->tombstones());
  return result;
}

}  // namespace stripeline
