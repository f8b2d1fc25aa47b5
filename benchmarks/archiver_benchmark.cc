// Drives real archiver and meta processes with stub nodes, and prints one JSON object:
//
//   stripeline cluster up --dir D --racks 3 --nodes-per-rack 1 \
//       --only meta0 meta1 meta2 meta3 meta4 archiver0
//   archiver_benchmark --config D/stripeline.toml --nodes 10000 --blocks 600000
//
// The cluster must be new and run on this machine. It is of no other use afterwards.

#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <ctime>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "benchmarks/archiver_benchmark/stub_nodes.h"
#include "client/archiver_client.h"
#include "client/cluster_view.h"
#include "net/process_lock.h"
#include "placement/placement.h"
#include "protocol/archival/job_state.h"

namespace stripeline::benchmarks {
namespace {

constexpr const char* kColdBucket = "cold";
constexpr const char* kHotBucket = "hot";
constexpr int kBlocksPerColdObject = 100;
constexpr int kConcurrentLoads = 16;
constexpr int kConcurrentWriters = 250;
constexpr Duration kStatusInterval = 250ms;

struct Options {
  StubOptions stubs;
  int block_count = 600'000;
  uint64_t block_size = 64 * kMiB;
  double writes_per_s = 1000;
};

class Benchmark {
 public:
  Benchmark(const Executor& executor, const TlsContext& tls, const ClusterConfig& config,
            const Options& options)
      : executor_(executor),
        config_(config),
        options_(options),
        meta_(executor, tls, config),
        watcher_(executor, meta_),
        archiver_(executor, tls, config) {}

  Task<absl::Status> Run() {
    CO_RETURN_IF_ERROR(co_await WaitForStubs());
    const TimePoint load_start = Clock::now();
    CO_RETURN_IF_ERROR(co_await LoadColdBlocks());
    report_["load_s"] = ToSeconds(Clock::now() - load_start);
    for (int index = 0; options_.writes_per_s > 0 && index < kConcurrentWriters; ++index) {
      Spawn(executor_, WriteHotBlocks(index));
    }
    CO_RETURN_IF_ERROR(co_await MeasureJob());
    std::cout << report_ << '\n' << std::flush;
    co_return absl::OkStatus();
  }

 private:
  Task<absl::Status> WaitForStubs() {
    int alive_count = 0;
    while (alive_count < options_.stubs.node_count) {
      co_await Sleep(1s);
      CO_RETURN_IF_ERROR(co_await watcher_.Refresh());
      alive_count = 0;
      for (NodeId node = 0; node < watcher_.topology().node_count(); ++node) {
        if (watcher_.topology().node_state(node).alive) ++alive_count;
      }
      std::cerr << alive_count << " stubs are up\n";
    }
    placer_.emplace(watcher_.topology(), PlacementOptions());
    co_return absl::OkStatus();
  }

  Task<absl::Status> WriteObject(const char* bucket, int block_count) {
    proto::OpenWriteRequest open;
    proto::CommitWriteRequest commit;
    const WriteId write_id = WriteId::Generate();
    open.set_write_id(write_id.ToBytes());
    commit.set_write_id(write_id.ToBytes());
    commit.set_bucket(bucket);
    commit.set_key(write_id.ToHex());
    for (int index = 0; index < block_count; ++index) {
      proto::WrittenBlock& block = *commit.add_blocks();
      block.set_block_id(BlockId::Generate().ToBytes());
      block.set_length(options_.block_size);
      block.set_fingerprint(GetStubFingerprint());
      CO_ASSIGN_OR_RETURN(const ReplicaNodes nodes,
                          placer_->ChooseReplicas(++placement_seed_, options_.block_size));
      for (const NodeId node : nodes) {
        proto::CopyLocation& location = *open.add_copies();
        location.set_copy_id(CopyId::Generate().ToBytes());
        location.set_node_id(node);
        proto::SyncedCopy& copy = *block.add_copies();
        copy.set_copy_id(location.copy_id());
        copy.set_node_id(node);
        copy.set_incarnation(watcher_.node(node).incarnation());
      }
    }
    CO_RETURN_IF_ERROR((co_await meta_.Call(std::move(open), 1min)).status());
    co_return (co_await meta_.Call(std::move(commit), 1min)).status();
  }

  Task<absl::Status> LoadColdBlocks() {
    for (const char* bucket : {kColdBucket, kHotBucket}) {
      proto::CreateBucketRequest request;
      request.set_bucket(bucket);
      CO_RETURN_IF_ERROR((co_await meta_.Call(std::move(request))).status());
    }
    int remaining_count = options_.block_count;
    const auto load = [&]() -> Task<absl::Status> {
      while (remaining_count > 0) {
        const int block_count = std::min(remaining_count, kBlocksPerColdObject);
        remaining_count -= block_count;
        CO_RETURN_IF_ERROR(co_await WriteObject(kColdBucket, block_count));
      }
      co_return absl::OkStatus();
    };
    std::vector<Task<absl::Status>> loads;
    loads.reserve(kConcurrentLoads);
    for (int index = 0; index < kConcurrentLoads; ++index) loads.push_back(load());
    for (const absl::Status& status : co_await WhenAll(std::move(loads)))
      CO_RETURN_IF_ERROR(status);
    co_return absl::OkStatus();
  }

  Task<void> WriteHotBlocks(int writer_index) {
    TimePoint next = Clock::now() + FromSeconds(writer_index / options_.writes_per_s);
    while (true) {
      co_await SleepUntil(next);
      next += FromSeconds(kConcurrentWriters / options_.writes_per_s);
      if ((co_await WriteObject(kHotBucket, 1)).ok()) ++write_count_;
    }
  }

