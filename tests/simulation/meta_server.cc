#include "tests/simulation/meta_server.h"

#include "tests/simulation/invariants.h"

namespace stripeline::simulation {
namespace {

constexpr Duration kAttemptTimeout = 300ms;
// Short, so that abandoned writes expire within a schedule.
constexpr Duration kWriteTimeout = 4s;
constexpr int64_t kStartUnixMs = 1'800'000'000'000;

}  // namespace

MetaServer::MetaServer(World& world) : Process(world.timeline), world_(world) {
  environment_.write_timeout = kWriteTimeout;
  environment_.is_node_alive = [this](NodeId node) { return health_.IsKnownAlive(node); };
}

void MetaServer::OnStart() { Spawn(CollectGarbageForever()); }

int64_t MetaServer::GetUnixTime() const {
  return kStartUnixMs + ToMilliseconds(timeline().now().time_since_epoch());
}

Coroutine<absl::StatusOr<std::string>> MetaServer::CallWithRetries(Process& client,
                                                                   proto::MetaRequest request,
                                                                   Duration timeout) {
  for (const TimePoint deadline = client.now() + timeout; client.now() < deadline;) {
    absl::StatusOr<std::string> response =
        co_await world_.network.Call(client, *this, std::min(timeout, kAttemptTimeout),
                                     [this, request] { return Handle(request); });
    if (absl::IsUnavailable(response.status())) {
      co_await client.Sleep(kAttemptTimeout);
    } else if (!absl::IsDeadlineExceeded(response.status())) {
      co_return response;
    }
    if (world_.bug == PlantedBug::kRetryAsNewRequest) {
      request.set_request_id(timeline().DrawId().ToBytes());
    }
  }
  co_return absl::DeadlineExceededError(request.method() + ": no answer");
}

Coroutine<absl::StatusOr<std::string>> MetaServer::Handle(proto::MetaRequest request) {
  absl::StatusOr<std::string> response = Run(request);
  const auto kind = metadata::FindMethodKind(request.method());
  if (kind == MetaMethodKind::kTransaction || kind == MetaMethodKind::kRecorded) {
    co_await SleepBetween(1ms, 10ms);  // A crash in this time leaves the outcome unknown.
  }
  co_return response;
}

absl::StatusOr<std::string> MetaServer::Run(const proto::MetaRequest& request) {
  health_.AdvanceTime(crash_count(), now());
  const auto kind = metadata::FindMethodKind(request.method()).value_or(MetaMethodKind::kQuery);
  if (kind == MetaMethodKind::kSoftState) return RunSoftStateMethod(request);
  if (IsReadOnly(kind)) return metadata::RunQuery(store_, request);

  environment_.now_unix_ms = GetUnixTime();
  BufferedTransaction transaction(store_);
  ASSIGN_OR_RETURN(std::string response,
                   metadata::RunTransaction(transaction, environment_, request));
  world_.invariants->CheckTransaction(metadata::Reader(store_), transaction);
  transaction.CommitTo(store_);
  return response;
}

std::string MetaServer::RunSoftStateMethod(const proto::MetaRequest& request) {
  if (request.method() == proto::NodeHeartbeatRequest::descriptor()->name()) {
    const auto heartbeat = metadata::ParseRecord<proto::NodeHeartbeatRequest>(request.body());
    health_.RecordHeartbeat(heartbeat.node_id(), heartbeat.load());
    proto::NodeHeartbeatResponse response;
    *response.mutable_archiver() = state().GetOrDefault<proto::LeaseRecord>(metadata::kLeaseKey);
    return response.SerializeAsString();
  }
  const auto query = metadata::ParseRecord<proto::GetClusterViewRequest>(request.body());
  proto::ClusterView view = metadata::ReadClusterView(store_, query.known_topology_version());
  for (NodeId node = 0; node < view.cluster().node_count(); ++node) {
    *view.add_statuses() = health_.GetStatus(node);
  }
  return view.SerializeAsString();
}

Coroutine<> MetaServer::CollectGarbageForever() {
  while (true) {
    co_await Sleep(1s);
    const absl::Status status = Execute(proto::CollectGarbageRequest()).status();
    if (!status.ok()) world_.Fail(status.ToString());
  }
}

}  // namespace stripeline::simulation
