#include "client/meta_client.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/hedge_delay.h"
#include "base/ids.h"
#include "base/version.h"
#include "metadata/history.h"
#include "net/async.h"
#include "net/rpc.h"
#include "net/rpc_status.h"
#include "proto/meta_forwarding.pb.h"

namespace stripeline {
namespace {

// How long a member may take before the request also goes to another one.
constexpr Duration kQueryHedgeMargin = 2ms;
constexpr Duration kMaxQueryHedgeDelay = 50ms;
constexpr Duration kMaxSaturatedHedgeDelay = 4s;
constexpr Duration kWriterHedgeDelay = 300ms;
constexpr Duration kScanHedgeDelay = 1s;

// Of a member's average latency. The cap keeps one long stall from excluding it for long.
constexpr int kLatencySampleDivisor = 8;
constexpr int kSkipDecayDivisor = 64;
constexpr Duration kMaxLatencySample = 200ms;

constexpr Duration kRpcTimeout = 5s;
constexpr Duration kProbeInterval = 500ms;
// A writer that answers nothing for this long, not even a probe, is called through other members.
constexpr Duration kUnreachableTimeout = 500ms;
// The delay after a refusal grows by one step with each RPC of a call.
constexpr Duration kBackoffStep = 10ms;
constexpr Duration kMaxBackoff = 150ms;
// The retry budget: only this many queries, and as many transactions, repeat their request at one
// time. So the load on a service that fails does not grow with the number of calls that wait.
constexpr uint64_t kMaxRetryingCallCount = 32;

// A call that a relay has not answered in this time goes to the writer, as do those of the
// following kRelayBackoff.
constexpr Duration kRelayTimeout = 200ms;
constexpr Duration kRelayBackoff = 2s;
// The writer takes the heartbeats of this many nodes directly, so a small cluster has no relays.
constexpr NodeId kDirectNodeCount = 100;
// Such a cluster has too few gateways to fill batches, and a relayed poll costs two RPCs.
constexpr NodeId kMaxDirectPollNodeCount = 500;

// Returns whether `request` is one of the periodic calls that all nodes or gateways make.
bool ShouldRelay(const google::protobuf::Message& request) {
  if (const auto* heartbeat = dynamic_cast<const proto::NodeHeartbeatRequest*>(&request)) {
    return heartbeat->node_id() >= kDirectNodeCount;
  }
  const auto* view = dynamic_cast<const proto::GetClusterViewRequest*>(&request);
  return view != nullptr && view->node_table().precision() == proto::VIEW_SUMMARY &&
         view->node_table().max_age_ms() > 0 &&
         view->node_table().node_count() > kMaxDirectPollNodeCount;
}

bool NeedsWriter(MetaMethodKind kind) { return !IsReadOnly(kind); }

}  // namespace

// Thread-safe.
class KnownMark {
 public:
  proto::HistoryMark Get() const {
    const std::scoped_lock lock(mutex_);
    return mark_;
  }
  void Set(proto::HistoryMark mark) {
    const std::scoped_lock lock(mutex_);
    mark_ = std::move(mark);
  }
  void Update(const proto::HistoryMark& sent, const proto::MetaResponse& response) {
    if (!response.has_mark()) return;
    const std::scoped_lock lock(mutex_);
    UpdateKnownMark(sent, response, mark_);
  }

 private:
  mutable std::mutex mutex_;
  proto::HistoryMark mark_;
};

// Chooses members. Shared with the RPCs that are still running after their call has returned.
class MetaClient::Router : public std::enable_shared_from_this<Router> {
 public:
  // One call, which may have an RPC pending on several members.
  struct PendingCall {
    proto::MetaRequest request;
    MetaMethodKind kind = MetaMethodKind::kQuery;
    std::vector<size_t> busy_members;
    size_t sent_count = 0;
    bool should_relay = false;
    std::optional<absl::StatusOr<std::string>> result;
    absl::Status last_error = absl::UnavailableError("no member has answered");
    bool is_known_mark_lost = false;
    Condition rpc_finished;

