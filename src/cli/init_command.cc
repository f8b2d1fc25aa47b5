#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/cluster_files.h"
#include "cli/command.h"
#include "config/files.h"

namespace stripeline {
namespace {

struct InitOptions {
  std::string topology_path;
  std::string directory;
  bool is_json = false;
};

absl::Status RunInit(const InitOptions& options) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(options.topology_path, kMaxTomlFileBytes));
  ASSIGN_OR_RETURN(const ClusterConfig config,
                   InitializeCluster(text, options.topology_path, options.directory));
  ASSIGN_OR_RETURN(const nlohmann::json summary, WriteClusterSummary(config));
  if (options.is_json) {
    PrintJson(summary);
  } else {
    std::cout << "Wrote " << (config.directory / kConfigFileName).string() << ": "
              << config.nodes.size() << " nodes in " << config.racks.size() << " racks\n";
  }
  return absl::OkStatus();
}

void DefineInit(CLI::App& root) {
  CLI::App* command = root.add_subcommand(
      "init", "Write configuration, certificates and credentials from a topology file");
  auto options = std::make_shared<InitOptions>();
  command->add_option("--topology", options->topology_path, "The topology file")
      ->type_name("FILE")
      ->required();
  command->add_option("--dir", options->directory, "The output directory; may hold a cluster")
      ->type_name("DIR")
      ->required();
  command->add_flag("--json", options->is_json, "Print JSON");
  SetAction(*command, [options] { return RunInit(*options); });
}

const CommandRegistration kInit(DefineInit);

}  // namespace
}  // namespace stripeline
