#include "metalog/read_barrier.h"

#include <algorithm>
#include <random>
#include <utility>

namespace stripeline::metalog {
namespace {

// Of the delay after which a round also asks the remaining voters.
constexpr Duration kHedgeMargin = 500us;
constexpr Duration kMaxHedgeDelay = 10ms;
constexpr Duration kRoundTimeout = 500ms;
constexpr Duration kRetryDelay = 10ms;
// How long a read waits for its index before it looks for a quorum with a lower one.
constexpr Duration kCommitHedgeDelay = 50ms;
// How long that round waits for further answers once it has a quorum.
constexpr Duration kExtraAnswerTimeout = 50ms;

}  // namespace

struct ReadBarrier::Round {
  pb::SyncedIndexRequest request;
  std::vector<const ProcessConfig*> answered;
  std::vector<uint64_t> indexes;
  size_t failure_count = 0;
  Condition changed;  // On a failure, and on each answer from the third on.
};

ReadBarrier::ReadBarrier(Environment& environment, const TlsContext& tls, RpcServer& server)
    : environment_(environment),
      client_(environment.executor, tls),
      head_hedge_delay_(kHedgeMargin, kMaxHedgeDelay),
      head_query_([this] { return QueryHead(kCommitQuorum); }),
      lowest_head_query_([this] { return QueryHead(voters_.size()); }) {
  for (const ProcessConfig& meta : environment.config.metas) {
    if (meta.is_voter) voters_.push_back(&meta);
  }
  std::ranges::shuffle(voters_, std::random_device());
  server.Register<pb::SyncedIndexRequest>(
      [this](pb::SyncedIndexRequest request) { return GetSyncedIndex(std::move(request)); });
}

Task<absl::Status> ReadBarrier::Wait(TimePoint deadline, EarlyRead early_read) {
  while (true) {
    const absl::Status status = co_await WaitOnce(deadline, early_read);
    if (status.ok() || Clock::now() + kRetryDelay >= deadline) co_return status;
    co_await Sleep(kRetryDelay);
  }
}

Task<absl::Status> ReadBarrier::WaitOnce(TimePoint deadline, const EarlyRead& early_read) {
  Replica& replica = environment_.replica;
  CO_ASSIGN_OR_RETURN(pb::LogIndex head, co_await head_query_.Call());
  if (early_read && !replica.HasCommitted(head) &&
      replica.committed_position().generation() == head.generation()) {
    auto entries = replica.changed_keys().FindEntries(head.generation(), replica.committed_index(),
                                                      head.index());
    if (entries && co_await early_read(replica.committed_snapshot(), *std::move(entries))) {
      co_return absl::OkStatus();
    }
  }
  while (!replica.HasCommitted(head)) {
    if (Clock::now() >= deadline) {
      co_return absl::UnavailableError(
          absl::StrFormat("metadata replica is catching up: index=%d required_index=%d",
                          replica.position().index(), head.index()));
    }
    if (GetOrder(required_) < GetOrder(head)) required_ = head;
    if (!is_confirming_) SpawnNow(environment_.executor, ConfirmRequiredIndex());
    if (co_await replica.WaitForCommitted(head, Clock::now() + kCommitHedgeDelay)) break;
    const absl::StatusOr<pb::LogIndex> lowest_head = co_await lowest_head_query_.Call();
    if (lowest_head.ok() && GetOrder(*lowest_head) < GetOrder(head)) head = *lowest_head;
  }
  co_return absl::OkStatus();
}

// Learns that `required_` is acknowledged sooner than the next fetch from the writer would.
Task<void> ReadBarrier::ConfirmRequiredIndex() {
  is_confirming_ = true;
  pb::LogIndex queried;
  while (GetOrder(queried) < GetOrder(required_)) {
    queried = required_;
    (co_await QueryQuorum(queried, kCommitQuorum)).IgnoreError();  // A waiting read repeats it.
  }
  is_confirming_ = false;
}

Task<absl::StatusOr<pb::LogIndex>> ReadBarrier::QueryHead(size_t answer_count) {
  return QueryQuorum(MakeLogIndex(environment_.replica.position().generation(), 0), answer_count);
}

// Asks for up to `answer_count` members that have reached `minimum`. Returns the highest index
// among the three with the lowest.
Task<absl::StatusOr<pb::LogIndex>> ReadBarrier::QueryQuorum(pb::LogIndex minimum,
                                                            size_t answer_count) {
  const auto round = std::make_shared<Round>();
  *round->request.mutable_minimum() = minimum;
  Replica& replica = environment_.replica;
  round->request.set_known_index(
      replica.changed_keys().GetKnownIndex(minimum.generation(), replica.position().index()));
  std::vector<const ProcessConfig*> voters = voters_;
  const auto self = std::ranges::find(voters, environment_.self.name, &ProcessConfig::name);
  if (self != voters.end()) std::iter_swap(voters.begin(), self);

  const TimePoint start = Clock::now();
  // A round with a minimum index also waits for the members' disks.
  const bool is_head_query = minimum.index() == 0 && answer_count == kCommitQuorum;
  const Duration hedge_delay = is_head_query ? head_hedge_delay_.GetDelay() : kMaxHedgeDelay;
  size_t queried_count = 0;
  size_t target_count = answer_count;
  while (round->answered.size() < kCommitQuorum) {
    if (round->failure_count + kCommitQuorum > voters.size() ||
        Clock::now() >= start + kRoundTimeout) {
      co_return absl::UnavailableError(
          absl::StrFormat("no metadata read quorum: generation=%d answer_count=%d",
                          minimum.generation(), round->answered.size()));
    }
    while (queried_count < target_count) {
      Spawn(environment_.executor, QueryVoter(round, voters[queried_count++]));
    }
    co_await round->changed.WaitUntil(
        start + (queried_count < voters.size() ? hedge_delay : kRoundTimeout));
    target_count = voters.size();
  }
  if (is_head_query) {
    head_hedge_delay_.RecordLatency(Clock::now() - start);
    if (queried_count > answer_count) head_hedge_delay_.RecordHedge();
  }
  const TimePoint extra_deadline = Clock::now() + kExtraAnswerTimeout;
  while (round->answered.size() + round->failure_count < answer_count &&
         co_await round->changed.WaitUntil(extra_deadline)) {
  }
  std::ranges::partition(voters_, [&](const ProcessConfig* voter) {
    return std::ranges::count(round->answered, voter) != 0;
  });
  std::vector<uint64_t>& indexes = round->indexes;
  std::ranges::sort(indexes);
  replica.NoteCommitted(
      MakeLogIndex(minimum.generation(), indexes[indexes.size() - kCommitQuorum]));
  co_return MakeLogIndex(minimum.generation(), indexes[kCommitQuorum - 1]);
}

Task<void> ReadBarrier::QueryVoter(std::shared_ptr<Round> round, const ProcessConfig* voter) {
  const absl::StatusOr<pb::SyncedIndexResponse> synced =
      co_await (voter->name == environment_.self.name
                    ? GetSyncedIndex(round->request)
                    : client_.Call<pb::SyncedIndexResponse>(voter->address, round->request,
                                                            {.timeout = kRoundTimeout}));
  if (!synced.ok()) {
    ++round->failure_count;
    round->changed.NotifyAll();
  } else {
    environment_.replica.changed_keys().AddEntries(*synced);
    round->answered.push_back(voter);
    round->indexes.push_back(synced->index());
    if (round->answered.size() >= kCommitQuorum) round->changed.NotifyAll();
  }
}

Task<absl::StatusOr<pb::SyncedIndexResponse>> ReadBarrier::GetSyncedIndex(
    pb::SyncedIndexRequest request) {
  Replica& replica = environment_.replica;
  const uint64_t generation = request.minimum().generation();
  if (replica.member_generation() == generation) {
    co_await replica.WaitForSynced(request.minimum(), Clock::now() + kRoundTimeout);
  }
  const pb::LogIndex& index = replica.member_index();
  if (generation != 0 && replica.position().generation() == generation &&
      GetOrder(index) >= GetOrder(request.minimum())) {
    pb::SyncedIndexResponse response;
    response.set_generation(index.generation());
    response.set_index(index.index());
    if (request.known_index() != 0) {
      replica.changed_keys().CopyEntries(request.known_index(), response);
    }
    co_return response;
  }
  co_return absl::UnavailableError(
      absl::StrFormat("not synced as a member: generation=%d index=%d position=%s", generation,
                      request.minimum().index(), FormatPosition(replica.position())));
}

}  // namespace stripeline::metalog
