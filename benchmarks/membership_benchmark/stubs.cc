#include "benchmarks/membership_benchmark/stubs.h"

#include <absl/random/random.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <boost/asio/this_coro.hpp>
#include <csignal>
#include <iostream>

#include "base/units.h"
#include "client/meta_listings.h"

namespace stripeline::benchmarks {
namespace {

constexpr int kThreadCount = 2;
// A stub needs up to five file descriptors.
constexpr int kProcessCount = 4;
constexpr int kConcurrentRegistrations = 8;
constexpr int kNodesPerRack = 40;
constexpr int kDiskCount = 12;
constexpr uint64_t kDiskBytes = 4000 * kGiB;
constexpr Duration kHeartbeatInterval = 1s;

Duration DrawPhase(Duration interval) {
  return FromSeconds(absl::Uniform(absl::BitGen(), 0.0, ToSeconds(interval)));
}

proto::RegisterNodeRequest MakeRegistration(const ClusterConfig& config, int index) {
  proto::RegisterNodeRequest request;
  proto::NodeDeclaration& declaration = *request.mutable_declaration();
  declaration.set_name(absl::StrCat("stub", index));
  declaration.set_rack_name(absl::StrCat("stub-rack", index / kNodesPerRack));
  // The archiver connects only to nodes that renew a lease.
  declaration.set_host("127.0.0.1");
  declaration.set_port(1);
  declaration.set_link_bytes_per_second(25'000 * kBytesPerMegabit);
  declaration.set_uplink_bytes_per_second(10'000 * kBytesPerMegabit);
  declaration.set_link_share(config.link_share);
  declaration.set_placement_weight(1);
  for (int disk_index = 0; disk_index < kDiskCount; ++disk_index) {
    proto::FoundDisk& disk = *request.add_disks();
    disk.set_mount_path(absl::StrCat("/srv/disk", disk_index));
    disk.set_path(disk.mount_path() + "/stripeline");
    disk.set_disk_id(RawId::Generate().ToBytes());
    disk.set_is_empty(true);
  }
  return request;
}

// With `is_busy`, each disk fills by 1 MiB a second and its measured speed varies by a fifth.
proto::NodeLoad MakeLoad(bool is_busy, uint64_t elapsed_s, absl::InsecureBitGen& random) {
  const auto vary = [&](double value) {
    return is_busy ? value * absl::Uniform(random, 0.8, 1.2) : value;
  };
  proto::NodeLoad load;
  for (int index = 0; index < kDiskCount; ++index) {
    proto::DiskLoad& disk = *load.add_disks();
    disk.set_capacity_bytes(kDiskBytes);
    disk.set_used_bytes((kDiskBytes / 2) + (is_busy ? elapsed_s * kMiB : 0));
    disk.set_free_bytes(kDiskBytes - disk.used_bytes());
    disk.set_copy_count(disk.used_bytes() / (64 * kMiB));
    disk.set_access_seconds(static_cast<float>(vary(0.008)));
    disk.set_bytes_per_second(static_cast<float>(vary(200e6)));
    load.set_capacity_bytes(load.capacity_bytes() + disk.capacity_bytes());
    load.set_used_bytes(load.used_bytes() + disk.used_bytes());
    load.set_free_bytes(load.free_bytes() + disk.free_bytes());
  }
  if (is_busy) load.set_customer_out_bytes_per_second(vary(30e6));
  return load;
}

Task<void> PollWholeViewForever(const ClusterConfig& config, TlsContext tls) {
  constexpr Duration kPollInterval = 500ms;
  constexpr double kDiskLoadsPerSecond = 10'000;
  MetaClient meta(co_await asio::this_coro::executor, std::move(tls), config);
  proto::GetClusterViewRequest request;
  TimePoint next_disk_loads_time;
  co_await Sleep(DrawPhase(kPollInterval));
  while (true) {
    request.set_omit_serving_disks(Clock::now() < next_disk_loads_time);
    if (const auto view = co_await FetchClusterView(meta, request, kDefaultMetaTimeout);
        view.ok()) {
      request.set_known_topology_version(view->cluster().topology_version());
      if (!request.omit_serving_disks()) {
        next_disk_loads_time =
            Clock::now() + FromSeconds(view->statuses_size() * kDiskCount / kDiskLoadsPerSecond);
      }
    }
    co_await Sleep(kPollInterval);
  }
}

}  // namespace

Task<absl::Status> StubNodes::Start() {
  CO_ASSIGN_OR_RETURN(authority_,
                      LoadKeyPair(config_.GetCaCertificatePath(), config_.GetPrivateKeyPath("ca")));
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) co_return MakeErrnoStatus("mmap");
  shared_ = new (memory) SharedState();
  for (int index = 0; index < kProcessCount; ++index) {
    const pid_t child = fork();
    if (child < 0) co_return MakeErrnoStatus("fork");
    if (child > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    EventLoop().Run(StartNodes(index));
  }
  while (shared_->registered_count < options_.node_count) {
    if (shared_->has_failed) co_return absl::InternalError("a stub node has failed");
    co_await Sleep(100ms);
  }
  co_return absl::OkStatus();
}

Task<void> StubNodes::StartNodes(int process_index) {
  Semaphore registrations(kConcurrentRegistrations);
  for (int index = process_index; index < options_.node_count; index += kProcessCount) {
    Semaphore::Permit permit = co_await registrations.Acquire();
    Spawn(co_await asio::this_coro::executor,
          [this, index, permit = std::move(permit)]() mutable -> Task<void> {
            const absl::Status status = co_await RunNode(index, std::move(permit));
            if (status.ok()) co_return;
            std::cerr << status << '\n';
            shared_->has_failed = true;
          });
  }
  co_await Event().Wait();
}

Task<absl::Status> StubNodes::RunNode(int index, Semaphore::Permit registration_permit) {
  const proto::RegisterNodeRequest registration = MakeRegistration(config_, index);
  const proto::NodeDeclaration& declaration = registration.declaration();
  CO_ASSIGN_OR_RETURN(const KeyPair identity,
                      IssueCertificate(authority_, declaration.name(), declaration.host(), {}));
  CO_ASSIGN_OR_RETURN(const TlsContext tls, CreateMutualTls(identity, authority_.certificate));
  MetaClient meta(co_await asio::this_coro::executor, tls, config_);
  CO_ASSIGN_OR_RETURN(const auto registered, co_await meta.Call(registration, 1min));
  proto::NodeHeartbeatRequest heartbeat;
  heartbeat.set_node_id(registered.node().node_id());
  heartbeat.set_incarnation(registered.node().incarnation());
  proto::ReconcileNodeRequest reconcile;
  reconcile.set_node_id(heartbeat.node_id());
  reconcile.set_incarnation(heartbeat.incarnation());
  reconcile.set_finished(true);
  CO_RETURN_IF_ERROR((co_await meta.Call(reconcile, 1min)).status());
  registration_permit.Release();
  ++shared_->registered_count;

  absl::InsecureBitGen random;
  co_await Sleep(DrawPhase(kHeartbeatInterval));
  for (uint64_t elapsed_s = 0;; ++elapsed_s) {
    const TimePoint start = Clock::now();
    *heartbeat.mutable_load() = MakeLoad(options_.is_busy, elapsed_s, random);
    if ((co_await meta.Call(heartbeat, 3s)).ok()) ++shared_->heartbeat_count;
    if (index == 0 && shared_->must_first_node_stop) {
      shared_->first_node_id = heartbeat.node_id();
      shared_->first_node_stop_time = start;
      co_return absl::OkStatus();
    }
    co_await SleepUntil(start + kHeartbeatInterval);
  }
}

Task<std::pair<NodeId, TimePoint>> StubNodes::StopFirstNode() {
  shared_->must_first_node_stop = true;
  while (shared_->first_node_stop_time.load() == TimePoint()) co_await Sleep(10ms);
  co_return std::pair(shared_->first_node_id.load(), shared_->first_node_stop_time.load());
}

void StartPreviousReleasePolls(const ClusterConfig& config, const TlsContext& tls,
                               int thread_count) {
  for (int first = 0; first < kThreadCount; ++first) {
    SpawnOnNewThread([&config, tls, thread_count, first]() -> Task<void> {
      for (int index = first; index < thread_count; index += kThreadCount) {
        Spawn(co_await asio::this_coro::executor, PollWholeViewForever(config, tls));
      }
      co_await Event().Wait();
    });
  }
}

}  // namespace stripeline::benchmarks
