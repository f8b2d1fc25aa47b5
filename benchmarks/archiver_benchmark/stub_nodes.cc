#include "benchmarks/archiver_benchmark/stub_nodes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <boost/asio/this_coro.hpp>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "client/meta_client.h"
#include "coding/fingerprint.h"
#include "net/async.h"
#include "net/rpc.h"
#include "proto/archiver.pb.h"
#include "proto/node.pb.h"

namespace stripeline::benchmarks {
namespace {

constexpr uint16_t kStubPort = 7000;
constexpr int kHostsPerSubnet = 250;
constexpr uint64_t kCapacityBytes = 100'000 * kGiB;
constexpr uint64_t kIncarnation = 1;
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kLeaseInterval = 500ms;
// Keeps an archiver with 10,000 stubs within 20,000 file descriptors.
constexpr int kStubsPerLeaseConnection = 2;
constexpr int kConcurrentRegistrations = 64;

template <typename Copy>
void FillReport(const Copy& copy, proto::CopyReport& report) {
  report.set_copy_id(copy.copy_id());
  report.set_length(copy.length());
  report.set_fingerprint(GetStubFingerprint());
}

Duration GetSendTime(const proto::RunTaskRequest& request) {
  double longest_s = 0;
  for (const proto::TaskStep& step : request.task().steps()) {
    for (const proto::StepOutput& output : step.outputs()) {
      if (!output.has_flow()) continue;
      const auto grant =
          std::ranges::find(request.grants(), output.flow().index(), &proto::FlowGrant::flow_index);
      if (grant == request.grants().end() || grant->wire_bytes_per_s() == 0) continue;
      const uint64_t bytes = output.flow().row_count() * output.flow().row_length();
      longest_s = std::max(
          longest_s, static_cast<double>(bytes) / static_cast<double>(grant->wire_bytes_per_s()));
    }
  }
  return FromSeconds(longest_s);
}

// Answers the scrubber.
Task<absl::StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(proto::VerifyCopiesRequest request) {
  proto::VerifyCopiesResponse response;
  response.set_incarnation(kIncarnation);
  for (const proto::SourceCopy& copy : request.copies()) {
    FillReport(copy, *response.add_results()->mutable_report());
  }
  co_return response;
}

class StubProcess {
 public:
  StubProcess(const Executor& executor, const TlsContext& tls, const ClusterConfig& config,
              const StubOptions& options)
      : executor_(executor),
        options_(options),
        link_share_(config.link_share),
        meta_(executor, tls, config),
        client_(executor, tls),
        server_(executor, tls) {
    server_.Register<proto::RunTaskRequest>(std::bind_front(&StubProcess::RunTask, this));
    server_.Register<proto::AwaitTaskRequest>(std::bind_front(&StubProcess::AwaitTask, this));
    server_.Register<proto::VerifyCopiesRequest>(VerifyCopies);
    RegisterAcknowledgement<proto::SetRatesRequest, proto::SetRatesResponse>();
    RegisterAcknowledgement<proto::CancelTasksRequest, proto::CancelTasksResponse>();
    RegisterAcknowledgement<proto::DeleteCopiesRequest, proto::DeleteCopiesResponse>();
  }

  Task<absl::Status> StartStub(int index) {
    const Semaphore::Permit permit = co_await registration_slots_.Acquire();
    const proto::NodeDeclaration declaration = DeclareStub(index);
    const Address address{.host = declaration.host(), .port = kStubPort};
    for (const int offset : {kArchivalPortOffset, kRepairPortOffset}) {
      CO_RETURN_IF_ERROR(server_.Listen(address.WithPortOffset(offset)).status());
    }
    proto::RegisterNodeRequest registration;
    *registration.mutable_declaration() = declaration;
    CO_ASSIGN_OR_RETURN(const auto registered, co_await meta_.Call(registration, 1min));
    proto::ReconcileNodeRequest reconcile;
    reconcile.set_node_id(registered.node().node_id());
    reconcile.set_incarnation(kIncarnation);
    reconcile.set_finished(true);
    CO_RETURN_IF_ERROR((co_await meta_.Call(reconcile, 1min)).status());
    Spawn(executor_, SendHeartbeats(registered.node().node_id()));
    Spawn(executor_, RenewLeases(registered.node().node_id(), started_count_++));
    co_return absl::OkStatus();
  }

 private:
  template <typename Request, typename Response>
  void RegisterAcknowledgement() {
    server_.Register<Request>(
        [](Request) -> Task<absl::StatusOr<Response>> { co_return Response(); });
  }

