// A metadata replica with a generic key-value workload in place of the metadata state machine.
// benchmarks/metadata_scale.py and the guard's integration tests drive it.

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <iostream>

#include "benchmarks/metalog_benchmark/block_records.h"
#include "benchmarks/metalog_benchmark/workload_server.h"

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  CLI::App root("Benchmark of the replicated metadata store");
  root.require_subcommand(1);
  std::string config_path;
  std::string name;
  root.add_option("--config", config_path)->required();
  root.add_option("--name", name, "A meta of the configuration")->required();
  const CLI::App* serve = root.add_subcommand("serve", "Run the replica and its workload pages");
  uint64_t record_count = 0;
  root.add_subcommand("load", "Append block records to the log of a stopped replica")
      ->add_option("--records", record_count)
      ->required();
  CLI11_PARSE(root, argument_count, arguments);

  const absl::Status status = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(stripeline::ClusterConfig config, stripeline::LoadClusterConfig(config_path));
    if (!serve->parsed()) return stripeline::LoadBlockRecords(config, name, record_count);
    return RunRole(std::move(config), stripeline::Role::kMeta, name, stripeline::RunWorkloadServer);
  }();
  if (!status.ok()) std::cerr << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
