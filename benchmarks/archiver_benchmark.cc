// Drives real archiver and meta processes with stub nodes, and prints one JSON object. See
// archiver_scale.sh for the sequence of commands.
//
// The archiver must run on this machine. The cluster is of no other use afterwards. rack_loss.py
// uses `load`, `stubs`, `gateways` and `job --without-stubs`.

#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>
#include <string>

#include "benchmarks/archiver_benchmark/customer_load.h"
#include "benchmarks/archiver_benchmark/fsck_measurement.h"
#include "benchmarks/archiver_benchmark/job_measurement.h"
#include "benchmarks/archiver_benchmark/metadata_loader.h"
#include "benchmarks/archiver_benchmark/stub_nodes.h"
#include "benchmarks/view_follower.h"

namespace stripeline::benchmarks {
namespace {

struct Options {
  LoadOptions load;
  uint32_t restarted_node_count = 1000;
  // Open blocks, pending copies and tombstones of a busy night. See journal/inventory-digests.md.
  int differing_prefix_count = 10;
  std::optional<FsckScope> fsck_scope;
  double orphan_fraction = 0;
  double writes_per_s = 1000;
  double lookups_per_s = 2000;
  bool starts_stubs = true;
  double max_job_s = 3600;
  double settle_s = 5;  // Lets the nodes get their leases and the leader connect to them.
};

// Restarts the stubs of `restarted` and returns the customers' figures before and meanwhile.
Task<absl::StatusOr<nlohmann::json>> MeasureRestart(const ClusterConfig& config,
                                                    ClusterViewWatcher& watcher,
                                                    const CustomerLoad& customers,
                                                    StubOptions restarted, Duration settle_time) {
  const Duration undisturbed_time = 2 * settle_time;
  co_await Sleep(undisturbed_time);
  const TimePoint start = Clock::now();
  CO_RETURN_IF_ERROR(StartStubNodes(config, restarted));
  CO_RETURN_IF_ERROR(co_await WaitForStubNodes(watcher, restarted));
  const TimePoint end = Clock::now();
  co_await Sleep(settle_time);
  co_return nlohmann::json{{"reconcile_s", ToSeconds(end - start)},
                           {"before", customers.Summarize(start - undisturbed_time, start)},
                           {"during", customers.Summarize(start, end)},
                           {"after", customers.Summarize(end, Clock::now())}};
}

// Returns only on an error.
Task<absl::Status> RunGateways(Executor executor, const ClusterConfig& config, int count) {
  CO_ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  std::deque<ViewFollower> followers;
  co_await StartViewFollowers(executor, tls, config, count, followers);
  std::cout << "loaded\n" << std::flush;
  while (true) co_await Sleep(1h);
}

// Exits the process after printing the result.
Task<absl::Status> RunMeasurement(Executor executor, const ClusterConfig& config, Options options,
                                  bool is_restart) {
  CO_ASSIGN_OR_RETURN(const TlsContext tls, LoadMutualTls(config, kAdminIdentity));
  MetaGroups meta(executor, tls, config);
  CO_RETURN_IF_ERROR(co_await meta.LoadSlotMap());
  ClusterViewWatcher watcher(executor, meta.root());
  CO_RETURN_IF_ERROR(co_await watcher.Refresh());
  const NodeId node_count = watcher.topology().node_count();
  const NodeId restarted_count = is_restart ? options.restarted_node_count : 0;
  if (node_count <= restarted_count) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "the load has node_count=%d, expected more than %d", node_count, restarted_count));
  }
  const StubOptions running{.begin_node = restarted_count,
                            .end_node = node_count,
                            .orphan_fraction = options.orphan_fraction};
  if (options.starts_stubs) {
    CO_RETURN_IF_ERROR(StartStubNodes(config, running));
    CO_RETURN_IF_ERROR(co_await WaitForStubNodes(watcher, running));
  }
  co_await Sleep(FromSeconds(options.settle_s));
  if (options.fsck_scope) {
    const auto report = co_await MeasureFsck(executor, tls, config, *options.fsck_scope);
    if (report.ok()) std::cout << *report << '\n' << std::flush;
    ExitWith(report.status());
  }

  CustomerLoad customers(executor, meta, watcher);
  customers.StartWrites(options.writes_per_s);
  customers.StartLookups(options.lookups_per_s);
  ArchiverClient archiver(executor, tls, config);
  const absl::StatusOr<nlohmann::json> report = co_await (
      is_restart ? MeasureRestart(config, watcher, customers,
                                  {.end_node = restarted_count,
                                   .is_restart = true,
                                   .differing_prefix_count = options.differing_prefix_count},
                                  FromSeconds(options.settle_s))
                 : MeasureJob(config, archiver, customers, FromSeconds(options.max_job_s)));
  if (report.ok()) std::cout << *report << '\n' << std::flush;
  ExitWith(report.status());
}

}  // namespace
}  // namespace stripeline::benchmarks

