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

void AttemptStore::SetPoolSize(size_t size) {
  if (std::exchange(pool_size_, size) < size) FillPool();
}

void AttemptStore::FillPool() {
  for (; pool_.size() + reserving_count_ < pool_size_; ++reserving_count_) {
    Spawn(executor_, ReserveAttempt());
  }
}

Task<void> AttemptStore::ClearPool() {
  pool_size_ = 0;
  if (reserving_count_ > 0) co_await reservations_ended_.Wait();
  std::vector<Task<void>> aborts;
  for (const AttemptIds& ids : std::exchange(pool_, {})) {
    aborts.push_back(DiscardAttempt(ids.stripe_id));
  }
  co_await WhenAll(std::move(aborts));
}

std::optional<AttemptIds> AttemptStore::TakeReservation() {
  if (pool_.empty()) return std::nullopt;
  AttemptIds ids = pool_.back();
  pool_.pop_back();
  FillPool();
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
  if (!result.ok() || result->state() != proto::OPERATION_OPEN) {
    spdlog::error("ReserveAttempt failed: stripe_id={} cause={}", ids.stripe_id.ToHex(),
                  result.ok() ? result->cause() : result.status().ToString());
  } else {
    pool_.push_back(ids);
  }
  if (--reserving_count_ == 0) reservations_ended_.NotifyAll();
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
