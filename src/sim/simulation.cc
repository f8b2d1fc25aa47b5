#include "sim/simulation.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "monitoring/job_report_format.h"
#include "planning/bounds.h"
#include "sim/batch_bounds.h"
#include "sim/forecast.h"
#include "sim/layout_summary.h"
#include "sim/rebuild_model.h"
#include "sim/scenario_events.h"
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

json FormatFaults(const std::vector<FiredFault>& fired_faults) {
  json faults = json::array();
  for (const FiredFault& fault : fired_faults) {
    faults.push_back({{"at_s", ToSeconds(fault.time)},
                      {"kind", GetFaultKindName(fault.kind)},
                      {"targets", fault.targets}});
  }
  return faults;
}

// The hot blocks are placed like the cold ones, so those stand for them.
absl::Status AddRebuildFields(const Scenario& scenario, std::span<const FiredFault> fired_faults,
                              std::span<const Block> blocks, RebuildRequest request, json& report) {
  Topology& topology = request.topology;
  for (const FiredFault& fault : fired_faults) {
    for (const NodeId node : fault.lost_nodes) topology.SetNodeState(node, {.alive = false});
  }
  const auto is_lost = [&](NodeId node) {
    return node != kNoNode && !topology.node_state(node).alive;
  };
  std::erase_if(request.stripes, [&](const StripePieces& pieces) {
    return std::ranges::none_of(pieces, is_lost, &StripePiece::node);
  });
  for (const Block& block : blocks) {
    if (std::ranges::any_of(block.holders, is_lost)) request.replicated_blocks.push_back(block);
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

absl::StatusOr<json> SimulateScenario(const Scenario& scenario, Strategy strategy) {
  ASSIGN_OR_RETURN(const EngineOptions options, GetEngineOptions(scenario, strategy));
  const StripingOptions& striping = options.batch.striping;

  ASSIGN_OR_RETURN(Workload workload, GenerateWorkload(scenario));
  ASSIGN_OR_RETURN(const BatchBounds bounds,
                   ComputeBatchBounds(workload.topology, workload.cold_blocks, striping));
  json report = {{"bound_s", bounds.uplink_s}};
  if (bounds.node_link_s) report["node_link_bound_s"] = *bounds.node_link_s;
  const Topology initial_topology = workload.topology;
  const std::vector<double> customer_rates = workload.SumCustomerRates();
  ASSIGN_OR_RETURN(const auto model,
                   FlowModel::Create(std::move(workload.topology), std::move(workload.cold_blocks),
                                     customer_rates, options));
  std::vector<FiredFault> fired_faults;
  RETURN_IF_ERROR(ScheduleScenarioEvents(scenario, workload.read_rates, workload.write_rates,
                                         *model, fired_faults));
  const bool has_loss = std::ranges::any_of(scenario.faults, IsPermanentLoss);
  LayoutSummary layouts;
  RebuildRequest rebuild{.topology = initial_topology,
                         .customer_rates = customer_rates,
                         .max_pieces_per_rack = striping.max_pieces_per_rack,
                         .seed = scenario.seed};
  model->SetCommitObserver([&](const Admission& admission) {
    layouts.AddPlan(admission.plan, initial_topology);
    if (has_loss) rebuild.stripes.push_back(GetPlannedPieces(admission.plan));
  });
  ASSIGN_OR_RETURN(const ModelResult result, model->Run(scenario.archive.window));
  if (has_loss) {
    FireRemainingLosses(scenario, *model, fired_faults);
    RETURN_IF_ERROR(
        AddRebuildFields(scenario, fired_faults, model->blocks(), std::move(rebuild), report));
  }

  const Forecast forecast = SummarizeRun(result, model->topology(), scenario.archive.window);
  report["scenario"] = scenario.name;
  report["seed"] = scenario.seed;
  report["strategy"] = GetStrategyName(strategy);
  report["bottleneck_links"] = forecast.bottleneck_links;
  report["faults_fired"] = FormatFaults(fired_faults);
  report["time_breakdown"] = MakeTimeBreakdown(result, bounds, scenario.archive.window);
  report["layouts"] = layouts.ConvertToJson();
  AddRunFields(result, report);
  AddUplinkUse(result, model->topology(), report);
  if (initial_topology.total_cap(LinkKind::kDisk) > 0)
    AddDiskFields(result, initial_topology, report);
  if (scenario.archive.window) AddWindowFields(forecast, report);
  return report;
}

}  // namespace stripeline
