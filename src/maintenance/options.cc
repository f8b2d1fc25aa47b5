#include "maintenance/options.h"

#include <algorithm>

#include "client/placement_options.h"

namespace stripeline {

absl::StatusOr<MaintenanceOptions> ParseMaintenanceOptions(const ClusterConfig& config) {
  const TomlTable table = config.GetSection("maintenance");
  MaintenanceOptions options;
  if (auto value = table.Find("repair_delay")) {
    options.repair_delays = {value->AsPositiveDuration()};
  }
  if (auto value = table.Find("repair_delays")) {
    options.repair_delays.clear();
    for (const TomlValue& delay : value->AsArray()) {
      options.repair_delays.push_back(delay.AsPositiveDuration());
    }
    if (options.repair_delays.empty() || !std::ranges::is_sorted(options.repair_delays)) {
      value->Fail("expected durations in ascending order");
    }
    if (table.Find("repair_delay")) value->Fail("expected either repair_delay or repair_delays");
  }
  if (auto value = table.Find("rebalance_threshold")) {
    options.rebalance_threshold = value->AsNumber(0, kMaxRebalanceThreshold);
  }
  if (auto value = table.Find("rebalance_delay")) options.rebalance_delay = value->AsDuration();
  if (auto value = table.Find("hot_read_rate")) options.hot_read_rate = value->AsRate();
  if (auto value = table.Find("hot_replica_budget")) {
    options.hot_replica_budget = value->AsNumber(0, 1);
  }
  if (auto value = table.Find("scrub_interval")) {
    options.scrub_interval = value->AsPositiveDuration();
  }
  if (auto value = table.Find("compaction_interval")) {
    options.compaction_interval = value->AsPositiveDuration();
  }
  if (auto value = table.Find("scrub_rate")) options.scrub_rate = value->AsRate();
  if (auto value = table.Find("compaction_threshold")) {
    options.compaction.threshold = value->AsShare();
  }
  if (auto value = table.Find("max_deleted_age")) {
    options.compaction.max_deleted_age = value->AsPositiveDuration();
  }
  RETURN_IF_ERROR(table.Finish());
  ASSIGN_OR_RETURN(options.placement, GetPlacementOptions(config));
  options.max_pieces_per_rack = config.max_pieces_per_rack;
  options.max_block_size = config.max_block_size;
  return options;
}

}  // namespace stripeline
