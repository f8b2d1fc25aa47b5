#include "metalog/guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/ids.h"
#include "base/version.h"
#include "metalog/identity.h"
#include "metalog/voter_calls.h"

namespace stripeline::metalog {
namespace {

constexpr Duration kTickInterval = 50ms;
// A promise takes two syncs, and a quorum may need that of a voter with a slow disk.
constexpr Duration kMinPromiseTimeout = 2s;
constexpr Duration kMaxPromiseTimeout = 16s;
// A promise keeps the log still for the proposer's timeout, and this long for the start.
constexpr Duration kFenceMargin = 3s;
// A generation whose head has not changed for this long may be replaced.
constexpr Duration kGenerationTimeout = 4s;
// How long a voter leaves the proposal to another that it can reach.
constexpr Duration kDeferTimeout = 6s;
// How long a restarted voter waits for another that is absent. Voters often restart together, and
// one that misses a generation has to wait for it to start and then needs a second one.
constexpr Duration kStartingVoterTimeout = 1s;
// Each rejoin pauses the cluster briefly, so a voter that keeps dropping out waits ever longer.
constexpr Duration kMinRejoinBackoff = 1s;
constexpr Duration kMaxRejoinBackoff = 5min;
// The minimum after etcd has failed to start. A generation takes seconds to start without a member.
constexpr Duration kStartFailureBackoff = 10s;
constexpr Duration kReplacementProbeInterval = 1s;
constexpr Duration kWarningInterval = 5s;
constexpr Duration kRejoinTimeout = 4s;
// Refusals by a writer that lacks connections, after which a voter also asks the other members.
constexpr size_t kMaxUnreachableRefusals = 3;
constexpr Duration kEtcdStartTimeout = 10s;
constexpr int kMaxStartFailures = 3;
constexpr int kMaxTimeoutFactor = 8;

// Safety needs only a number above every promise. Wall-clock time also keeps it above the numbers
// that a forced recovery cannot see. It is the voters' median, so one wrong clock has no effect.
uint64_t ChooseGenerationNumber(const std::vector<pb::MemberStatus>& voters) {
  std::vector<int64_t> times;
  times.reserve(voters.size());
  for (const pb::MemberStatus& voter : voters) times.push_back(voter.wall_clock_unix_ms());
  auto number = static_cast<uint64_t>(GetMedianTime(std::move(times)));
  for (const pb::MemberStatus& voter : voters) {
    number = std::max({number, voter.promised_generation() + 1, voter.position().generation() + 1});
  }
  return number;
}

}  // namespace

Guard::Guard(Environment& environment, Follower& follower, const TlsContext& tls, RpcServer& server)
    : environment_(environment),
      follower_(follower),
      client_(environment.executor, tls),
      incarnation_(RawId::Generate().ToBytes()),
      voter_set_(FormatVoterSet(environment.config)),
      promise_timeout_(kMinPromiseTimeout),
      rejoin_backoff_(kMinRejoinBackoff) {
  server.Register<pb::MemberStatusRequest>(
      [this](pb::MemberStatusRequest /*request*/) -> Task<absl::StatusOr<pb::MemberStatus>> {
        co_return GetStatus();
      });
  if (!environment.self.is_voter) return;
  server.Register<pb::PromiseRequest>(
      [this](pb::PromiseRequest request) { return HandlePromise(std::move(request)); });
  server.Register<pb::DrainWriterRequest>(
      [this](const pb::DrainWriterRequest& /*request*/, ServerCall& call) {
        return HandleDrain(call.peer->name);
      });
  server.Register<pb::StartGenerationRequest>(
      [this](pb::StartGenerationRequest request) { return HandleStart(std::move(request)); });
  server.Register<pb::ForceRecoveryRequest>(
      [this](const pb::ForceRecoveryRequest& /*request*/) { return HandleForceRecovery(); });
  server.Register<pb::RejoinRequest>(
      [this](pb::RejoinRequest request) { return HandleRejoin(std::move(request)); });
}

Task<void> Guard::Run() {
  while (true) {
    SuperviseMembership();
    SuperviseWriter();
    if (environment_.tracker.FindLiveWriter() == nullptr || RequestsGeneration() ||
        ShouldRetryProposal()) {
      co_await ProbeAndPropose();
    } else {
      deferring_since_ = one_absent_since_ = TimePoint::max();
      promise_timeout_ = kMinPromiseTimeout;
      co_await DetectReplacement();
    }
    co_await Sleep(kTickInterval);
  }
}

std::shared_ptr<Writer> Guard::GetLocalWriter() const {
  return membership_ != nullptr ? membership_->writer() : nullptr;
}

pb::MemberStatus Guard::GetStatus() const {
  const Replica& replica = environment_.replica;
  pb::MemberStatus status;
  status.set_name(environment_.self.name);
  status.set_incarnation(incarnation_);
  status.set_cluster_id(replica.cluster_id());
  status.set_lacks_witnessed_entry(replica.lacks_witnessed_entry());
  status.set_promised_generation(replica.promised_generation());
  status.set_wall_clock_unix_ms(ReadWallClockUnixMs());
  *status.mutable_position() = replica.position();
  status.set_has_joined(replica.has_joined());
  status.set_is_verified(replica.is_verified());
  status.set_is_pristine(replica.is_pristine());
  status.set_member_generation(replica.member_generation());
  status.set_voter_set(voter_set_);
  status.set_protocol_version(kProtocolVersion);
  status.set_cluster_version(ReadClusterVersion(*replica.committed_snapshot()));
  status.set_is_disk_stalled(replica.IsDiskStalled());
  status.set_is_generation_serving(IsGenerationServing());
  status.set_is_active(IsActive());
  status.set_requests_generation(RequestsGeneration());
  if (const auto writer = GetLocalWriter(); writer != nullptr && writer->is_elected()) {
    *status.mutable_local_writer() = writer->id();
  }
  return status;
}

bool Guard::IsActive() const {
  if (environment_.replica.is_fenced()) return true;
  if (membership_ == nullptr) return environment_.replica.member_generation() != 0;  // Starting.
  return Clock::now() - membership_->GetLastProgressTime() < kGenerationTimeout * timeout_factor_;
}

bool Guard::IsGenerationServing() const {
  if (const auto writer = GetLocalWriter()) return writer->HasCommitQuorum();
  return membership_ != nullptr && follower_.IsWriterServing(membership_->generation().number());
}

bool Guard::RequestsGeneration() const {
  if (!environment_.self.is_voter || IsActive() || environment_.replica.IsDiskStalled()) {
    return false;
  }
  if (environment_.tracker.FindLiveWriter() == nullptr) return !follower_.is_downloading();
  if (!follower_.IsCaughtUp()) return false;
  if (follower_.IsWriterStalled()) return true;
  // A working etcd member that misses its peers has a network fault, which no generation repairs.
  // One that has never reached them answers nothing, and would start the same way again.
  const bool is_etcd_working =
      membership_ != nullptr &&
      Clock::now() - membership_->etcd_response_time() <
          (membership_->has_etcd_responded() ? kGenerationTimeout : kMaxRejoinBackoff);
  return !is_etcd_working && Clock::now() >= next_rejoin_time_;
}

// The voters that promised a failed proposal would otherwise wait for their fences to expire.
bool Guard::ShouldRetryProposal() const {
  return environment_.replica.is_fenced() &&
         environment_.replica.promised_generation() == failed_generation_;
}

void Guard::Leave() {
  environment_.replica.Leave();
  if (membership_ != nullptr) std::exchange(membership_, nullptr)->Stop();
  etcd_.Kill();
}

void Guard::SuperviseMembership() {
  if (membership_ == nullptr) return;
  const uint64_t number = membership_->generation().number();
  if (environment_.replica.position().generation() >= number) {
    awaits_first_entry_ = false;
    timeout_factor_ = 1;
  }
  if (!etcd_.IsRunning()) {
    spdlog::warn("etcd exited; leaving generation {}", number);
    if (!membership_->has_etcd_responded()) DelayRejoinAfterStartFailure();
    Leave();
  } else if (environment_.tracker.writer().generation() > number) {
    spdlog::info("generation {} has been replaced", number);
    Leave();
  } else if (IsActive() && Clock::now() > next_rejoin_time_ + kGenerationTimeout * 2) {
    rejoin_backoff_ = kMinRejoinBackoff;
  }
}

// A writer that waits for its disk does not reach the append that would tell it of its successor.
void Guard::SuperviseWriter() {
  const std::shared_ptr<Writer> writer = GetLocalWriter();
  if (writer == nullptr || !writer->is_elected()) return;
  const bool is_replaced = GetTenure(environment_.tracker.writer()) > GetTenure(writer->id());
  if (!is_replaced && !environment_.replica.IsDiskStalled()) return;
  spdlog::warn("resigning as the metadata writer: is_replaced={} is_disk_stalled={}", is_replaced,
               environment_.replica.IsDiskStalled());
  writer->Stop();
}

// Two of three members are an etcd quorum, so their writer stays alive after the third has started
// a generation with the other voters. Larger generations lose their quorum when they are replaced.
Task<void> Guard::DetectReplacement() {
  if (membership_ == nullptr || membership_->generation().members_size() > kCommitQuorum ||
      Clock::now() < next_replacement_probe_time_) {
    co_return;
  }
  FindWriter(co_await ProbeVoters(environment_.config, client_));
  next_replacement_probe_time_ = Clock::now() + kReplacementProbeInterval;
}

Task<void> Guard::ProbeAndPropose() {
  std::vector<pb::MemberStatus> voters = co_await ProbeVoters(environment_.config, client_);
  if (const absl::Status status = CheckOwnCluster(voters); !status.ok()) {
    environment_.Fail(status);
    co_return;
  }
  FindWriter(voters);
  for (const pb::MemberStatus& voter : voters) {
    LogThrottledWarning(CheckVoterEligibility(voter, voters, voter_set_));
  }
  voters = SelectEligibleVoters(voters, voter_set_);
  const RecoveryMode mode = GetRecoveryMode(voters);
  const bool is_retry =
      ShouldRetryProposal() && std::ranges::none_of(voters, [&](const pb::MemberStatus& voter) {
        return voter.promised_generation() > failed_generation_;
      });
  if (!is_retry && (!RequestsGeneration() || ShouldDefer(voters))) co_return;
  if (const absl::Status quorum = CheckRecoveryQuorum(voters, mode); !quorum.ok()) {
    LogThrottledWarning(quorum);
    co_return;
  }
  deferring_since_ = one_absent_since_ = TimePoint::max();
  if (const ProcessConfig* process = environment_.tracker.FindLiveWriter()) {
    const bool is_reachable =
        std::ranges::count(voters, process->name, &pb::MemberStatus::name) > 0;
    if (!is_retry && is_reachable && !follower_.IsWriterStalled()) {
      co_await RequestRejoin(process->name, std::move(voters));
      co_return;
    }
    ExtendRejoinBackoff();
  }
  const absl::StatusOr<pb::Generation> generation = co_await Propose(std::move(voters), mode);
  if (!generation.ok()) spdlog::warn("proposal failed: {}", generation.status().ToString());
}

Task<void> Guard::RequestRejoin(std::string writer_name, std::vector<pb::MemberStatus> voters) {
  pb::RejoinRequest request;
  request.set_name(environment_.self.name);
  request.set_uptime_ms(static_cast<uint64_t>((Clock::now() - start_time_) / 1ms));
  request.set_reachable_voter_count(static_cast<uint32_t>(voters.size()));
  std::erase_if(voters, [](const auto& voter) { return !voter.is_generation_serving(); });
  const std::string proposer_name =
      unreachable_refusal_count_ < kMaxUnreachableRefusals || voters.empty()
          ? writer_name
          : voters[unreachable_refusal_count_ % voters.size()].name();
  start_failure_count_ = 0;  // The others have a writer, and an exit would reset the backoff.
  const Duration previous_backoff = rejoin_backoff_;
  ExtendRejoinBackoff();
  const absl::StatusOr<pb::Generation> generation =
      co_await client_.Call<pb::Generation>(environment_.config.FindProcess(proposer_name)->address,
                                            request, {.timeout = kRejoinTimeout});
  const bool is_unreachable = absl::IsNotFound(generation.status());
  // Other refusals, as during another voter's request, say nothing about the connections.
  if (!is_unreachable && !absl::IsFailedPrecondition(generation.status())) {
    unreachable_refusal_count_ = 0;
  } else {
    if (is_unreachable) ++unreachable_refusal_count_;
    // A refusal pauses nothing.
    LogThrottledWarning(generation.status());
    rejoin_backoff_ = previous_backoff;
    next_rejoin_time_ = Clock::now() + kMinRejoinBackoff;
  }
}

void Guard::ExtendRejoinBackoff() {
  next_rejoin_time_ = Clock::now() + rejoin_backoff_;
  rejoin_backoff_ = std::min(rejoin_backoff_ * 2, kMaxRejoinBackoff);
}

void Guard::DelayRejoinAfterStartFailure() {
  rejoin_backoff_ = std::max(rejoin_backoff_, kStartFailureBackoff);
  next_rejoin_time_ = Clock::now() + rejoin_backoff_;
}

void Guard::LogThrottledWarning(const absl::Status& status) {
  if (status.ok() || Clock::now() < next_warning_time_) return;
  spdlog::warn("{}", ToStd(status.message()));
  next_warning_time_ = Clock::now() + kWarningInterval;
}

absl::Status Guard::CheckOwnCluster(const std::vector<pb::MemberStatus>& voters) const {
  return CheckClusterId(
      absl::StrCat(environment_.self.data_directory.string(), " or ",
                   GetMarkerPath(environment_.config, environment_.self.name).string()),
      environment_.replica.cluster_id(), FindMajorityClusterId(voters));
}

void Guard::FindWriter(const std::vector<pb::MemberStatus>& voters) {
  for (const pb::MemberStatus& voter : voters) {
    if (voter.has_local_writer() && voter.name() != environment_.self.name &&
        voter.local_writer().generation() >= environment_.replica.position().generation()) {
      environment_.tracker.NoteAlive(voter.local_writer());
    }
  }
}

// Avoids competing proposals, and ones that would disturb a generation that is starting, electing
// a writer or serving with a writer that this voter cannot reach. Safety does not depend on it.
bool Guard::ShouldDefer(const std::vector<pb::MemberStatus>& voters) {
  const bool has_writer = std::ranges::any_of(voters, &pb::MemberStatus::has_local_writer);
  const auto active_count = std::ranges::count_if(voters, &pb::MemberStatus::is_active);
  if (!has_writer && active_count >= kCommitQuorum) return true;
  if (!has_writer && std::ranges::any_of(voters, &pb::MemberStatus::is_generation_serving)) {
    return true;
  }
  if (has_writer && !follower_.IsCaughtUp()) return true;

  const auto first = std::ranges::find_if(voters, &pb::MemberStatus::requests_generation);
  deferring_since_ = std::min(deferring_since_, Clock::now());
  const Duration deferred = Clock::now() - deferring_since_;
  if (first == voters.end() || first->name() != environment_.self.name) {
    return deferred < kDeferTimeout;
  }
  return has_writer && !environment_.replica.is_verified() && voters.size() < kMetaVoterCount &&
         deferred < kStartingVoterTimeout;
}

RecoveryMode Guard::GetRecoveryMode(const std::vector<pb::MemberStatus>& voters) {
  const bool is_one_absent = voters.size() == kMetaVoterCount - 1;
  one_absent_since_ = is_one_absent ? std::min(one_absent_since_, Clock::now()) : TimePoint::max();
  const MetalogOptions& options = environment_.replica.options();
  return is_one_absent && Clock::now() - one_absent_since_ >= options.absent_voter_timeout
             ? GetModeAfterTimeout(options)
             : RecoveryMode::kAllVoters;
}

Task<absl::StatusOr<pb::Generation>> Guard::Propose(std::vector<pb::MemberStatus> voters,
                                                    RecoveryMode mode) {
  const uint64_t number = ChooseGenerationNumber(voters);
  spdlog::info("proposing generation {}: voter_count={}", number, voters.size());
  co_await DrainWriters(environment_.config, client_, voters);
  // A forced recovery is not retried, and loses the entries that only a late voter has.
  const Duration timeout = mode == RecoveryMode::kForced ? kMaxPromiseTimeout : promise_timeout_;
  const TimePoint deadline = Clock::now() + timeout;
  voters = co_await CollectPromises(environment_.config, client_, voters, number, timeout);
  if (const absl::Status quorum = CheckRecoveryQuorum(voters, mode); !quorum.ok()) {
    if (Clock::now() >= deadline) promise_timeout_ = std::min(timeout * 2, kMaxPromiseTimeout);
    failed_generation_ = number;
    co_return quorum;
  }
  const pb::Generation generation = MakeGeneration(number, voters, mode);
  CO_RETURN_IF_ERROR(co_await StartMembers(environment_.config, client_, generation));
  co_return generation;
}

Task<absl::StatusOr<pb::DrainWriterResponse>> Guard::HandleDrain(std::string proposer_name) {
  if (environment_.config.FindProcess(proposer_name) == nullptr) {
    co_return absl::FailedPreconditionError("not a configured voter: name=" + proposer_name);
  }
  if (const std::shared_ptr<Writer> writer = GetLocalWriter())
    co_await writer->Drain(proposer_name);
  co_return pb::DrainWriterResponse();
}

Task<absl::StatusOr<pb::MemberStatus>> Guard::HandlePromise(pb::PromiseRequest request) {
  if (request.voter_set() != voter_set_) {
    co_return absl::FailedPreconditionError(
        absl::StrFormat("Promise: the proposer has other voters: voters=%s expected_voters=%s",
                        request.voter_set(), voter_set_));
  }
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  CO_RETURN_IF_ERROR(
      CheckClusterId("the proposal", request.cluster_id(), environment_.replica.cluster_id()));
  if (std::ranges::count(request.incarnations(), incarnation_) == 0) {
    co_return absl::AbortedError(absl::StrCat(
        "Promise: this voter restarted after the probe for generation=", request.generation()));
  }
  if (request.generation() > environment_.replica.promised_generation()) Leave();
  const Duration timeout = std::clamp<Duration>(std::chrono::milliseconds(request.timeout_ms()),
                                                kMinPromiseTimeout, kMaxPromiseTimeout);
  CO_RETURN_IF_ERROR(environment_.CheckReplicaStatus(co_await environment_.replica.Promise(
      request.generation(), Clock::now() + timeout + kFenceMargin)));
  co_return GetStatus();
}

Task<absl::StatusOr<pb::StartGenerationResponse>> Guard::HandleStart(
    pb::StartGenerationRequest request) {
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  const pb::Generation& generation = request.generation();
  const auto& members = generation.members();
  if (std::ranges::find(members, incarnation_, &pb::Generation::Member::incarnation) ==
      members.end()) {
    co_return absl::AbortedError(
        absl::StrCat("StartGeneration: another process of this voter promised generation=",
                     generation.number()));
  }
  CO_RETURN_IF_ERROR(environment_.replica.Join(generation.number()));
  follower_.NoteJoined(generation);
  rejoin_throttle_.NoteGeneration(generation, Clock::now());
  spdlog::info("joining generation {}: member_count={} base={} source={} is_forced={}",
               generation.number(), members.size(), FormatPosition(generation.base()),
               generation.source(), generation.is_forced());
  if (std::exchange(awaits_first_entry_, true)) {
    timeout_factor_ = std::min(timeout_factor_ * 2, kMaxTimeoutFactor);
  }
  const auto membership = std::make_shared<Membership>(environment_, client_, generation);
  if (const absl::Status status =
          co_await membership->Start(etcd_, kEtcdStartTimeout * timeout_factor_);
      !status.ok()) {
    spdlog::error("{}", status.ToString());
    Leave();
    DelayRejoinAfterStartFailure();
    if (++start_failure_count_ >= kMaxStartFailures) environment_.Fail(status);
    co_return status;
  }
  start_failure_count_ = 0;
  membership_ = membership;
  co_return pb::StartGenerationResponse();
}

// The writer proposes because it reaches a quorum. A voter with a bad link would lose answers, and
// so exclude healthy members. Another member proposes for a writer that cannot open connections.
Task<absl::StatusOr<pb::Generation>> Guard::HandleRejoin(pb::RejoinRequest request) {
  const std::optional<Semaphore::Permit> lock = rejoin_mutex_.TryAcquire();
  if (!lock) co_return absl::FailedPreconditionError("Rejoin: another one is in progress");
  std::vector<pb::MemberStatus> voters =
      SelectEligibleVoters(co_await ProbeVoters(environment_.config, client_), voter_set_);
  const std::shared_ptr<Writer> writer = GetLocalWriter();
  const auto requester = std::ranges::find(voters, request.name(), &pb::MemberStatus::name);
  const bool is_waiting = requester != voters.end() && !requester->is_active();
  // Promises would leave a new writer's first entry unacknowledged, which blocks reads.
  const bool is_serving = writer != nullptr ? writer->is_serving() : IsGenerationServing();
  const bool has_required_voters =
      writer != nullptr ? voters.size() >= writer->CountLiveMembers()
                        : voters.size() >= request.reachable_voter_count() &&
                              std::ranges::any_of(voters, &pb::MemberStatus::has_local_writer);
  const bool has_connections = requester != voters.end() && has_required_voters &&
                               CheckRecoveryQuorum(voters, RecoveryMode::kAllVoters).ok();
  if (!is_serving || !is_waiting || !has_connections) {
    co_return absl::Status(
        has_connections ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kNotFound,
        absl::StrFormat(
            "Rejoin refused by %s: is_serving=%d is_requester_waiting=%d reachable_voters=%d",
            environment_.self.name, is_serving, is_waiting, voters.size()));
  }
  if (const Duration required_uptime = rejoin_throttle_.GetRequiredUptime(*requester, Clock::now());
      std::cmp_less(request.uptime_ms(), required_uptime / 1ms)) {
    co_return absl::FailedPreconditionError(
        absl::StrFormat("Rejoin delayed by %s: %s restarts repeatedly: required_uptime=%s",
                        environment_.self.name, request.name(), FormatDuration(required_uptime)));
  }
  co_return co_await Propose(std::move(voters), RecoveryMode::kAllVoters);
}

Task<absl::StatusOr<pb::Generation>> Guard::HandleForceRecovery() {
  std::vector<pb::MemberStatus> voters =
      SelectEligibleVoters(co_await ProbeVoters(environment_.config, client_), voter_set_);
  if (CheckRecoveryQuorum(voters, GetModeAfterTimeout(environment_.replica.options())).ok()) {
    co_return absl::FailedPreconditionError(
        "force-recover refused: the voters have a quorum and need no operator");
  }
  CO_RETURN_IF_ERROR(CheckRecoveryQuorum(voters, RecoveryMode::kForced));
  spdlog::warn("forced recovery with {} voters: acknowledged writes may be lost", voters.size());
  co_return co_await Propose(std::move(voters), RecoveryMode::kForced);
}

}  // namespace stripeline::metalog