    bool IsShortQuery() const {
      return !NeedsWriter(kind) && !IsLongQuery(kind, request.body().size());
    }
  };

  Router(const Executor& executor, TlsContext tls, const ClusterConfig& config, GroupId group)
      : executor_(executor), rpc_(executor, std::move(tls)), next_member_(RawId::Generate().low) {
    probe_.set_method(proto::GetLeaseRequest::descriptor()->name());
    probe_.set_group_id(group);
    probe_.set_group_count(config.GetMetaGroupCount());
    for (const ProcessConfig& meta : config.ListMetas(group)) {
      members_.push_back({.name = meta.name, .address = meta.address});
    }
  }

  Task<absl::StatusOr<std::string>> Run(std::shared_ptr<PendingCall> call, Duration timeout) {
    const TimePoint deadline = Clock::now() + timeout;
    if (call->should_relay && writer_ && Clock::now() >= next_relay_time_) {
      co_await TryRelay(*call);
      if (call->result) co_return *std::move(call->result);
    }
    Semaphore& retry_budget = NeedsWriter(call->kind) ? writer_retry_budget_ : query_retry_budget_;
    std::optional<Semaphore::Permit> retry_permit;
    for (int rpc_count = 0; Clock::now() < deadline; ++rpc_count) {
      if (rpc_count > 0 && !retry_permit) retry_permit = retry_budget.TryAcquire();
      if (rpc_count > 0 && !retry_permit) {
        co_await call->rpc_finished.WaitFor(std::min(kMaxBackoff, rpc_count * kBackoffStep));
        if (call->result) co_return *std::move(call->result);
        continue;
      }
      const std::optional<size_t> member = ChooseMember(*call);
      if (member) {
        call->busy_members.push_back(*member);
        ++call->sent_count;
        Spawn(executor_, Send(shared_from_this(), call, *member));
      }
      const bool has_finished = co_await WaitForRpc(*call, member, deadline);
      if (!call->result && has_finished && rpc_count > 0) {
        co_await call->rpc_finished.WaitFor(std::min(kMaxBackoff, rpc_count * kBackoffStep));
      }
      if (call->result) co_return *std::move(call->result);
      if (!has_finished && member) members_[*member].is_suspect = true;
      if (!has_finished && call->IsShortQuery()) query_hedge_delay_.RecordHedge();
    }
    co_return absl::DeadlineExceededError(absl::StrFormat(
        "%s: no answer from the metadata service within %d ms: %s", call->request.method(),
        ToMilliseconds(timeout), call->last_error.message()));
  }

  std::shared_ptr<KnownMark>& known_mark() { return known_mark_; }

 private:
  struct Member {
    std::string name;
    Address address;
    bool is_suspect = false;  // Failed or was slow, and has not answered since.
    bool is_being_probed = false;
    bool is_release_checked = false;
    TimePoint last_answer_time;
    TimePoint unanswered_since = TimePoint::max();          // The first RPC after its last answer.
    std::map<MetaMethodKind, TimePoint> last_result_times;  // When it last answered such a call.
    TimePoint last_probe_time;
    Duration query_latency{};  // A moving average, of short queries.
  };

  // A member that is much slower than the fastest misses its turn in the rotation. Each miss lowers
  // its average, so that it is tried again.
  bool SkipIfSlow(Member& member) {
    const bool is_slow = std::ranges::any_of(members_, [&](const Member& other) {
      return !other.is_suspect && other.query_latency > Duration::zero() &&
             member.query_latency > (2 * other.query_latency) + kQueryHedgeMargin;
    });
    if (is_slow) member.query_latency -= member.query_latency / kSkipDecayDivisor;
    return is_slow;
  }

