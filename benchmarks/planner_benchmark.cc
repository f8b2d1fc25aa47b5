// Measures the planner alone on a scenario's blocks: how long planning takes, and how near the
// batch assignment is to the bound with every link at its cap and no protocol overhead.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <functional>
#include <iostream>
#include <string>

#include "planning/batch.h"
#include "planning/bounds.h"
#include "planning/plan_flows.h"
#include "planning/planner.h"
#include "sim/scenario.h"
#include "sim/workload.h"

namespace stripeline {
namespace {

constexpr size_t kMaxSampleSize = 50'000;
constexpr size_t kListedLinkCount = 4;

double GetSecondsSince(std::chrono::steady_clock::time_point start) {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

void PrintAssignment(const Workload& workload, const Batch& batch, StripePolicy policy) {
  const Topology& topology = workload.topology;
  const std::span<const Block> blocks = workload.cold_blocks;
  const bool is_fixed = policy != StripePolicy::kLocality;
  const double bound_s = is_fixed ? ComputeFixedStripeUplinkBound(topology, blocks, batch.stripes)
                                  : ComputeLocalityUplinkBound(topology, blocks);
  absl::PrintF("makespan_s=%.2f uplink_bound_s=%.2f ratio=%.3f", batch.solution.makespan_s, bound_s,
               batch.solution.makespan_s / bound_s);
  if (is_fixed) {
    absl::PrintF(" node_link_bound_s=%.2f", ComputeNodeLinkBound(topology, blocks, batch.stripes));
  }
  const auto get_seconds = [&](LinkId link) {
    return batch.solution.link_bytes[link] / topology.link_cap(link);
  };
  std::vector<LinkId> links = topology.links();
  std::ranges::sort(links, std::greater(), get_seconds);
  absl::PrintF("\nbottlenecks:");
  for (const LinkId link : std::span(links).first(kListedLinkCount)) {
    absl::PrintF(" %s=%.1fs", topology.GetLinkName(link), get_seconds(link));
  }
  absl::PrintF("\n");
}

struct PlanTotals {
  double stripe_count = 0;
  double data_bytes = 0;
  double parity_bytes = 0;
  double cross_rack_bytes = 0;
  double hop_count = 0;
  double feed_count = 0;
  double move_count = 0;
  double parallel_count = 0;
  double slow_kept_count = 0;  // Blocks kept on a slower node than their fastest holder.

  void AddPlan(const Plan& plan, const Topology& topology) {
    const PlanShape shape = GetPlanShape(plan);
    ++stripe_count;
    parity_bytes += static_cast<double>(kStripeParityCount * plan.outputs[0].length);
    cross_rack_bytes += static_cast<double>(ComputeCrossRackBytes(plan, topology));
    hop_count += shape.hop_count;
    feed_count += shape.feed_count;
    parallel_count += shape.chain_count > 1 ? 1 : 0;
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      data_bytes += static_cast<double>(plan.inputs[input].length);
      move_count += plan.kept[input].is_move() ? 1 : 0;
      const auto is_faster = [&](NodeId holder) {
        return topology.GetReadRate(holder) > topology.GetReadRate(plan.kept[input].node);
      };
      slow_kept_count += std::ranges::any_of(plan.inputs[input].holders, is_faster) ? 1 : 0;
    }
  }
};

absl::Status PrintPlanSample(const Workload& workload, const Batch& batch,
                             const BatchOptions& options) {
  const PlanningContext context{.topology = &workload.topology,
                                .prices = batch.solution.prices,
                                .peak_weight = batch.solution.peak_weight,
                                .max_pieces_per_rack = options.striping.max_pieces_per_rack,
                                .keeps_rack_margin = batch.keeps_rack_margin,
                                .makespan_s = batch.solution.makespan_s};
  PlanTotals totals;
  double plan_s = 0;
  const size_t stride = 1 + (batch.stripes.size() / kMaxSampleSize);
  for (size_t index = 0; index < batch.stripes.size(); index += stride) {
    const StripeBlocks blocks = GatherBlocks(batch.stripes[index], workload.cold_blocks);
    const auto start = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(const Plan plan, PlanStripe(options.strategy, blocks, context, index));
    plan_s += GetSecondsSince(start);
    totals.AddPlan(plan, workload.topology);
  }
  const double count = totals.stripe_count;
  absl::PrintF(
      "per stripe: plan_us=%.1f crossings=%.3f footprint=%.3f parallel=%.3f hops=%.1f feeds=%.1f "
      "moves=%.3f slow_kept=%.3f\n",
      1e6 * plan_s / count, kStripeBlockCount * totals.cross_rack_bytes / totals.data_bytes,
      1 + (totals.parity_bytes / totals.data_bytes), totals.parallel_count / count,
      totals.hop_count / count, totals.feed_count / count, totals.move_count / count,
      totals.slow_kept_count / count);
  return absl::OkStatus();
}

absl::Status RunBenchmark(const std::string& scenario_path, const std::string& strategy_name,
                          std::optional<uint64_t> seed) {
  ASSIGN_OR_RETURN(Scenario scenario, LoadScenario(scenario_path));
  scenario.seed = seed.value_or(scenario.seed);
  ASSIGN_OR_RETURN(const Workload workload, GenerateWorkload(scenario));
  BatchOptions options;
  options.striping.seed = scenario.seed;
  options.striping.max_pieces_per_rack = static_cast<int>(scenario.archive.max_pieces_per_rack);
  ASSIGN_OR_RETURN(options.strategy, ParseStrategy(strategy_name));
  ASSIGN_OR_RETURN(options.striping.policy, ParseStripePolicy(scenario.archive.stripe_policy));

  const auto start = std::chrono::steady_clock::now();
  ASSIGN_OR_RETURN(const Batch batch,
                   PrepareBatch(workload.topology, workload.topology.GetLinkCaps(),
                                workload.cold_blocks, options));
  absl::PrintF("%s %s: blocks=%d stripes=%d skipped=%d prepare_s=%.3f\n", scenario.name,
               strategy_name, workload.cold_blocks.size(), batch.stripes.size(),
               batch.skipped.size(), GetSecondsSince(start));
  if (batch.stripes.empty()) return absl::FailedPreconditionError("the blocks form no stripe");
  PrintAssignment(workload, batch, options.striping.policy);
  return PrintPlanSample(workload, batch, options);
}

}  // namespace
}  // namespace stripeline

int main(int argc, char** argv) {
  CLI::App app("Measures the planner on a scenario's blocks");
  std::string scenario_path;
  std::string strategy_name = "auto";
  std::optional<uint64_t> seed;
  app.add_option("scenario", scenario_path, "Scenario file")->required();
  app.add_option("--strategy", strategy_name, "Strategy");
  app.add_option("--seed", seed, "Replaces the scenario's seed");
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = stripeline::RunBenchmark(scenario_path, strategy_name, seed);
  if (!status.ok()) std::cerr << status << "\n";
  return status.ok() ? 0 : 1;
}
