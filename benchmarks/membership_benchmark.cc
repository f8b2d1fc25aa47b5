// Loads real metas with the recurring calls of stub nodes and stub gateways, and prints one JSON
// object with the metas' CPU use. membership_scale.sh starts the metas.
//
// A stub node has its own certificate and connection and reports twelve disks, as a real one does.
// A stub gateway is a real ClusterViewWatcher. At the end one node falls silent, and the benchmark
// measures when the gateways learn of it.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <set>

#include "benchmarks/membership_benchmark/stubs.h"
#include "benchmarks/process_usage.h"
#include "benchmarks/view_follower.h"

namespace stripeline::benchmarks {
namespace {

constexpr Duration kSettleTime = 5s;
constexpr Duration kDetectionTimeout = 30s;

struct Options {
  std::filesystem::path directory;
  StubOptions stubs;
  int gateway_count = 300;
  int previous_release_thread_count = 0;
  double sample_s = 10;
};

struct CpuTime {
  double main_thread_s = 0;
  double process_s = 0;
};

// Returns the CPU time of each meta, by name.
std::map<std::string, CpuTime> ReadMetaCpuTimes(const std::filesystem::path& directory) {
  std::map<std::string, CpuTime> times;
  const auto cluster = nlohmann::json::parse(std::ifstream(directory / "cluster.json"));
  for (const nlohmann::json& process : cluster.at("processes")) {
    if (process.at("role") != "meta") continue;
    const pid_t process_id = process.at("pid");
    double main_thread_ns = 0;
    std::ifstream(absl::StrCat("/proc/", process_id, "/schedstat")) >> main_thread_ns;
    times[process.at("name")] = {main_thread_ns / 1e9, GetCpuSeconds(process_id)};
  }
  return times;
}

// Returns the seconds from the last heartbeat of node 0 until half and all gateways know.
Task<absl::StatusOr<nlohmann::json>> MeasureDetection(StubNodes& nodes,
                                                      const std::deque<ViewFollower>& gateways) {
  const auto [node_id, last_heartbeat_time] = co_await nodes.StopFirstNode();
  nlohmann::json report;
  while (Clock::now() < last_heartbeat_time + kDetectionTimeout) {
    const size_t informed_count = std::ranges::count_if(gateways, [&](const ViewFollower& gateway) {
      return !gateway.watcher.status(node_id).alive();
    });
    const double elapsed_s = ToSeconds(Clock::now() - last_heartbeat_time);
    if (2 * informed_count >= gateways.size()) report.emplace("median_s", elapsed_s);
    report["last_s"] = elapsed_s;
    if (informed_count == gateways.size()) co_return report;
    co_await Sleep(10ms);
  }
  co_return absl::DeadlineExceededError("a gateway has not detected the silent node");
}

Task<absl::Status> RunMeasurement(Executor executor, Options options) {
  CO_ASSIGN_OR_RETURN(const ClusterConfig config,
                      LoadClusterConfig(options.directory / "stripeline.toml"));
  CO_ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  StubNodes nodes(config, options.stubs);
  CO_RETURN_IF_ERROR(co_await nodes.Start());
  std::deque<ViewFollower> gateways;
  co_await StartViewFollowers(executor, tls, config, options.gateway_count, gateways);
  StartPreviousReleasePolls(config, tls, options.previous_release_thread_count);
  co_await Sleep(kSettleTime);

  MetaClient meta(executor, tls, config);
  ClusterViewWatcher observer(executor, meta);
  CO_RETURN_IF_ERROR(co_await observer.Refresh(1min));
  const std::string writer_name = observer.view().writer_name();
  const std::string branch_id = meta.known_mark().branch_id();
  const auto start_times = ReadMetaCpuTimes(options.directory);
  const uint64_t start_heartbeat_count = nodes.heartbeat_count();
  const TimePoint start = Clock::now();
  co_await Sleep(FromSeconds(options.sample_s));
  const auto end_times = ReadMetaCpuTimes(options.directory);
  const double elapsed_s = ToSeconds(Clock::now() - start);

  nlohmann::json report;
  report["heartbeats_per_s"] =
      static_cast<double>(nodes.heartbeat_count() - start_heartbeat_count) / elapsed_s;
  double all_cores = 0;
  for (const auto& [name, end] : end_times) {
    const double cores = (end.process_s - start_times.at(name).process_s) / elapsed_s;
    all_cores += cores;
    if (name != writer_name) continue;
    report["writer_cores"] = cores;
    report["writer_loop_busy"] =
        (end.main_thread_s - start_times.at(name).main_thread_s) / elapsed_s;
  }
  report["all_meta_cores"] = all_cores;
  CO_RETURN_IF_ERROR(co_await observer.Refresh(1min));
  report["has_writer_changed"] =
      observer.view().writer_name() != writer_name || meta.known_mark().branch_id() != branch_id;
  report["alive_node_count"] =
      std::ranges::count_if(observer.view().statuses(), &proto::NodeStatus::alive);
  if (!gateways.empty()) {
    CO_ASSIGN_OR_RETURN(report["detection"], co_await MeasureDetection(nodes, gateways));
  }
  std::cout << report << '\n' << std::flush;
  std::_Exit(EXIT_SUCCESS);  // Tasks are still pending.
}

}  // namespace
}  // namespace stripeline::benchmarks

int main(int argument_count, char** arguments) {
  stripeline::benchmarks::Options options;
  CLI::App app("Loads real metas with stub nodes and stub gateways");
  app.add_option("--dir", options.directory, "Of a cluster whose metas run")->required();
  app.add_option("--nodes", options.stubs.node_count)->check(CLI::Range(1, 60'000));
  app.add_flag("--busy", options.stubs.is_busy, "Every figure of a load changes every second");
  app.add_option("--gateways", options.gateway_count)->check(CLI::NonNegativeNumber);
  app.add_option("--previous-release-threads", options.previous_release_thread_count,
                 "Gateway threads that poll the whole view, as in version 0.2.1");
  app.add_option("--seconds", options.sample_s)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);

  stripeline::EventLoop loop;
  std::cerr << loop.Run(stripeline::benchmarks::RunMeasurement(loop.executor(), options)) << '\n';
  std::_Exit(EXIT_FAILURE);
}
