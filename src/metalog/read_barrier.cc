#include "metalog/read_barrier.h"

#include <algorithm>
#include <random>
#include <utility>

namespace stripeline::metalog {
namespace {

// After this long, a round also asks the remaining voters.
constexpr Duration kHedgeDelay = 10ms;
constexpr Duration kRoundTimeout = 500ms;
constexpr Duration kRetryDelay = 10ms;

}  // namespace

struct ReadBarrier::Round {
  pb::SyncedIndexRequest request;
  std::vector<const ProcessConfig*> answered;
  uint64_t lowest_index = UINT64_MAX;
  uint64_t highest_index = 0;
  size_t failure_count = 0;
  Condition changed;  // On a failure, or when the quorum is complete.
};

ReadBarrier::ReadBarrier(Environment& environment, const TlsContext& tls, RpcServer& server)
    : environment_(environment),
      client_(environment.executor, tls),
      head_query_([this] {
        return QueryQuorum(MakeLogIndex(environment_.replica.position().generation(), 0));
      }),
      commit_query_([this] { return QueryQuorum(required_); }) {
  for (const ProcessConfig& meta : environment.config.metas) {
    if (meta.is_voter) voters_.push_back(&meta);
  }
  std::ranges::shuffle(voters_, std::random_device());
  server.Register<pb::SyncedIndexRequest>(
      [this](pb::SyncedIndexRequest request) { return GetSyncedIndex(std::move(request)); });
}

Task<absl::Status> ReadBarrier::Wait(TimePoint deadline) {
  while (true) {
    const absl::Status status = co_await WaitOnce(deadline);
    if (status.ok() || Clock::now() + kRetryDelay >= deadline) co_return status;
    co_await Sleep(kRetryDelay);
  }
}

Task<absl::Status> ReadBarrier::WaitOnce(TimePoint deadline) {
  Replica& replica = environment_.replica;
  CO_ASSIGN_OR_RETURN(const pb::LogIndex head, co_await head_query_.Call());
  if (replica.HasCommitted(head)) co_return absl::OkStatus();
  if (GetOrder(required_) < GetOrder(head)) required_ = head;
  CO_RETURN_IF_ERROR((co_await commit_query_.Call()).status());
  if (co_await replica.WaitForCommitted(head, deadline)) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      absl::StrFormat("metadata replica is catching up: index=%d required_index=%d",
                      replica.position().index(), head.index()));
}

// Returns the highest index among three members that have reached `minimum`.
Task<absl::StatusOr<pb::LogIndex>> ReadBarrier::QueryQuorum(pb::LogIndex minimum) {
  const auto round = std::make_shared<Round>();
  *round->request.mutable_minimum() = minimum;
  std::vector<const ProcessConfig*> voters = voters_;
  const auto self = std::ranges::find(voters, environment_.self.name, &ProcessConfig::name);
  if (self != voters.end()) std::iter_swap(voters.begin(), self);

  const TimePoint start = Clock::now();
  size_t queried_count = 0;
  size_t target_count = kCommitQuorum;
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
        start + (queried_count < voters.size() ? kHedgeDelay : kRoundTimeout));
    target_count = voters.size();
  }
  std::ranges::partition(voters_, [&](const ProcessConfig* voter) {
    return std::ranges::count(round->answered, voter) != 0;
  });
  environment_.replica.NoteCommitted(MakeLogIndex(minimum.generation(), round->lowest_index));
  co_return MakeLogIndex(minimum.generation(), round->highest_index);
}

Task<void> ReadBarrier::QueryVoter(std::shared_ptr<Round> round, const ProcessConfig* voter) {
  const absl::StatusOr<pb::LogIndex> synced = co_await (
      voter->name == environment_.self.name
          ? GetSyncedIndex(round->request)
          : client_.Call<pb::LogIndex>(voter->address, round->request, {.timeout = kRoundTimeout}));
  if (!synced.ok()) {
    ++round->failure_count;
    round->changed.NotifyAll();
  } else if (round->answered.size() < kCommitQuorum) {
    round->answered.push_back(voter);
    round->lowest_index = std::min(round->lowest_index, synced->index());
    round->highest_index = std::max(round->highest_index, synced->index());
    if (round->answered.size() == kCommitQuorum) round->changed.NotifyAll();
  }
}

Task<absl::StatusOr<pb::LogIndex>> ReadBarrier::GetSyncedIndex(pb::SyncedIndexRequest request) {
  Replica& replica = environment_.replica;
  const uint64_t generation = request.minimum().generation();
  if (replica.member_generation() == generation) {
    co_await replica.WaitForSynced(request.minimum(), Clock::now() + kRoundTimeout);
  }
  const pb::LogIndex& index = replica.member_index();
  if (generation != 0 && replica.position().generation() == generation &&
      GetOrder(index) >= GetOrder(request.minimum())) {
    co_return index;
  }
  co_return absl::UnavailableError(
      absl::StrFormat("not synced as a member: generation=%d index=%d position=%s", generation,
                      request.minimum().index(), FormatPosition(replica.position())));
}

}  // namespace stripeline::metalog
