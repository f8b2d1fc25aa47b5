#include <algorithm>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/cluster_files.h"
#include "cli/command.h"
#include "cli/local_topology.h"
#include "cli/process_control.h"
#include "config/files.h"
#include "net/async.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

struct ClusterOptions {
  fs::path GetConfigPath() const { return fs::path(directory) / kConfigFileName; }

  std::string directory;
  std::vector<std::string> names;
  std::string host;
  bool is_json = false;
  LocalTopologyOptions shape;                     // up
  std::vector<const CLI::Option*> shape_options;  // up
  std::string timeout = "120s";                   // up
  std::string output_directory;                   // export
};

absl::StatusOr<ProcessList> SelectProcesses(const ClusterConfig& config,
                                            const ClusterOptions& options) {
  ProcessList processes = options.names.empty() ? config.ListProcesses() : ProcessList();
  for (const std::string& name : options.names) {
    const ProcessConfig* process = config.FindProcess(name);
    if (process == nullptr) return absl::NotFoundError(absl::StrCat("no process has name=", name));
    processes.push_back(process);
  }
  std::erase_if(processes, [&](const ProcessConfig* process) {
    return !options.host.empty() && process->address.host != options.host;
  });
  if (processes.empty()) {
    return absl::NotFoundError(absl::StrCat("no process has host=", options.host));
  }
  return processes;
}

absl::StatusOr<ClusterConfig> LoadOrCreateCluster(const ClusterOptions& options) {
  if (fs::exists(options.GetConfigPath())) {
    if (std::ranges::any_of(options.shape_options, [](auto* option) { return !option->empty(); })) {
      std::cerr << "Note: " << options.directory << " holds a cluster, which keeps its shape.\n";
    }
    ASSIGN_OR_RETURN(ClusterConfig config, LoadClusterConfig(options.GetConfigPath()));
    if (options.shape.meta_group_count > config.GetMetaGroupCount()) {
      ASSIGN_OR_RETURN(const std::string text, ReadTextFile(config.path, kMaxTomlFileBytes));
      ASSIGN_OR_RETURN(const std::string tables,
                       CreateAdditionalMetaGroups(config, options.shape.meta_group_count));
      std::cerr << "Note: the new metadata groups own no keys until `stripeline metadata "
                   "rebalance`.\n";
      return InitializeCluster(text + tables, config.path, options.directory);
    }
    // A directory from `cluster export` has no CA key.
    if (fs::exists(config.GetPrivateKeyPath("ca"))) RETURN_IF_ERROR(WriteCertificates(config));
    return config;
  }
  LocalTopologyOptions shape = options.shape;
  if (!options.host.empty()) shape.host = options.host;
  ASSIGN_OR_RETURN(const std::string topology, CreateLocalTopology(shape));
  return InitializeCluster(topology, "the generated topology", options.directory);
}

// Rewrites cluster.json and env, and prints the former or `message`.
absl::Status ReportCluster(const ClusterConfig& config, const ClusterOptions& options,
                           const std::string& message) {
  nlohmann::json summary = {{"config", options.GetConfigPath().string()}};
  // A host without gateways or archivers has no credentials to publish.
  if (fs::exists(config.GetCredentialsPath())) {
    ASSIGN_OR_RETURN(summary, WriteClusterSummary(config));
  }
  if (options.is_json) {
    PrintJson(summary);
  } else {
    std::cout << message << '\n';
  }
  return absl::OkStatus();
}

absl::Status StartCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const Duration timeout, ParseDuration(options.timeout));
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadOrCreateCluster(options));
  ASSIGN_OR_RETURN(const ProcessList processes, SelectProcesses(config, options));
  RETURN_IF_ERROR(EventLoop().Run(StartProcesses(config, processes, timeout)));
  return ReportCluster(
      config, options,
      absl::StrCat(processes.size(), " processes are running. For clients: source ",
                   (config.directory / "env").string()));
}

absl::Status StopCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(options.GetConfigPath()));
  ASSIGN_OR_RETURN(const ProcessList processes, SelectProcesses(config, options));
  RETURN_IF_ERROR(EventLoop().Run(StopProcesses(processes)));
  return ReportCluster(config, options, absl::StrCat(processes.size(), " processes are stopped."));
}

absl::Status ExportHost(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(options.GetConfigPath()));
  return ExportHostFiles(config, options.host, options.output_directory);
}

CLI::App* AddSubcommand(CLI::App& cluster, const char* name, const char* description,
                        const std::shared_ptr<ClusterOptions>& options,
                        absl::Status (*action)(const ClusterOptions&)) {
  CLI::App* command = cluster.add_subcommand(name, description);
  command->add_option("--dir", options->directory, "The cluster's directory")
      ->type_name("DIR")
      ->required();
  command->add_option("--host", options->host, "Only the processes with this host");
  SetAction(*command, [options, action] { return action(*options); });
  return command;
}

void DefineCluster(CLI::App& root) {
  CLI::App* cluster = root.add_subcommand("cluster", "Start or stop a cluster on this machine");
  cluster->require_subcommand(1);
  auto options = std::make_shared<ClusterOptions>();

  CLI::App* up = AddSubcommand(*cluster, "up", "Start every role, creating DIR if it is new",
                               options, StartCluster);
  LocalTopologyOptions& shape = options->shape;
  up->option_defaults()->always_capture_default();
  options->shape_options = {
      up->add_option("--racks", shape.rack_count, "Rack count")->check(CLI::Range(1, 1000)),
      up->add_option("--nodes-per-rack", shape.nodes_per_rack, "Node count of each rack")
          ->check(CLI::Range(1, 1000)),
      up->add_option("--gateways", shape.gateway_count, "Gateway count")
          ->check(CLI::Range(1, 1000)),
      up->add_option("--placement", shape.placement, "Replica placement policy"),
      up->add_option("--node-link", shape.node_link, "Declared rate of each node link"),
      up->add_option("--uplink", shape.uplink, "Declared rate of each uplink")};
  up->add_option("--meta-groups", shape.meta_group_count, "Metadata groups, of five voters each")
      ->check(CLI::Range(1U, kMaxGroupCount));
  up->add_option("--timeout", options->timeout, "Time to wait for readiness; 0s does not wait");

  CLI::App* down = AddSubcommand(*cluster, "down", "Stop every role", options, StopCluster);
  for (CLI::App* command : {up, down}) {
    command->add_option("--only", options->names, "Only these processes")->type_name("NAME");
    command->add_flag("--json", options->is_json, "Print JSON");
  }

  CLI::App* exporter = AddSubcommand(*cluster, "export", "Copy one host's configuration and keys",
                                     options, ExportHost);
  exporter->get_option("--host")->required();
  exporter->add_option("--output", options->output_directory, "The directory to write")
      ->type_name("DIR")
      ->required();
}

const CommandRegistration kCluster(DefineCluster);

}  // namespace
}  // namespace stripeline