  Task<absl::Status> MeasureJob() {
    proto::StartJobRequest start;
    start.set_job_id(JobId::Generate().ToBytes());
    start.mutable_selection()->set_bucket(kColdBucket);
    const TimePoint started_at = Clock::now();
    CO_ASSIGN_OR_RETURN(const auto started,
                        co_await archiver_.Call<proto::StartJobResponse>(start));
    proto::JobStatus status = started.status();
    const std::optional<pid_t> leader = FindRunningProcess(*config_.FindProcess(status.leader()));
    if (!leader) co_return absl::NotFoundError("the leader does not run on this machine");
    const double start_cpu_s = GetCpuSeconds(*leader);

    proto::GetJobStatusRequest poll;
    poll.set_wait_ms(ToMilliseconds(kStatusInterval));
    for (uint64_t logged_count = 0; !HasEnded(status.record().state());) {
      CO_ASSIGN_OR_RETURN(const auto response,
                          co_await archiver_.Call<proto::GetJobStatusResponse>(poll));
      status = response.status();
      const double elapsed_s = ToSeconds(Clock::now() - started_at);
      if (status.record().max_stripes_in_flight() > 0) report_.emplace("first_stripe_s", elapsed_s);
      if (std::exchange(logged_count, status.stripes_committed()) == logged_count) continue;
      std::cerr << absl::StrFormat("%.1f s: committed=%d in_flight=%d pending_deletes=%d\n",
                                   elapsed_s, logged_count, status.stripes_in_flight(),
                                   status.pending_deletes());
    }
    const double elapsed_s = ToSeconds(Clock::now() - started_at);
    report_.update({{"nodes", options_.stubs.node_count},
                    {"state", GetJobStateName(status.record().state())},
                    {"stripes", status.stripes_committed()},
                    {"failed_attempts", status.record().failed_attempts()},
                    {"pending_deletes", status.pending_deletes()},
                    {"max_stripes_in_flight", status.record().max_stripes_in_flight()},
                    {"elapsed_s", elapsed_s},
                    {"stripes_per_s", static_cast<double>(status.stripes_committed()) / elapsed_s},
                    {"block_writes_per_s", write_count_ / elapsed_s},
                    {"archiver_cpu_s", GetCpuSeconds(*leader) - start_cpu_s},
                    {"archiver_peak_memory_kib", GetPeakMemoryKib(*leader)}});
    co_return absl::OkStatus();
  }

  static double GetCpuSeconds(pid_t process) {
    clockid_t clock = 0;
    timespec time{};
    STRIPELINE_CHECK(clock_getcpuclockid(process, &clock) == 0 && clock_gettime(clock, &time) == 0);
    return ToSeconds(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
  }

  static uint64_t GetPeakMemoryKib(pid_t process) {
    std::ifstream file(absl::StrCat("/proc/", process, "/status"));
    for (std::string word; file >> word && word != "VmHWM:";) {
    }
    uint64_t kib = 0;
    file >> kib;
    return kib;
  }

  Executor executor_;
  const ClusterConfig& config_;
  Options options_;
  MetaClient meta_;
  ClusterViewWatcher watcher_;
  ArchiverClient archiver_;
  std::optional<ReplicaPlacer> placer_;
  uint64_t placement_seed_ = 0;
  int write_count_ = 0;
  nlohmann::json report_ = nlohmann::json::object();
};

// Exits without unwinding, because tasks are still pending.
[[noreturn]] void ExitWith(const absl::Status& status) {
  if (!status.ok()) std::cerr << status << '\n';
  std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

absl::Status CheckClusterIsNew(const ClusterConfig& config, const TlsContext& tls) {
  EventLoop loop;
  MetaClient meta(loop.executor(), tls, config);
  ASSIGN_OR_RETURN(const auto view, loop.Run(meta.Call(proto::GetClusterViewRequest())));
  if (view.cluster().node_count() == 0) return absl::OkStatus();
  return absl::FailedPreconditionError("nodes have registered; the benchmark needs a new cluster");
}

absl::Status RunBenchmark(const std::string& config_path, const Options& options) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(config_path));
  ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  RETURN_IF_ERROR(CheckClusterIsNew(config, tls));
  // Several processes, because each stub needs up to five file descriptors.
  for (int index = 0; index < options.stubs.process_count; ++index) {
    const pid_t child = fork();
    if (child < 0) return MakeErrnoStatus("fork");
    if (child > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    EventLoop loop;
    ExitWith(loop.Run(RunStubNodes(config, options.stubs, index)));
  }
  EventLoop loop;
  Benchmark benchmark(loop.executor(), tls, config, options);
  ExitWith(loop.Run(benchmark.Run()));
}

}  // namespace
}  // namespace stripeline::benchmarks

int main(int argument_count, char** arguments) {
  stripeline::benchmarks::Options options;
  std::string config_path;
  CLI::App app("Drives real archiver and meta processes with stub nodes");
  app.add_option("--config", config_path, "The cluster's stripeline.toml")->required();
  app.add_option("--nodes", options.stubs.node_count)->check(CLI::Range(160, 60'000));
  app.add_option("--blocks", options.block_count, "Cold blocks")->check(CLI::PositiveNumber);
  app.add_option("--block-size", options.block_size, "Bytes");
  app.add_option("--writes-per-s", options.writes_per_s, "Block writes during the job");
  app.add_option("--network", options.stubs.network, "Stubs listen on 127.NETWORK.x.y");
  app.add_option("--processes", options.stubs.process_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  stripeline::benchmarks::ExitWith(stripeline::benchmarks::RunBenchmark(config_path, options));
}
