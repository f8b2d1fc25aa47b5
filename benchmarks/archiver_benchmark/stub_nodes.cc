#include "benchmarks/archiver_benchmark/stub_nodes.h"

#include <absl/container/flat_hash_map.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/this_coro.hpp>
#include <csignal>
#include <deque>
#include <iostream>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "benchmarks/archiver_benchmark/stub_files.h"
#include "benchmarks/archiver_benchmark/stub_flows.h"
#include "client/meta_groups.h"
#include "coding/fingerprint.h"
#include "metadata/disk_state.h"
#include "net/async.h"
#include "net/rpc.h"
#include "proto/archiver.pb.h"
#include "proto/node.pb.h"

namespace stripeline::benchmarks {
namespace {

constexpr uint16_t kStubPort = 7000;
constexpr int kHostsPerSubnet = 250;
constexpr uint64_t kCapacityBytes = 100'000 * kGiB;
constexpr double kNodeRate = 25'000 * kBytesPerMegabit;
constexpr double kSlowRate = 1000 * kBytesPerMegabit;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kViewPollInterval = 500ms;
constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kLeaseInterval = 500ms;
constexpr int kConcurrentRegistrations = 64;

std::string GetStubName(NodeId node) {
  return absl::StrFormat("r%dn%d", node / kStubsPerRack, node % kStubsPerRack);
}

template <typename Copy>
void FillReport(const Copy& copy, proto::CopyReport& report) {
  report.set_copy_id(copy.copy_id());
  report.set_length(copy.length());
  report.set_fingerprint(GetStubFingerprint());
}

// Answers the scrubber.
Task<absl::StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(uint64_t incarnation,
                                                               proto::VerifyCopiesRequest request) {
  proto::VerifyCopiesResponse response;
  response.set_incarnation(incarnation);
  for (const proto::SourceCopy& copy : request.copies()) {
    FillReport(copy, *response.add_results()->mutable_report());
  }
  co_return response;
}

class StubProcess {
 public:
  StubProcess(const Executor& executor, const TlsContext& tls, const ClusterConfig& config,
              KeyPair authority, const StubOptions& options)
      : executor_(executor),
        options_(options),
        tls_(tls),
        config_(config),
        shared_meta_(std::make_shared<MetaGroups>(executor, tls, config)),
        authority_(std::move(authority)) {}

  // The archiver accepts a stub's answers and lease renewals only under the stub's own name.
  absl::StatusOr<TlsContext> CreateStubTls(const proto::NodeDeclaration& stub) const {
    ASSIGN_OR_RETURN(const KeyPair identity,
                     IssueCertificate(authority_, stub.name(), stub.host(), {}));
    return CreateMutualTls(identity, authority_.certificate);
  }

  absl::Status StartServer(NodeId node, const proto::NodeDeclaration& stub, uint64_t incarnation,
                           const TlsContext& tls) {
    RpcServer& server = servers_.emplace_back(executor_, tls);
    server.Register<proto::RunTaskRequest>(
        std::bind_front(&StubProcess::RunTask, this, incarnation));
    server.Register<proto::AwaitTaskRequest>(std::bind_front(&StubProcess::AwaitTask, this));
    server.Register<proto::VerifyCopiesRequest>(std::bind_front(VerifyCopies, incarnation));
    server.Register<proto::SetRatesRequest>(
        [this](proto::SetRatesRequest request) -> Task<absl::StatusOr<proto::SetRatesResponse>> {
          flows_.SetRates(request);
          co_return proto::SetRatesResponse();
        });
    RegisterFileMethods(server, shared_meta_->root(), node, incarnation, options_.orphan_fraction);
    RegisterAcknowledgement<proto::CancelTasksRequest, proto::CancelTasksResponse>(server);
    RegisterAcknowledgement<proto::DeleteCopiesRequest, proto::DeleteCopiesResponse>(server);
    const Address address{.host = stub.host(), .port = kStubPort};
    if (options_.orphan_fraction > 0) RETURN_IF_ERROR(server.Listen(address).status());
    for (const int offset : {kArchivalPortOffset, kRepairPortOffset}) {
      RETURN_IF_ERROR(server.Listen(address.WithPortOffset(offset)).status());
    }
    return absl::OkStatus();
  }

