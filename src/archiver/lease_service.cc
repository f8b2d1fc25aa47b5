#include "archiver/lease_service.h"

#include <map>
#include <utility>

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

// Limits a certificate to the lease of its own node's registration.
class RenewalAuthorizer {
 public:
  explicit RenewalAuthorizer(MetaClient& meta) : meta_(meta) {}

  // Asks `meta` once for each incarnation of a node.
  Task<absl::Status> AuthorizeRenewal(std::string node_name, proto::RenewLeaseRequest request) {
    const Registration claimed(request.node_id(), request.incarnation());
    const auto known = registrations_.find(node_name);
    if (known != registrations_.end() && known->second == claimed) co_return absl::OkStatus();
    proto::GetNodeRequest query;
    query.set_name(node_name);
    CO_ASSIGN_OR_RETURN(const auto node, co_await meta_.Call(query, kLeaseCallTimeout));
    const Registration current(node.node_id(), node.incarnation());
    registrations_[node_name] = current;
    if (current == claimed) co_return absl::OkStatus();
    co_return absl::PermissionDeniedError(
        absl::StrFormat("RenewLease: node_id=%d incarnation=%d is not the registration of %s",
                        request.node_id(), request.incarnation(), node_name));
  }

 private:
  using Registration = std::pair<NodeId, uint64_t>;  // With the incarnation.

  MetaClient& meta_;
  std::map<std::string, Registration> registrations_;  // By node name.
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
  RenewalAuthorizer authorizer(meta);
  RpcServer server(executor, context.tls);
  // Only this thread writes `status_`, so it may read it without the lock.
  server.Register<proto::RenewLeaseRequest>(
      [&](proto::RenewLeaseRequest request,
          ServerCall& call) -> Task<absl::StatusOr<proto::RenewLeaseResponse>> {
        if (!status_.node_leases) co_return absl::UnavailableError("this archiver is a standby");
        CO_RETURN_IF_ERROR(co_await authorizer.AuthorizeRenewal(call.peer->name, request));
        co_return status_.node_leases->RenewLease(request, Clock::now());
      });
  server.Register<proto::SetShareRequest>(
      [this](proto::SetShareRequest request) -> Task<absl::StatusOr<proto::SetShareResponse>> {
        if (!status_.node_leases) co_return absl::UnavailableError("this archiver is a standby");
        NodeLeases& leases = *status_.node_leases;
        leases.AnnounceShare(leases.CreateShareChange(std::move(request), Clock::now()));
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
