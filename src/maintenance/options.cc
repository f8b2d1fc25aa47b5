#include "maintenance/options.h"

#include "client/placement_options.h"

namespace stripeline {

absl::StatusOr<MaintenanceOptions> ParseMaintenanceOptions(const ClusterConfig& config) {
  const TomlTable table = config.GetSection("maintenance");
  MaintenanceOptions options;
  if (auto value = table.Find("repair_delay")) {
    options.repair_delay = value->AsPositiveDuration();
  }
  if (auto value = table.Find("scrub_interval")) {
    options.scrub_interval = value->AsPositiveDuration();
  }
  if (auto value = table.Find("compaction_interval")) {
    options.compaction_interval = value->AsPositiveDuration();
  }
  if (auto value = table.Find("scrub_rate")) options.scrub_rate = value->AsRate();
  if (auto value = table.Find("compaction_threshold")) {
    options.compaction_threshold = value->AsShare();
  }
  RETURN_IF_ERROR(table.Finish());
  ASSIGN_OR_RETURN(options.placement, GetPlacementOptions(config));
  options.max_pieces_per_rack = config.max_pieces_per_rack;
  return options;
}

}  // namespace stripeline
