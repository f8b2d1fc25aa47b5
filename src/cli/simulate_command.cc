#include <absl/strings/str_join.h>

#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/units.h"
#include "cli/command.h"
#include "cli/timeline_output.h"
#include "config/files.h"
#include "sim/simulation.h"
#include "sim/timeline.h"
#include "sim/workload.h"

namespace stripeline {
namespace {

struct SimulateOptions {
  std::string scenario_path;
  std::string strategy = "auto";
  std::string report_path;
  std::string placement_path;
  std::string batch_size;
  std::string window;
  std::string read_rate;
  std::optional<uint64_t> seed;
  std::optional<size_t> shard_count;
  bool is_json = false;
};

void PrintWindowMiss(const nlohmann::json& report) {
  const double archived_fraction =
      report["archived_bytes_at_window_end"].get<double>() / report["cold_bytes"].get<double>();
  std::cout << absl::StrFormat("Window missed: %.1f%% is archived at its end\n",
                               100 * archived_fraction);
  const nlohmann::json& shares = report["required_shares"];
  if (shares.empty()) return;
  std::cout << absl::StrFormat("%d links need a higher share, up to %.0f%% on %s\n", shares.size(),
                               100 * shares[0]["required_share"].get<double>(),
                               shares[0]["link"].get<std::string>());
}

void PrintSummary(const nlohmann::json& report) {
  const auto elapsed_s = report["elapsed_s"].get<double>();
  std::cout << absl::StrFormat(
      "Archived %s of %s in %s (uplink bound %s), %.2f crossings per stripe\n",
      FormatByteSize(report["archived_bytes"].get<double>()),
      FormatByteSize(report["cold_bytes"].get<double>()), FormatDuration(FromSeconds(elapsed_s)),
      FormatDuration(FromSeconds(report["bound_s"].get<double>())),
      report["crossings_per_stripe"].get<double>());
  if (report.contains("disk_bound_s")) {
    std::cout << absl::StrFormat("Disk bound %s, %.2f bytes read per byte archived\n",
                                 FormatDuration(FromSeconds(report["disk_bound_s"].get<double>())),
                                 report["disk_read_ratio"].get<double>());
  }
  if (!report["bottleneck_links"].empty()) {
    std::cout << "Most loaded link: " << report["bottleneck_links"][0].get<std::string>() << '\n';
  }
  std::vector<std::string> causes;
  for (const nlohmann::json& cause : report["time_breakdown"]["limited_by"]) {
    const double percent = 100 * cause["seconds"].get<double>() / elapsed_s;
    if (percent < 1) break;
    causes.push_back(absl::StrFormat("%s %.0f%%", cause["cause"].get<std::string>(), percent));
  }
  std::cout << "Limited by: " << absl::StrJoin(causes, ", ") << '\n';
  if (!report.value("window_met", true)) PrintWindowMiss(report);
  if (report.contains("rebuild_s")) {
    std::cout << absl::StrFormat(
        "Rebuilt %s in %s (bound %s), %.2f bytes between racks per rebuilt byte\n",
        FormatByteSize(report["rebuilt_bytes"].get<double>()),
        FormatDuration(FromSeconds(report["rebuild_s"].get<double>())),
        FormatDuration(FromSeconds(report["rebuild_bound_s"].get<double>())),
        report["repair_crossings_per_byte"].get<double>());
  }
}

absl::Status WritePlacement(const Scenario& scenario, const std::string& path) {
  ASSIGN_OR_RETURN(const Workload workload, GenerateWorkload(scenario));
  const Topology& topology = workload.topology;
  std::string text;
  for (const Block& block : workload.cold_blocks) {
    absl::StrAppend(&text, block.length);
    for (const NodeId node : block.holders) {
      absl::StrAppend(&text, " ", topology.rack(topology.rack_of(node)).name);
    }
    text += '\n';
  }
  return WriteFileAtomically(path, text);
}

absl::StatusOr<Scenario> LoadInput(const SimulateOptions& options) {
  if (options.batch_size.empty()) {
    if (!LoadTopologyScenario(options.scenario_path, 1).ok())
      return LoadScenario(options.scenario_path);
    return absl::InvalidArgumentError(
        absl::StrCat("a topology file needs --batch-size: path=", options.scenario_path));
  }
  ASSIGN_OR_RETURN(const uint64_t batch_bytes, ParseByteSize(options.batch_size));
  if (batch_bytes == 0) return absl::InvalidArgumentError("--batch-size must be above zero");
  return LoadTopologyScenario(options.scenario_path, batch_bytes);
}

absl::Status Simulate(const SimulateOptions& options) {
  ASSIGN_OR_RETURN(const Strategy strategy, ParseStrategy(options.strategy));
  ASSIGN_OR_RETURN(Scenario scenario, LoadInput(options));
  if (!options.window.empty()) {
    ASSIGN_OR_RETURN(scenario.archive.window, ParseDuration(options.window));
  }
  if (!options.read_rate.empty()) {
    ASSIGN_OR_RETURN(scenario.reads.rate, ParseRate(options.read_rate));
  }
  scenario.seed = options.seed.value_or(scenario.seed);
  if (!options.placement_path.empty()) {
    RETURN_IF_ERROR(WritePlacement(scenario, options.placement_path));
  }
  ASSIGN_OR_RETURN(const nlohmann::json report,
                   scenario.timeline ? SimulateTimeline(scenario, strategy)
                                     : SimulateScenario(scenario, strategy, options.shard_count));
  if (options.is_json) {
    PrintJson(report);
  } else if (scenario.timeline) {
    std::cout << FormatTimeline(report);
  } else {
    PrintSummary(report);
  }
  if (options.report_path.empty()) return absl::OkStatus();
  return WriteFileAtomically(options.report_path, report.dump(2) + "\n");
}

void DefineSimulate(CLI::App& root) {
  CLI::App* command = root.add_subcommand("simulate", "Run a scenario in the flow-level model");
  const auto options = std::make_shared<SimulateOptions>();
  command
      ->add_option("scenario", options->scenario_path,
                   "Scenario file, or with --batch-size a topology file")
      ->required();
  command->add_option("--batch-size", options->batch_size,
                      "Bytes to archive on the cluster of a topology file, such as 1.2PB");
  command->add_option("--window", options->window, "Replaces the window, such as 6h");
  command->add_option("--read-rate", options->read_rate,
                      "Replaces the customers' total read rate, such as 10GB/s");
  command->add_option("--strategy", options->strategy,
                      "auto, central, chain-naive, archpipe, ear or central-priced");
  command->add_option("--report", options->report_path, "File for the JSON report");
  command->add_option("--placement", options->placement_path,
                      "File for one line per cold block: its length and its replicas' racks");
  command->add_option("--seed", options->seed, "Replaces the scenario's seed");
  command
      ->add_option("--shards", options->shard_count,
                   "Parts of the batch that are modelled in parallel (default: by its size)")
      ->check(CLI::Range(1, 64));
  command->add_flag("--json", options->is_json, "Print the report");
  SetAction(*command, [options] { return Simulate(*options); });
}

const CommandRegistration kSimulate(DefineSimulate);

}  // namespace
}  // namespace stripeline