  bool IsWriterUnreachable() const {
    return writer_ && Clock::now() - kUnreachableTimeout > members_[*writer_].unanswered_since;
  }

  // Returns the writer if the call needs and can reach it, else the next member in rotation.
  // Prefers members that are not suspect, and returns nullopt if the call is pending on all.
  std::optional<size_t> ChooseMember(const PendingCall& call) {
    const auto is_idle = [&](size_t index) {
      return std::ranges::find(call.busy_members, index) == call.busy_members.end();
    };
    if (NeedsWriter(call.kind) && writer_) {
      if (is_idle(*writer_) && !IsWriterUnreachable()) return writer_;
      StartProbe(*writer_);
    }
    std::optional<size_t> fallback;
    for (size_t step = 0; step < members_.size(); ++step) {
      const size_t index = next_member_++ % members_.size();
      if (!is_idle(index)) continue;
      if (members_[index].is_suspect) {
        StartProbe(index);
      } else if (call.sent_count + 1 < members_.size() &&
                 ((!NeedsWriter(call.kind) && writer_ == index) ||
                  (call.IsShortQuery() && SkipIfSlow(members_[index])))) {
        // Queries and the writer's transactions would delay each other. But it, or a slow member,
        // may be the only upgraded one.
        fallback = index;
      } else {
        return index;
      }
      if (!fallback) fallback = index;
    }
    if (fallback) next_member_ = *fallback + 1;
    return fallback;
  }

  // Leaves the call without a result if the relay fails. See meta/request_relay.h.
  Task<void> TryRelay(PendingCall& call) {
    if (members_.size() == 1) co_return;
    while (!relay_ || relay_ == writer_) relay_ = RawId::Generate().low % members_.size();
    const size_t index = *relay_;
    proto::RelayRequest request;
    *request.mutable_request() = call.request;
    const TimePoint start_time = Clock::now();
    auto response = co_await rpc_.Call<proto::MetaResponse>(
        members_[index].address, std::move(request), {.timeout = kRelayTimeout});
    if (!response.ok()) {
      relay_.reset();
      next_relay_time_ = Clock::now() + kRelayBackoff;
      co_return;
    }
    SynchronizeClusterTime(response->cluster_unix_ms(), start_time);
    RecordResponse(call, index, std::move(response));
  }

  Duration GetHedgeDelay(const PendingCall& call) const {
    if (call.IsShortQuery()) return query_hedge_delay_.GetDelay();
    return NeedsWriter(call.kind) ? kWriterHedgeDelay : kScanHedgeDelay;
  }

  // Returns false once it is time to hedge. A member that answers other calls of the kind meanwhile
  // is only busy, and hedging would multiply the load that makes it so.
  Task<bool> WaitForRpc(PendingCall& call, std::optional<size_t> member, TimePoint deadline) {
    while (true) {
      const TimePoint start_time = Clock::now();
      const TimePoint hedge_time = start_time + GetHedgeDelay(call);
      if (co_await call.rpc_finished.WaitUntil(std::min(deadline, hedge_time))) co_return true;
      const bool is_busy = member && members_[*member].last_result_times[call.kind] > start_time;
      if (!is_busy || hedge_time >= deadline) co_return false;
    }
  }

  Task<absl::StatusOr<proto::MetaResponse>> Exchange(size_t index,
                                                     const google::protobuf::Message& request) {
    Member& member = members_[index];
    proto::MetaResponse response;
    const TimePoint start_time = Clock::now();
    member.unanswered_since = std::min(member.unanswered_since, start_time);
    const absl::Status status =
        co_await rpc_.Invoke(member.address, request, response, {.timeout = kRpcTimeout});
    member.is_suspect = IsRetryable(status);
    if (!member.is_suspect) {
      member.unanswered_since = TimePoint::max();
      member.last_answer_time = Clock::now();
    } else if (absl::IsDeadlineExceeded(status) &&
               Clock::now() - member.last_answer_time >= kRpcTimeout) {
      // After a partition, a new connection recovers sooner than TCP's retransmission backoff.
      member.last_answer_time = Clock::now();
      rpc_.Disconnect(member.address);
    }
    if (!status.ok()) co_return status;
    if (response.protocol_version() == 0 && !member.is_release_checked) {
      CO_RETURN_IF_ERROR(co_await CheckRelease(member));
    }
    SynchronizeClusterTime(response.cluster_unix_ms(), start_time);
    co_return response;
  }

