// A metadata replica with a generic key-value workload in place of the metadata state machine.
// benchmarks/metadata_scale.py and the guard's integration tests drive it. The commands `lookup`
// and `traffic` are clients of the product's own replicas.

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <iostream>

#include "benchmarks/metalog_benchmark/lookup_client.h"
#include "benchmarks/metalog_benchmark/records.h"
#include "benchmarks/metalog_benchmark/traffic.h"
#include "benchmarks/metalog_benchmark/workload_server.h"

int main(int argument_count, char** arguments) {
  CLI::App root("Benchmark of the replicated metadata store");
  root.require_subcommand(1);
  std::string config_path;
  std::string name;
  stripeline::LookupOptions options;
  root.add_option("--config", config_path)->required();
  root.add_option("--name", name, "A meta of the configuration");
  const CLI::App* serve = root.add_subcommand("serve", "Run the replica and its workload pages");
  CLI::App* load = root.add_subcommand("load", "Add records to a stopped replica");
  CLI::App* lookup = root.add_subcommand("lookup", "Query a `stripeline meta` for loaded records");
  CLI::App* traffic =
      root.add_subcommand("traffic", "Send the calls of GETs and PUTs to all metas");
  for (CLI::App* command : {load, lookup, traffic}) {
    command->add_option("--records", options.counts.block_count, "Block records")
        ->required()
        ->check(CLI::PositiveNumber);
    command->add_option("--objects", options.counts.object_count);
  }
  lookup->add_option("--query", options.query)
      ->check(CLI::IsMember({"blocks", "object", "listing"}));
  lookup->add_option("--records-per-request", options.records_per_request);
  lookup->add_option("--clients", options.client_count);
  lookup->add_option("--seconds", options.seconds);
  stripeline::TrafficOptions traffic_options;
  traffic->add_option("--gateways", traffic_options.gateway_count)->check(CLI::PositiveNumber);
  traffic->add_option("--threads", traffic_options.thread_count)->check(CLI::PositiveNumber);
  traffic->add_option("--seconds", traffic_options.seconds);
  traffic->add_option("--report-seconds", traffic_options.report_seconds)
      ->check(CLI::PositiveNumber);
  traffic->add_option("--zipf", traffic_options.zipf_exponent)->check(CLI::Range(0.0, 0.99));
  traffic->add_flag("--fill", traffic_options.is_fill, "PUT the objects, in place of `load`");
  const auto add_clients = [&](const std::string& operation, stripeline::ClientOptions& clients) {
    traffic->add_option("--" + operation + "-clients", clients.client_count);
    traffic->add_option("--" + operation + "-rate", clients.per_s, "0 is a closed loop");
  };
  add_clients("get", traffic_options.gets);
  add_clients("put", traffic_options.puts);
  add_clients("delete", traffic_options.deletes);
  add_clients("list", traffic_options.lists);
  CLI11_PARSE(root, argument_count, arguments);

  const absl::Status status = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(stripeline::ClusterConfig config, stripeline::LoadClusterConfig(config_path));
    if (serve->parsed()) {
      return RunRole(config, stripeline::Role::kMeta, name, stripeline::RunWorkloadServer);
    }
    traffic_options.counts = options.counts;
    if (traffic->parsed()) return MeasureTraffic(config, traffic_options);
    const stripeline::ProcessConfig* process = config.FindProcess(name);
    if (process == nullptr) return absl::NotFoundError("no such process: name=" + name);
    return load->parsed() ? LoadRecords(*process, config.GetMetaGroupCount(), options.counts)
                          : MeasureLookups(config, process->address, options);
  }();
  if (!status.ok()) std::cerr << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
