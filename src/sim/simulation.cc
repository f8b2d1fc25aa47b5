#include "sim/simulation.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <nlohmann/json.hpp>
#include <utility>

#include "monitoring/job_report_format.h"
#include "planning/bounds.h"
#include "sim/batch_bounds.h"
#include "sim/forecast.h"
#include "sim/layout_summary.h"
#include "sim/rebuild_model.h"
#include "sim/scenario_events.h"
#include "sim/shards.h"
#include "sim/workload.h"

namespace stripeline {
namespace {

using nlohmann::json;

json MakeTimeBreakdown(const ModelResult& result, const BatchBounds& bounds,
                       std::optional<Duration> window) {
  proto::JobStatus job;
  job.set_elapsed_s(ToSeconds(result.elapsed));
  job.set_archived_bytes(result.progress.archived_bytes);
  proto::JobRecord& record = *job.mutable_record();
  record.set_state(proto::JOB_STATE_DONE);
  *record.mutable_profile() = result.profile;
  AddBounds(bounds, *record.mutable_profile());
  return ConvertToJson(MakeJobReport(job, ToSeconds(window.value_or(0s))));
}

void AddRunFields(const ModelResult& result, json& report) {
  const BatchProgress& progress = result.progress;
  const auto get_ratio = [&](uint64_t bytes) {
    return static_cast<double>(bytes) /
           static_cast<double>(std::max<uint64_t>(progress.archived_bytes, 1));
  };
  report["cold_bytes"] = progress.selected_bytes;
  report["archived_bytes"] = progress.archived_bytes;
  report["freed_bytes"] = result.freed_bytes;
  report["elapsed_s"] = ToSeconds(result.elapsed);
  report["crossings_per_stripe"] = kStripeBlockCount * get_ratio(result.cross_rack_bytes);
  report["cap_peak_ratio"] = result.cap_peak_ratio;
  report["footprint_ratio"] = get_ratio(progress.archived_bytes + result.parity_bytes);
  report["max_stripes_in_flight"] = progress.max_stripes_in_flight;
  report["failed_attempts"] = progress.failed_attempts;
  report["rate_changes"] = result.rate_change_count;
  report["promise_violations"] = result.promise_violations;
  json& shapes = report["plan_shapes"] = json::array();
  for (const auto& [shape, count] : progress.plan_shapes) {
    shapes.push_back({{"chains", shape.chain_count},
                      {"hops", shape.hop_count},
                      {"feeds", shape.feed_count},
                      {"recombined", shape.is_recombined},
                      {"stripes", count}});
  }
  json& skipped = report["skipped"] = json::array();
  for (const SkipSummary& summary : progress.skipped) {
    skipped.push_back({{"reason", summary.reason},
                       {"detail", summary.detail},
                       {"blocks", summary.block_count},
                       {"bytes", summary.bytes}});
  }
}

// For each uplink, the fraction of the run for which it was busy at its budget.
void AddUplinkUse(const ModelResult& result, const Topology& topology, json& report) {
  json& use = report["uplink_use"] = json::object();
  for (const LinkUsage& usage : result.links) {
    if (!IsUplink(usage.link)) continue;
    use[topology.GetLinkName(usage.link)] =
        usage.completed_bytes / usage.budget / ToSeconds(result.elapsed);
  }
}

void AddDiskFields(const ModelResult& result, const Topology& topology, json& report) {
  const uint64_t archived_bytes = std::max<uint64_t>(result.progress.archived_bytes, 1);
  report["disk_read_ratio"] =
      static_cast<double>(result.disk_read_bytes) / static_cast<double>(archived_bytes);
  report["disk_bound_s"] = ComputeDiskBound(topology, archived_bytes);
}

void AddWindowFields(const Forecast& forecast, json& report) {
  report["window_met"] = forecast.is_window_met;
  report["archived_bytes_at_window_end"] =
      forecast.archived_bytes - forecast.bytes_left_at_window_end;
  json& shares = report["required_shares"] = json::array();
  for (const RequiredShare& share : forecast.required_shares) {
    shares.push_back({{"link", share.link_name},
                      {"current_share", share.current_share},
                      {"required_share", share.required_share}});
  }
}

json FormatFaults(const std::vector<FiredFault>& fired_faults, size_t shard_count) {
  json faults = json::array();
  for (const FiredFault& fault : fired_faults) {
    faults.push_back({{"at_s", ToSeconds(fault.time) * static_cast<double>(shard_count)},
                      {"kind", GetFaultKindName(fault.kind)},
                      {"targets", fault.targets}});
  }
  return faults;
}

struct ShardRun {
  ModelResult result;
  Topology topology;  // At the end.
  LayoutSummary layouts;
  std::vector<FiredFault> fired_faults;
  // Both are empty unless the scenario has a permanent loss.
  std::vector<StripePieces> stripes;
  std::vector<Block> blocks;
};

absl::StatusOr<ShardRun> RunShard(const Scenario& scenario, Strategy strategy, Workload workload) {
  ASSIGN_OR_RETURN(const EngineOptions options, GetEngineOptions(scenario, strategy));
  ASSIGN_OR_RETURN(const auto model,
                   FlowModel::Create(workload.topology, std::move(workload.cold_blocks),
                                     workload.SumCustomerRates(), options));
  ShardRun run;
  RETURN_IF_ERROR(ScheduleScenarioEvents(scenario, workload.read_rates, workload.write_rates,
                                         *model, run.fired_faults));
  const bool has_loss = std::ranges::any_of(scenario.faults, IsPermanentLoss);
  model->SetCommitObserver([&](const Admission& admission) {
    run.layouts.AddPlan(admission.plan, workload.topology);
    if (has_loss) run.stripes.push_back(GetPlannedPieces(admission.plan));
  });
  ASSIGN_OR_RETURN(run.result, model->Run(scenario.archive.window));
  if (has_loss) {
    FireRemainingLosses(scenario, *model, run.fired_faults);
    run.blocks.assign(model->blocks().begin(), model->blocks().end());
  }
  run.topology = model->topology();
  return run;
}

absl::StatusOr<std::vector<ShardRun>> RunShards(const Scenario& scenario, Strategy strategy,
                                                const Workload& workload, size_t shard_count) {
  const Scenario shard_scenario = MakeShardScenario(scenario, shard_count);
  std::vector<std::future<absl::StatusOr<ShardRun>>> futures;
  futures.reserve(shard_count);
  for (size_t index = 0; index < shard_count; ++index) {
    futures.push_back(std::async(std::launch::async, [&, index] {
      return RunShard(shard_scenario, strategy, MakeShardWorkload(workload, index, shard_count));
    }));
  }
  std::vector<ShardRun> runs;
  for (auto& future : futures) {
    ASSIGN_OR_RETURN(runs.emplace_back(), future.get());
  }
  return runs;
}

// The hot blocks are placed like the cold ones, so those stand for them.
absl::Status AddRebuildFields(const Scenario& scenario, const Workload& workload,
                              std::span<const ShardRun> runs, json& report) {
  RebuildRequest request{
      .topology = workload.topology,
      .customer_rates = workload.SumCustomerRates(),
      .max_pieces_per_rack = static_cast<int>(scenario.archive.max_pieces_per_rack),
      .seed = scenario.seed};
  Topology& topology = request.topology;
  for (const FiredFault& fault : runs.front().fired_faults) {
    for (const NodeId node : fault.lost_nodes) topology.SetNodeState(node, {.alive = false});
  }
  const auto is_lost = [&](NodeId node) {
    return node != kNoNode && !topology.node_state(node).alive;
  };
  for (const ShardRun& run : runs) {
    for (const StripePieces& pieces : run.stripes) {
      if (std::ranges::any_of(pieces, is_lost, &StripePiece::node))
        request.stripes.push_back(pieces);
    }
    for (const Block& block : run.blocks) {
      if (std::ranges::any_of(block.holders, is_lost)) request.replicated_blocks.push_back(block);
    }
  }
  request.replicated_block_weight =
      static_cast<double>(scenario.data.hot_bytes) /
      static_cast<double>(std::max<uint64_t>(scenario.data.cold_bytes, 1));
  ASSIGN_OR_RETURN(request.placement, GetPlacementOptions(scenario));
  ASSIGN_OR_RETURN(const RebuildResult result, ModelRebuild(std::move(request)));
  const double rebuilt_bytes = result.piece_bytes + result.replica_bytes;
  report["rebuild_s"] = ToSeconds(result.elapsed);
  report["rebuild_bound_s"] = result.bound_s;
  report["rebuilt_bytes"] = std::llround(rebuilt_bytes);
  report["unrepaired_bytes"] = std::llround(result.unrepaired_bytes);
  report["repair_crossings_per_byte"] = result.cross_rack_bytes / std::max(rebuilt_bytes, 1.0);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<json> SimulateScenario(const Scenario& scenario, Strategy strategy,
                                      std::optional<size_t> shard_count) {
  ASSIGN_OR_RETURN(const EngineOptions options, GetEngineOptions(scenario, strategy));
  ASSIGN_OR_RETURN(const Workload workload, GenerateWorkload(scenario));
  ASSIGN_OR_RETURN(
      const BatchBounds bounds,
      ComputeBatchBounds(workload.topology, workload.cold_blocks, options.batch.striping));
  json report = {{"bound_s", bounds.uplink_s}};
  if (bounds.node_link_s) report["node_link_bound_s"] = *bounds.node_link_s;

  if (!shard_count)
    shard_count = ChooseShardCount(workload.cold_blocks.size(), workload.topology.rack_count());
  ASSIGN_OR_RETURN(std::vector<ShardRun> runs,
                   RunShards(scenario, strategy, workload, *shard_count));
  if (std::ranges::any_of(scenario.faults, IsPermanentLoss))
    RETURN_IF_ERROR(AddRebuildFields(scenario, workload, runs, report));
  LayoutSummary layouts;
  std::vector<ModelResult> results;
  for (ShardRun& run : runs) {
    layouts.AddSummary(run.layouts);
    results.push_back(std::move(run.result));
  }
  const ModelResult result = MergeShardResults(std::move(results));

  const Topology& final_topology = runs.front().topology;
  const Forecast forecast = SummarizeRun(result, final_topology, scenario.archive.window);
  report["shards"] = runs.size();
  report["scenario"] = scenario.name;
  report["seed"] = scenario.seed;
  report["strategy"] = GetStrategyName(strategy);
  report["bottleneck_links"] = forecast.bottleneck_links;
  report["faults_fired"] = FormatFaults(runs.front().fired_faults, runs.size());
  report["time_breakdown"] = MakeTimeBreakdown(result, bounds, scenario.archive.window);
  report["layouts"] = layouts.ConvertToJson();
  AddRunFields(result, report);
  AddUplinkUse(result, final_topology, report);
  if (workload.topology.total_cap(LinkKind::kDisk) > 0)
    AddDiskFields(result, workload.topology, report);
  if (scenario.archive.window) AddWindowFields(forecast, report);
  return report;
}

}  // namespace stripeline