  Task<absl::Status> StartStub(NodeId node) {
    Semaphore::Permit permit;
    if (!options_.is_restart) permit = co_await registration_slots_.Acquire();
    const auto meta =
        options_.is_restart ? std::make_shared<MetaGroups>(executor_, tls_, config_) : shared_meta_;
    proto::GetNodeRequest query;
    query.set_name(GetStubName(node));
    CO_ASSIGN_OR_RETURN(const proto::NodeRecord loaded,
                        co_await shared_meta_->root().Call(query, 1min));
    proto::RegisterNodeRequest registration;
    *registration.mutable_declaration() = loaded.declaration();
    CO_ASSIGN_OR_RETURN(const TlsContext stub_tls, CreateStubTls(loaded.declaration()));
    CO_ASSIGN_OR_RETURN(const auto registered, co_await meta->root().Call(registration, 1min));
    const uint64_t incarnation = registered.node().incarnation();
    CO_RETURN_IF_ERROR(StartServer(node, loaded.declaration(), incarnation, stub_tls));
    Spawn(executor_, SendHeartbeats(meta, node, incarnation));
    if (AwaitsManifests(registered.node())) {
      proto::ConfirmManifestsRequest confirmation;
      confirmation.set_node_id(node);
      confirmation.set_incarnation(incarnation);
      CO_RETURN_IF_ERROR((co_await meta->root().Call(confirmation, 1min)).status());
    }
    for (GroupId group = 0; group < meta->group_count(); ++group) {
      while (!(co_await Reconcile(meta->group(group), group, registered.node())).ok())
        co_await Sleep(kRetryDelay);
    }
    Spawn(executor_, RenewLeases(node, incarnation, stub_tls));
    co_return absl::OkStatus();
  }

 private:
  template <typename Request, typename Response>
  static void RegisterAcknowledgement(RpcServer& server) {
    server.Register<Request>(
        [](Request) -> Task<absl::StatusOr<Response>> { co_return Response(); });
  }

  Task<absl::Status> Reconcile(MetaClient& meta, GroupId group,
                               const proto::NodeRecord& record) const {
    const NodeId node = record.node_id();
    if (options_.is_restart) {
      CO_RETURN_IF_ERROR(co_await ReadDifferingCopies(meta, node, options_.differing_prefix_count));
    }
    proto::ReconcileNodeRequest report;
    report.set_node_id(node);
    report.set_incarnation(record.incarnation());
    for (uint32_t index = 0; const proto::DiskRecord& disk : record.disks()) {
      proto::DiskGeneration& compared = *report.add_compared_disks();
      compared.set_disk_index(index++);
      compared.set_generation(disk.generation());
    }
    report.set_owner_group_id(group);
    report.set_finished(true);
    co_return (co_await meta.Call(report)).status();
  }