int main(int argument_count, char** arguments) {
  namespace benchmarks = stripeline::benchmarks;
  benchmarks::Options options;
  std::string config_path;
  CLI::App app("Drives real archiver and meta processes with stub nodes");
  app.require_subcommand(1);
  app.add_option("--config", config_path, "The cluster's stripeline.toml")->required();
  CLI::App* load = app.add_subcommand("load", "Write nodes and cold blocks to the stopped metas");
  load->add_option("--nodes", options.load.racks.node_count)->check(CLI::Range(160, 60'000));
  load->add_option("--blocks", options.load.block_count);
  load->add_option("--stripes", options.load.stripe_count, "Each has pieces in rack r1");
  load->add_option("--layout", options.load.layout, "Pieces by rack, r1 first")->delimiter('+');
  load->add_flag("--fill-first-node", options.load.fills_first_node, "Like a node of r1");
  load->add_option("--uplink-mbit-s", options.load.racks.uplink_mbit_s);
  load->add_option("--slow-racks", options.load.racks.slow_rack_count, "The last, with 1 Gb/s");
  load->add_option("--small-objects", options.load.small_object_count);
  load->add_flag("!--without-digests", options.load.has_digests);
  benchmarks::StubOptions stub_options{.process_count = 1};
  CLI::App* stubs = app.add_subcommand("stubs", "Run a range of stub nodes until killed");
  stubs->add_option("--begin", stub_options.begin_node);
  stubs->add_option("--end", stub_options.end_node);
  CLI::App* job = app.add_subcommand("job", "Archive the cold blocks");
  job->add_option("--seconds", options.max_job_s, "Stop measuring after this time");
  job->add_flag("!--without-stubs", options.starts_stubs, "They are running already");
  CLI::App* gateways = app.add_subcommand("gateways", "Follow the node table until killed");
  int gateway_count = 1;
  gateways->add_option("--count", gateway_count);
  CLI::App* restart = app.add_subcommand("restart", "Restart many nodes at once");
  restart->add_option("--nodes", options.restarted_node_count);
  restart->add_option("--differing-prefixes", options.differing_prefix_count)
      ->check(CLI::Range(0, 256));
  CLI::App* fsck = app.add_subcommand("fsck", "Check the cluster");
  using stripeline::FsckScope;
  const std::map<std::string, FsckScope> scopes = {
      {"full", FsckScope::kFull}, {"quick", FsckScope::kQuick}, {"changes", FsckScope::kChanges}};
  std::string scope;
  fsck->add_option("scope", scope)->required()->check(CLI::IsMember(scopes));
  fsck->add_option("--orphan-fraction", options.orphan_fraction);
  for (CLI::App* command : {job, restart, fsck}) {
    command->add_option("--writes-per-s", options.writes_per_s, "Block writes");
    command->add_option("--lookups-per-s", options.lookups_per_s);
    command->add_option("--settle-seconds", options.settle_s, "Wait after the nodes are up");
  }
  CLI11_PARSE(app, argument_count, arguments);
  if (fsck->parsed()) options.fsck_scope = scopes.at(scope);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);

  const auto config = stripeline::LoadClusterConfig(config_path);
  if (!config.ok()) benchmarks::ExitWith(config.status());
  if (stubs->parsed()) {
    const absl::Status status = benchmarks::StartStubNodes(*config, stub_options);
    // The stubs' process ends only on an error.
    benchmarks::ExitWith(status.ok() && wait(nullptr) > 0 ? absl::AbortedError("stubs ended")
                                                          : status);
  }
  stripeline::EventLoop loop;
  if (gateways->parsed()) {
    benchmarks::ExitWith(
        loop.Run(benchmarks::RunGateways(loop.executor(), *config, gateway_count)));
  }
  benchmarks::ExitWith(load->parsed() ? benchmarks::LoadMetadata(*config, options.load)
                                      : loop.Run(RunMeasurement(loop.executor(), *config, options,
                                                                restart->parsed())));
}
