#include "archiver/lease_service.h"

#include <absl/container/flat_hash_map.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <utility>
#include <vector>

#include "client/meta_client.h"
#include "leases/lease_timing.h"
#include "net/async.h"
#include "net/rpc.h"

namespace stripeline {
namespace {

// Short, because a lease counts from when its request was first sent.
constexpr Duration kLeaseCallTimeout = 1500ms;
constexpr Duration kMainLoopTimeout = 30s;
constexpr Duration kProbeTimeout = 200ms;
// Besides the loop that renews the leadership. One loop is a third busy with 2,400 nodes.
constexpr int kRenewalLoopCount = 5;

// Returns the executor of an event loop on a new thread, which runs until the process ends.
Task<Executor> StartEventLoop() {
  const Executor caller = co_await asio::this_coro::executor;
  Executor executor;
  Event has_started;
  SpawnOnNewThread([&]() -> Task<void> {
    executor = co_await asio::this_coro::executor;
    asio::post(caller, [&has_started] { has_started.Set(); });
    co_await SleepUntil(TimePoint::max());
  });
  co_await has_started.Wait();
  co_return executor;
}

// Sends a request that the lease port does not serve. A running leader rejects it, one that is
// slow, paused or cut off does not answer, and a closed port gives Unavailable.
Task<bool> HasLeaderExited(RpcClient& client, const proto::LeaseRecord& lease) {
  const proto::GetJobStatusRequest request;
  const Address address{
      .host = lease.host(), .port = static_cast<uint16_t>(lease.port()), .name = lease.name()};
  const auto response = co_await client.Call<proto::GetJobStatusResponse>(
      address, request, {.timeout = kProbeTimeout});
  co_return absl::IsUnavailable(response.status());
}

// Limits a certificate to the lease of its own node's registration. Thread-safe.
class RenewalAuthorizer {
 public:
  // `executor` is that of `meta`.
  RenewalAuthorizer(Executor executor, MetaClient& meta)
      : executor_(std::move(executor)), meta_(meta) {}

  // Asks `meta` once for each incarnation of a node.
  Task<absl::Status> AuthorizeRenewal(std::string node_name, proto::RenewLeaseRequest request) {
    const Registration claimed(request.node_id(), request.incarnation());
    if (IsRegistered(node_name, claimed)) co_return absl::OkStatus();
    CO_RETURN_IF_ERROR(
        co_await asio::co_spawn(executor_, FetchRegistration(node_name), asio::use_awaitable));
    if (IsRegistered(node_name, claimed)) co_return absl::OkStatus();
    co_return absl::PermissionDeniedError(
        absl::StrFormat("RenewLease: node_id=%d incarnation=%d is not the registration of %s",
                        request.node_id(), request.incarnation(), node_name));
  }

 private:
  using Registration = std::pair<NodeId, uint64_t>;  // With the incarnation.

  bool IsRegistered(const std::string& node_name, Registration claimed) {
    const std::scoped_lock lock(mutex_);
    const auto known = registrations_.find(node_name);
    return known != registrations_.end() && known->second == claimed;
  }

  Task<absl::Status> FetchRegistration(std::string node_name) {
    proto::GetNodeRequest query;
    query.set_name(node_name);
    CO_ASSIGN_OR_RETURN(const auto node, co_await meta_.Call(query, kLeaseCallTimeout));
    const std::scoped_lock lock(mutex_);
    registrations_[node_name] = {node.node_id(), node.incarnation()};
    co_return absl::OkStatus();
  }

  const Executor executor_;
  MetaClient& meta_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, Registration> registrations_;  // By node name.
};

}  // namespace

std::shared_ptr<LeaseService> LeaseService::Start(const RoleContext& context) {
  auto service = std::make_shared<LeaseService>();
  SpawnOnNewThread([service, &context]() -> Task<void> {
    absl::Status error = co_await service->Run(context, co_await asio::this_coro::executor);
    const std::scoped_lock lock(service->mutex_);
    service->status_.fatal_error = std::move(error);
  });
  return service;
}

LeadershipStatus LeaseService::PollStatus() {
  const std::scoped_lock lock(mutex_);
  last_poll_at_ = Clock::now();
  return status_;
}

Task<absl::Status> LeaseService::Run(const RoleContext& context, Executor executor) {
  MetaClient meta(executor, context.tls, context.config);
  RenewalAuthorizer authorizer(executor, meta);
  RpcServer server(executor, context.tls);
  std::vector<Executor> renewal_loops(kRenewalLoopCount);
  for (Executor& loop : renewal_loops) loop = co_await StartEventLoop();
  server.AddEventLoops(renewal_loops);
  server.AllowAnyThread<proto::RenewLeaseRequest>();
  server.Register<proto::RenewLeaseRequest>(
      [&](proto::RenewLeaseRequest request,
          ServerCall& call) -> Task<absl::StatusOr<proto::RenewLeaseResponse>> {
        CO_ASSIGN_OR_RETURN(NodeLeases* const leases, GetNodeLeases());
        CO_RETURN_IF_ERROR(co_await authorizer.AuthorizeRenewal(call.peer->name, request));
        co_return leases->RenewLease(request, Clock::now());
      });
  server.Register<proto::SetShareRequest>(
      [this](proto::SetShareRequest request) -> Task<absl::StatusOr<proto::SetShareResponse>> {
        CO_ASSIGN_OR_RETURN(NodeLeases* const leases, GetNodeLeases());
        leases->AnnounceShare(leases->CreateShareChange(std::move(request), Clock::now()));
        co_return proto::SetShareResponse();
      });
  server.AllowStorageNodes<proto::RenewLeaseRequest>();
  CO_RETURN_IF_ERROR(server.Listen(context.process.address).status());

  RpcClient leader_client(executor, context.tls);
  LeaderElection election(RawId::Generate().ToBytes(), context.process.name,
                          context.process.address);
  while (true) {
    const bool has_leader_exited =
        election.IsRenewalOverdue(Clock::now()) &&
        co_await HasLeaderExited(leader_client, election.observed_lease());
    const TimePoint sent_at = Clock::now();
    if (IsMainLoopResponsive(sent_at)) {
      const auto response =
          co_await meta.Call(election.MakeRequest(sent_at, has_leader_exited), kLeaseCallTimeout);
      if (response.ok()) election.OnResponse(*response, sent_at, Clock::now());
      Publish(election, AddContext(response.status(), "AcquireLease"));
    }
    co_await SleepUntil(sent_at + kLeadershipRenewalInterval);
  }
}

absl::StatusOr<NodeLeases*> LeaseService::GetNodeLeases() {
  const std::scoped_lock lock(mutex_);
  if (!status_.node_leases) return absl::UnavailableError("this archiver is a standby");
  return status_.node_leases.get();
}

bool LeaseService::IsMainLoopResponsive(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return now < last_poll_at_ + kMainLoopTimeout;
}

void LeaseService::Publish(const LeaderElection& election, const absl::Status& health) {
  const std::scoped_lock lock(mutex_);
  status_.state = election.state();
  status_.health = health;
  status_.leader_name = election.observed_lease().name();
  if (election.state() != LeaderElection::State::kLeader || !health.ok()) return;
  if (!status_.node_leases) status_.node_leases = std::make_shared<NodeLeases>(election.epoch());
  status_.node_leases->ExtendLeadership(election.valid_until(), Clock::now());
  status_.links_idle_at = election.links_idle_at();
}

}  // namespace stripeline