  // A task that writes a copy takes a second call, as it does on a node.
  Task<absl::StatusOr<proto::RunTaskResponse>> RunTask(uint64_t incarnation,
                                                       proto::RunTaskRequest request) {
    const proto::NodeTask& task = request.task();
    proto::RunTaskResponse response;
    response.set_incarnation(incarnation);
    for (const proto::OutputCopy& output : task.outputs())
      FillReport(output, *response.add_reports());
    for (const uint32_t index : task.verified_source_indexes()) {
      FillReport(task.sources(static_cast<int>(index)), *response.add_reports());
    }
    if (!request.grants().empty()) co_await flows_.Send(request);
    if (task.outputs().empty()) co_return response;
    // The stubs of a process share one table, so each gets the reports of all of them.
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

  Task<void> SendHeartbeats(std::shared_ptr<MetaGroups> meta, NodeId node, uint64_t incarnation) {
    proto::NodeHeartbeatRequest request;
    request.set_node_id(node);
    request.set_incarnation(incarnation);
    request.mutable_load()->set_free_bytes(kCapacityBytes / 2);
    while (true) {
      const TimePoint start = Clock::now();
      const auto response = co_await meta->root().Call(request);
      if (response.ok()) {
        leader_ = {.host = response->archiver().host(),
                   .port = static_cast<uint16_t>(response->archiver().port())};
      }
      co_await SleepUntil(start + kHeartbeatInterval);
    }
  }

  Task<void> RenewLeases(NodeId node, uint64_t incarnation, TlsContext tls) {
    RpcClient client(executor_, tls);
    proto::RenewLeaseRequest request;
    request.set_node_id(node);
    request.set_incarnation(incarnation);
    while (true) {
      const TimePoint start = Clock::now();
      if (leader_.port != 0) {
        const auto response = co_await client.Call<proto::RenewLeaseResponse>(leader_, request);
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
  TlsContext tls_;
  const ClusterConfig& config_;
  std::shared_ptr<MetaGroups> shared_meta_;
  StubFlows flows_;
  KeyPair authority_;
  std::deque<RpcServer> servers_;
  Semaphore registration_slots_{kConcurrentRegistrations};
  Address leader_;
  absl::flat_hash_map<uint64_t, PendingReports> pending_reports_;
};

// Returns only on an error.
Task<absl::Status> RunStubProcess(const ClusterConfig& config, StubOptions options,
                                  int process_index) {
  // The certificate of a node speaks for that node only.
  CO_ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  CO_ASSIGN_OR_RETURN(KeyPair authority,
                      LoadKeyPair(config.GetCaCertificatePath(), config.GetPrivateKeyPath("ca")));
  StubProcess process(co_await asio::this_coro::executor, tls, config, std::move(authority),
                      options);
  std::vector<Task<absl::Status>> starts;
  for (NodeId node = options.begin_node + process_index; node < options.end_node;
       node += options.process_count) {
    starts.push_back(process.StartStub(node));
  }
  for (const absl::Status& status : co_await WhenAll(std::move(starts))) {
    if (!status.ok()) ExitWith(status);
  }
  while (true) co_await Sleep(1h);
}

}  // namespace

std::string GetStubFingerprint() { return std::string(kFingerprintBytes, '\0'); }

proto::NodeDeclaration DeclareStub(const ClusterConfig& config, const StubRacks& racks,
                                   NodeId node) {
  proto::NodeDeclaration declaration;
  const NodeId rack = node / kStubsPerRack;
  declaration.set_name(GetStubName(node));
  declaration.set_rack_name(absl::StrFormat("r%d", rack));
  declaration.set_host(
      absl::StrFormat("127.200.%d.%d", node / kHostsPerSubnet, 1 + (node % kHostsPerSubnet)));
  declaration.set_port(kStubPort);
  const bool is_slow = racks.slow_rack_count > 0 && rack >= racks.GetFastRackCount();
  declaration.set_link_bytes_per_second(is_slow ? kSlowRate : kNodeRate);
  declaration.set_uplink_bytes_per_second(is_slow ? kSlowRate
                                                  : racks.uplink_mbit_s * kBytesPerMegabit);
  declaration.set_link_share(config.link_share);
  declaration.set_capacity_bytes(kCapacityBytes);
  declaration.set_placement_weight(1);
  return declaration;
}

absl::Status StartStubNodes(const ClusterConfig& config, const StubOptions& options) {
  for (int index = 0; index < options.process_count; ++index) {
    const pid_t child = fork();
    if (child < 0) return MakeErrnoStatus("fork");
    if (child > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    EventLoop loop;
    ExitWith(loop.Run(RunStubProcess(config, options, index)));
  }
  return absl::OkStatus();
}

Task<absl::Status> WaitForStubNodes(ClusterViewWatcher& watcher, StubOptions options) {
  const auto is_up = [&](NodeId node) { return watcher.topology().node_state(node).alive; };
  do {
    co_await Sleep(kViewPollInterval);
    CO_RETURN_IF_ERROR(co_await watcher.Refresh());
  } while (!std::ranges::all_of(std::views::iota(options.begin_node, options.end_node), is_up));
  co_return absl::OkStatus();
}

void ExitWith(const absl::Status& status) {
  if (!status.ok()) std::cerr << status << '\n';
  std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace stripeline::benchmarks