  proto::NodeDeclaration DeclareStub(int index) const {
    proto::NodeDeclaration declaration;
    const int rack = index / options_.nodes_per_rack;
    declaration.set_name(absl::StrFormat("r%dn%d", rack, index % options_.nodes_per_rack));
    declaration.set_rack_name(absl::StrFormat("r%d", rack));
    declaration.set_host(absl::StrFormat("127.%d.%d.%d", options_.network, index / kHostsPerSubnet,
                                         1 + (index % kHostsPerSubnet)));
    declaration.set_port(kStubPort);
    declaration.set_link_bytes_per_second(options_.node_rate);
    declaration.set_uplink_bytes_per_second(options_.uplink_rate);
    declaration.set_link_share(link_share_);
    declaration.set_capacity_bytes(kCapacityBytes);
    declaration.set_placement_weight(1);
    return declaration;
  }

  // A task that writes a copy takes a second call, as it does on a node.
  Task<absl::StatusOr<proto::RunTaskResponse>> RunTask(proto::RunTaskRequest request) {
    const proto::NodeTask& task = request.task();
    proto::RunTaskResponse response;
    response.set_incarnation(kIncarnation);
    for (const proto::OutputCopy& output : task.outputs())
      FillReport(output, *response.add_reports());
    for (const uint32_t index : task.verified_source_indexes()) {
      FillReport(task.sources(static_cast<int>(index)), *response.add_reports());
    }
    if (!request.grants().empty()) co_await Sleep(GetSendTime(request));
    if (task.outputs().empty()) co_return response;
    // The stubs of a process share one server, so each gets the reports of all of them.
    PendingReports& pending = pending_reports_[request.task_id()];
    pending.response.MergeFrom(response);
    ++pending.caller_count;
    response.Clear();
    response.set_reports_pending(true);
    co_return response;
  }

  Task<absl::StatusOr<proto::RunTaskResponse>> AwaitTask(proto::AwaitTaskRequest request) {
    const auto pending = pending_reports_.find(request.task_id());
    if (pending == pending_reports_.end()) co_return absl::NotFoundError("no such task");
    proto::RunTaskResponse response = pending->second.response;
    if (--pending->second.caller_count == 0) pending_reports_.erase(pending);
    co_return response;
  }

  Task<void> SendHeartbeats(NodeId node) {
    proto::NodeHeartbeatRequest request;
    request.set_node_id(node);
    request.set_incarnation(kIncarnation);
    request.mutable_load()->set_free_bytes(kCapacityBytes / 2);
    while (true) {
      const TimePoint start = Clock::now();
      const auto response = co_await meta_.Call(request);
      if (response.ok()) {
        leader_ = {.host = response->archiver().host(),
                   .port = static_cast<uint16_t>(response->archiver().port())};
      }
      co_await SleepUntil(start + kHeartbeatInterval);
    }
  }

  Task<void> RenewLeases(NodeId node, int local_index) {
    proto::RenewLeaseRequest request;
    request.set_node_id(node);
    request.set_incarnation(kIncarnation);
    while (true) {
      const TimePoint start = Clock::now();
      if (leader_.port != 0) {
        const auto response = co_await client_.Call<proto::RenewLeaseResponse>(
            leader_, request, {.lane = local_index / kStubsPerLeaseConnection});
        if (response.ok()) {
          request.set_epoch(response->epoch());
          request.set_session(response->session());
        }
      }
      co_await SleepUntil(start + kLeaseInterval);
    }
  }

  struct PendingReports {
    proto::RunTaskResponse response;
    int caller_count = 0;
  };

  Executor executor_;
  StubOptions options_;
  double link_share_;
  MetaClient meta_;
  RpcClient client_;
  RpcServer server_;
  Semaphore registration_slots_{kConcurrentRegistrations};
  int started_count_ = 0;
  Address leader_;
  absl::flat_hash_map<uint64_t, PendingReports> pending_reports_;
};

}  // namespace

std::string GetStubFingerprint() { return std::string(kFingerprintBytes, '\0'); }

Task<absl::Status> RunStubNodes(const ClusterConfig& config, StubOptions options,
                                int process_index) {
  // The certificate of a node speaks for that node only.
  CO_ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  StubProcess process(co_await asio::this_coro::executor, tls, config, options);
  std::vector<Task<absl::Status>> starts;
  for (int index = process_index; index < options.node_count; index += options.process_count) {
    starts.push_back(process.StartStub(index));
  }
  for (const absl::Status& status : co_await WhenAll(std::move(starts))) CO_RETURN_IF_ERROR(status);
  while (true) co_await Sleep(1h);
}

}  // namespace stripeline::benchmarks
