#include "metalog/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "metalog/voter_calls.h"
#include "net/resolver.h"

namespace stripeline::metalog {
namespace {

constexpr Duration kHeadPollInterval = 100ms;
constexpr Duration kElectionPollInterval = 10ms;
// While the writer answers fetches at least this often, the head is read only as a health check.
constexpr Duration kMaxWriterSilence = 350ms;
constexpr Duration kHealthCheckInterval = 1s;
// Three of the writer's heartbeats.
constexpr Duration kTakeoverDelay = 600ms;
// Added per rank in the generation, so that members rarely compete.
constexpr Duration kTakeoverStagger = 50ms;
// Added for a member that has resigned for lack of acknowledgements, since its followers may be
// unable to reach it. Exceeds the staggers plus the delay with which members notice a head change.
constexpr Duration kStallPenalty = 1500ms;
// Outlasts one stalled tenure of each other member.
constexpr Duration kStallPenaltyDuration = 20s;

}  // namespace

Task<absl::Status> Membership::Start(EtcdProcess& etcd, Duration timeout) {
  co_await etcd.Stop();
  const std::filesystem::path directory = environment_.replica.directory().GetEtcdPath();
  CO_RETURN_IF_ERROR(co_await environment_.pool.Run([&] { return RemoveRecursively(directory); }));
  CO_RETURN_IF_ERROR(co_await etcd.Start(environment_.replica.options().etcd_program,
                                         environment_.config, environment_.self, generation_,
                                         directory, timeout));
  Address own_address = environment_.self.address;
  own_address.port = 0;  // The configured port is in use.
  CO_ASSIGN_OR_RETURN(const auto resolved, co_await ResolveAddress(own_address));
  const std::vector<Endpoint> endpoints = SelectListenEndpoints(environment_.executor, resolved);
  CO_ASSIGN_OR_RETURN(log_, EtcdLog::Connect(environment_.config, environment_.self,
                                             endpoints.front().address().to_string(),
                                             generation_.number(), environment_.pool));
  etcd_response_time_ = last_progress_ = Clock::now();
  Spawn(environment_.executor,
        [self = shared_from_this()]() -> Task<void> { co_await self->RunElection(); });
  co_return absl::OkStatus();
}

void Membership::Stop() {
  is_stopped_ = true;
  if (writer_ != nullptr) writer_->Stop();
}

TimePoint Membership::GetLastProgressTime() const {
  return writer_ != nullptr && writer_->is_elected() ? Clock::now() : last_progress_;
}

Task<void> Membership::RunElection() {
  int64_t revision = -1;
  TimePoint unchanged_since;
  while (!is_stopped_) {
    const absl::StatusOr<EtcdLog::Tail> tail = co_await log_->ReadHead();
    bool has_responded = tail.ok();
    if (!has_responded) has_responded = (co_await log_->PingMember()).ok();
    if (has_responded) etcd_response_time_ = Clock::now();
    has_etcd_responded_ |= has_responded;
    if (is_stopped_) break;
    if (tail.ok() && tail->revision != revision) {
      revision = tail->revision;
      unchanged_since = last_progress_ = Clock::now();
      if (revision != 0 && tail->head.writer().name() != environment_.self.name) {
        environment_.tracker.NoteAlive(tail->head.writer());
      }
    }
    if (tail.ok() && !environment_.replica.IsDiskStalled() &&
        Clock::now() - unchanged_since >= GetTakeoverDelay(*tail)) {
      const absl::Status cause = co_await TakeOver(revision);
      spdlog::info("not the metadata writer: {}", cause.ToString());
      unchanged_since = etcd_response_time_ = Clock::now();
    }
    const TimePoint health_check_time = Clock::now() + kHealthCheckInterval;
    do {
      co_await Sleep(revision > 0 ? kHeadPollInterval : kElectionPollInterval);
    } while (revision > 0 && environment_.tracker.GetTimeSinceAlive() < kMaxWriterSilence &&
             Clock::now() < health_check_time);
  }
}

Duration Membership::GetTakeoverDelay(const EtcdLog::Tail& tail) const {
  const std::string& name = environment_.self.name;
  if (tail.revision == 0 && generation_.source() == name) return 0s;
  const auto& members = generation_.members();
  const Duration delay =
      kTakeoverDelay + (Clock::now() < stall_penalty_until_ ? kStallPenalty : 0s);
  // A writer that has resigned goes last, whatever the cause.
  if (tail.head.writer().name() == name) return delay + members.size() * kTakeoverStagger;
  const auto rank =
      std::ranges::find(members, name, &pb::Generation::Member::name) - members.begin();
  return delay + rank * kTakeoverStagger;
}

Task<absl::Status> Membership::TakeOver(int64_t observed_revision) {
  CO_ASSIGN_OR_RETURN(EtcdLog::Tail tail, co_await log_->ReadTail());
  if (tail.revision != observed_revision) co_return absl::AbortedError("the log head has changed");
  if (tail.revision == 0) CO_RETURN_IF_ERROR(co_await CheckThreeMembersJoined());
  CO_RETURN_IF_ERROR(co_await ApplyTail(tail));
  if (is_stopped_) co_return absl::AbortedError("the generation has ended");

  const auto writer = std::make_shared<Writer>(environment_, log_, generation_, tail);
  writer_ = writer;
  const absl::Status cause = co_await writer->Run();
  last_progress_ = GetLastProgressTime();
  if (writer->has_stalled()) stall_penalty_until_ = Clock::now() + kStallPenaltyDuration;
  writer->Stop();
  writer_ = nullptr;
  co_return cause;
}

// Entries of a generation that only two members joined could outrank those that a lower generation
// acknowledges later (BUG_APPEND_WITH_TWO_MEMBERS in models/guard.pml).
Task<absl::Status> Membership::CheckThreeMembersJoined() {
  // With more members, etcd's own quorum is three.
  if (generation_.members_size() > kCommitQuorum) co_return absl::OkStatus();
  const auto joined_count =
      std::ranges::count(co_await ProbeVoters(environment_.config, client_), generation_.number(),
                         &pb::MemberStatus::member_generation);
  if (joined_count >= kCommitQuorum) co_return absl::OkStatus();
  co_return absl::UnavailableError(absl::StrCat("too few members: joined_count=", joined_count));
}

// Fails if the replica lacks entries that etcd has already dropped. Those are acknowledged, so one
// of any three members has them and can take over.
Task<absl::Status> Membership::ApplyTail(EtcdLog::Tail& tail) {
  Replica& replica = environment_.replica;
  const pb::Position& head = tail.revision != 0 ? tail.head.position() : generation_.base();
  const uint64_t missing_count = head.index() - replica.position().index();
  if (IsBefore(replica.position(), head) && missing_count <= tail.entries.size()) {
    tail.entries.erase(tail.entries.begin(),
                       tail.entries.end() - static_cast<ptrdiff_t>(missing_count));
    CO_RETURN_IF_ERROR(environment_.CheckReplicaStatus(
        co_await replica.Apply(generation_.number(), std::move(tail.entries))));
  }
  co_return environment_.CheckReplicaStatus(CheckChain(head, replica.position()));
}

}  // namespace stripeline::metalog
