// Compares the forecast that `archive plan` makes from a sample of a scenario's blocks with the
// model of all of them. Both leave out the scenario's faults, bursts and deletes.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <functional>
#include <iostream>
#include <string>

#include "base/units.h"
#include "sim/forecast.h"
#include "sim/scenario.h"
#include "sim/workload.h"

namespace stripeline {
namespace {

struct Options {
  std::string scenario_path;
  std::string cold_size;
  bool skips_full_model = false;
};

absl::Status PrintForecast(const char* name, ForecastRequest request) {
  const size_t block_count = request.blocks.size();
  const std::clock_t start = std::clock();
  ASSIGN_OR_RETURN(const Forecast forecast, ComputeForecast(std::move(request)));
  absl::PrintF("%s blocks=%d cpu_s=%.1f elapsed_s=%.1f bytes_left=%.4g max_share=%.2f link=%s\n",
               name, block_count, static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC,
               ToSeconds(forecast.elapsed), static_cast<double>(forecast.bytes_left_at_window_end),
               forecast.required_shares.empty() ? 0 : forecast.required_shares[0].required_share,
               forecast.bottleneck_links.empty() ? "none" : forecast.bottleneck_links[0]);
  std::cout.flush();
  return absl::OkStatus();
}

absl::Status RunBenchmark(const Options& options) {
  ASSIGN_OR_RETURN(Scenario scenario, LoadScenario(options.scenario_path));
  if (!options.cold_size.empty()) {
    ASSIGN_OR_RETURN(scenario.data.cold_bytes, ParseByteSize(options.cold_size));
  }
  ASSIGN_OR_RETURN(Workload workload, GenerateWorkload(scenario));
  ForecastRequest request{.topology = std::move(workload.topology),
                          .customer_rates = workload.read_rates,
                          .window = scenario.archive.window,
                          .refines_shares = false};
  std::ranges::transform(workload.read_rates, workload.write_rates, request.customer_rates.begin(),
                         std::plus());
  StripingOptions& striping = request.engine.batch.striping;
  ASSIGN_OR_RETURN(striping.policy, ParseStripePolicy(scenario.archive.stripe_policy));
  striping.max_pieces_per_rack = static_cast<int>(scenario.archive.max_pieces_per_rack);
  SampleBlocks(workload.cold_blocks, request);
  RETURN_IF_ERROR(PrintForecast("sample", request));
  if (options.skips_full_model) return absl::OkStatus();
  request.blocks = std::move(workload.cold_blocks);
  return PrintForecast("full", std::move(request));
}

}  // namespace
}  // namespace stripeline

int main(int argument_count, char** arguments) {
  stripeline::Options options;
  CLI::App app("Compares a sampled forecast with the full model");
  app.add_option("scenario", options.scenario_path)->required();
  app.add_option("--cold-size", options.cold_size, "Replaces the scenario's, such as 120TB");
  app.add_flag("--sample-only", options.skips_full_model);
  CLI11_PARSE(app, argument_count, arguments);
  const absl::Status status = stripeline::RunBenchmark(options);
  if (!status.ok()) std::cerr << status << '\n';
  return status.ok() ? 0 : 1;
}
