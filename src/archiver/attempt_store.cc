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

AttemptStore::AttemptStore(const Executor& executor, GroupMonitor& monitor, Reclaimer& reclaimer,
                           uint64_t epoch, int max_pieces_per_rack)
    : executor_(executor), monitor_(monitor), reclaimer_(reclaimer) {
  for (GroupId group = 0; group < monitor.group_count(); ++group) {
    MetaClient& meta = monitor.groups().group(group);
    groups_.push_back(
        {.opens = {executor, meta, MakeOpenHeader(epoch),
                   &proto::OpenAttemptsRequest::add_attempts},
         .commits = {executor, meta, MakeCommitHeader(epoch, max_pieces_per_rack),
                     &proto::CommitStripesRequest::add_stripes},
         .aborts = {executor, meta, {}, &proto::AbortAttemptsRequest::add_attempt_ids}});
  }
}

void AttemptStore::SetPoolSize(size_t size) {
  size = (size + groups_.size() - 1) / groups_.size();
  if (std::exchange(pool_size_, size) >= size) return;
  for (GroupId group = 0; group < groups_.size(); ++group) FillPool(group);
}

void AttemptStore::FillPool(GroupId group) {
  if (monitor_.IsDown(group)) return;
  Group& state = groups_[group];
  for (; state.pool.size() + state.reserving_count < pool_size_; ++state.reserving_count) {
    Spawn(executor_, ReserveAttempt(group));
  }
}

Task<void> AttemptStore::ClearPool() {
  pool_size_ = 0;
  std::vector<Task<void>> aborts;
  for (GroupId group = 0; group < groups_.size(); ++group) {
    while (groups_[group].reserving_count > 0) co_await reservations_ended_.Wait();
    for (const AttemptIds& ids : std::exchange(groups_[group].pool, {})) {
      aborts.push_back(DiscardAttempt(group, ids.stripe_id));
    }
  }
  co_await WhenAll(std::move(aborts));
}

std::optional<AttemptIds> AttemptStore::TakeReservation(GroupId group) {
  std::optional<AttemptIds> ids;
  if (std::vector<AttemptIds>& pool = groups_[group].pool; !pool.empty()) {
    ids = pool.back();
    pool.pop_back();
  }
  FillPool(group);
  return ids;
}

Task<AttemptStore::Result> AttemptStore::OpenAttempt(GroupId group,
                                                     proto::OpenAttemptsRequest::Attempt entry) {
  return monitor_.Await(group, ForwardTombstones(groups_[group].opens.Submit(std::move(entry))));
}

Task<AttemptStore::Result> AttemptStore::CommitStripe(GroupId group, proto::StripeCommit commit) {
  return monitor_.Await(group, ForwardTombstones(groups_[group].commits.Submit(std::move(commit))));
}

Task<AttemptStore::Result> AttemptStore::AbortAttempt(GroupId group, StripeId stripe_id) {
  return monitor_.Await(group,
                        ForwardTombstones(groups_[group].aborts.Submit(stripe_id.ToBytes())));
}

Task<void> AttemptStore::ReserveAttempt(GroupId group) {
  const AttemptIds ids = AttemptIds::Generate(group);
  const Result result = co_await OpenAttempt(group, ids.MakeReservation());
  if (absl::IsUnavailable(result.status())) {
    co_await DiscardAttempt(group, ids.stripe_id);
  } else if (!result.ok() || result->state() != proto::OPERATION_OPEN) {
    spdlog::error("ReserveAttempt failed: stripe_id={} cause={}", ids.stripe_id.ToHex(),
                  result.ok() ? result->cause() : result.status().ToString());
  } else {
    groups_[group].pool.push_back(ids);
  }
  if (--groups_[group].reserving_count == 0) reservations_ended_.NotifyAll();
}

Task<void> AttemptStore::DiscardAttempt(GroupId group, StripeId stripe_id) {
  const Result result = co_await AbortAttempt(group, stripe_id);
  if (!result.ok() && !absl::IsUnavailable(result.status())) {
    spdlog::error("DiscardAttempt failed: stripe_id={} cause={}", stripe_id.ToHex(),
                  result.status().ToString());
  }
}

Task<AttemptStore::Result> AttemptStore::ForwardTombstones(Task<Result> request) {
  Result result = co_await std::move(request);
  if (result.ok()) reclaimer_.AddTombstones(result->tombstones());
  co_return result;
}

}  // namespace stripeline