  // Of the releases that send no protocol version, only 0.2.1 has ForwardToWriterRequest. It
  // refuses to forward a query, so the call has no effect.
  Task<absl::Status> CheckRelease(Member& member) {
    proto::ForwardToWriterRequest request;
    *request.mutable_request() = probe_;
    proto::MetaResponse response;
    const absl::Status status =
        co_await rpc_.Invoke(member.address, request, response, {.timeout = kRpcTimeout});
    if (absl::IsUnimplemented(status)) {
      co_return absl::FailedPreconditionError(member.name + kUnsupportedReleaseMessage);
    }
    member.is_release_checked = !IsRetryable(status);
    co_return member.is_release_checked ? absl::OkStatus() : status;
  }

  static Task<void> Send(std::shared_ptr<Router> self, std::shared_ptr<PendingCall> call,
                         size_t index) {
    const TimePoint start_time = Clock::now();
    const google::protobuf::Message* request = &call->request;
    proto::ForwardToWriterRequest forward_request;
    if (NeedsWriter(call->kind) && self->writer_ != index && self->IsWriterUnreachable()) {
      *forward_request.mutable_request() = call->request;
      request = &forward_request;
    }
    absl::StatusOr<proto::MetaResponse> response = co_await self->Exchange(index, *request);
    std::erase(call->busy_members, index);
    if (response.ok() && call->IsShortQuery()) {
      const Duration latency = Clock::now() - start_time;
      self->query_hedge_delay_.RecordLatency(latency);
      Duration& average = self->members_[index].query_latency;
      average += (std::min(latency, kMaxLatencySample) - average) / kLatencySampleDivisor;
    }
    if (response.ok() && !response->redirect()) {
      self->members_[index].last_result_times[call->kind] = Clock::now();
    }
    if (!call->result) self->RecordResponse(*call, index, std::move(response));
    call->rpc_finished.NotifyAll();
  }

  std::optional<size_t> FindMember(const std::string& name) const {
    const auto member = std::ranges::find(members_, name, &Member::name);
    if (member == members_.end()) return std::nullopt;
    return member - members_.begin();
  }

  void RecordResponse(PendingCall& call, size_t index,
                      absl::StatusOr<proto::MetaResponse> response) {
    if (IsRetryable(response.status())) {
      call.last_error = AddContext(response.status(), members_[index].name);
      if (NeedsWriter(call.kind) && writer_ == index) writer_.reset();
    } else if (absl::IsUnimplemented(response.status())) {
      // A member of an earlier version. Another one may know the method, or it may be upgraded.
      call.last_error = AddContext(response.status(), members_[index].name);
    } else if (!response.ok()) {
      call.result.emplace(response.status());
    } else if (response->redirect()) {
      if (const std::optional<size_t> writer = FindMember(response->writer_name())) {
        writer_ = writer;
      } else {
        call.last_error = absl::UnavailableError(members_[index].name + " knows no writer");
        if (writer_ == index) writer_.reset();
      }
    } else {
      if (NeedsWriter(call.kind)) {
        writer_ = FindMember(response->writer_name()).value_or(index);
      }
      known_mark_->Update(call.request.known_mark(), *response);
      call.is_known_mark_lost = response->is_known_mark_lost();
      call.result.emplace(std::move(*response->mutable_body()));
    }
  }

  // Tests a suspect member in the background, so that no caller waits for it.
  void StartProbe(size_t index) {
    Member& member = members_[index];
    if (member.is_being_probed || Clock::now() - member.last_probe_time < kProbeInterval) return;
    member.is_being_probed = true;
    Spawn(executor_, [self = shared_from_this(), index]() -> Task<void> {
      (co_await self->Exchange(index, self->probe_)).IgnoreError();
      self->members_[index].is_being_probed = false;
      self->members_[index].last_probe_time = Clock::now();
    });
  }

  Executor executor_;
  RpcClient rpc_;
  proto::MetaRequest probe_;
  std::vector<Member> members_;
  std::optional<size_t> writer_;
  size_t next_member_;
  std::optional<size_t> relay_;
  TimePoint next_relay_time_;
  HedgeDelay query_hedge_delay_{kQueryHedgeMargin, kMaxQueryHedgeDelay, kMaxSaturatedHedgeDelay};
  Semaphore query_retry_budget_{kMaxRetryingCallCount};
  Semaphore writer_retry_budget_{kMaxRetryingCallCount};
  std::shared_ptr<KnownMark> known_mark_ = std::make_shared<KnownMark>();
};

MetaClient::MetaClient(const Executor& executor, TlsContext tls, const ClusterConfig& config,
                       GroupId group)
    : group_(group),
      group_count_(std::make_shared<std::atomic<GroupId>>(config.GetMetaGroupCount())),
      router_(std::make_shared<Router>(executor, std::move(tls), config, group)) {}

proto::HistoryMark MetaClient::known_mark() const { return router_->known_mark()->Get(); }

const std::shared_ptr<KnownMark>& MetaClient::shared_mark() const { return router_->known_mark(); }

void MetaClient::set_shared_mark(std::shared_ptr<KnownMark> mark) {
  router_->known_mark() = std::move(mark);
}

void MetaClient::ResumeFromMark(proto::HistoryMark mark, std::function<void()> on_lost) {
  router_->known_mark()->Set(std::move(mark));
  on_mark_lost_ = std::move(on_lost);
}

Task<absl::Status> MetaClient::Invoke(const google::protobuf::Message& request,
                                      google::protobuf::Message& response, MetaMethodKind kind,
                                      Duration timeout) {
  auto call = std::make_shared<Router::PendingCall>();
  call->kind = kind;
  call->should_relay = ShouldRelay(request);
  call->request.set_method(request.GetDescriptor()->name());
  call->request.set_group_id(group_);
  call->request.set_group_count(*group_count_);
  call->request.set_needs_all_groups(needs_all_groups_);
  call->request.set_body(request.SerializeAsString());
  if (call->request.ByteSizeLong() > kMaxRpcMessageBytes) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("%s: request_bytes=%d exceeds %d", call->request.method(),
                        call->request.ByteSizeLong(), kMaxRpcMessageBytes));
  }
  if (NeedsWriter(kind)) {
    if (kind != MetaMethodKind::kSoftState && !IsClusterTimeSynchronized()) {
      // The issue time must be cluster time, which any response carries.
      const auto lease = co_await Call(proto::GetLeaseRequest(), timeout);
      CO_RETURN_IF_ERROR(AddContext(lease.status(), call->request.method()));
    }
    call->request.set_request_id(RawId::Generate().ToBytes());
    call->request.set_issued_at_unix_ms(GetUnixMilliseconds());
  }
  // The first request of a process is a query, and voters that have no writer need its mark too.
  if (NeedsWriter(kind) || !IsClusterTimeSynchronized()) {
    *call->request.mutable_known_mark() = known_mark();
  }
  CO_ASSIGN_OR_RETURN(const std::string body, co_await router_->Run(call, timeout));
  if (call->is_known_mark_lost) on_mark_lost_();
  if (!response.ParseFromString(body)) {
    co_return absl::InternalError(
        absl::StrCat(call->request.method(), ": malformed ", response.GetTypeName()));
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
