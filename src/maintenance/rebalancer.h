#pragma once

#include <map>
#include <optional>
#include <vector>

#include "maintenance/maintenance.h"
#include "maintenance/repairer.h"
#include "repair/fill_balance.h"

namespace stripeline {

// Moves copies from the fullest nodes to underfull ones, such as those of a new rack, while no
// archival job runs. Used from one event loop; it and its arguments live until the process ends.
class Rebalancer {
 public:
  Rebalancer(const MaintenanceServices& services, Repairer& repairer, MaintenanceMetrics& metrics)
      : services_(services), repairer_(repairer), metrics_(metrics) {}

  Task<void> RunForever();

 private:
  // Updates `underfull_since_`, and returns the nodes that have been underfull for long enough.
  std::vector<NodeId> ListDestinations(const FillBalance& balance);
  Task<void> FillNode(FillBalance& balance, NodeId destination, TimePoint deadline);
  // Returns some groups with a copy on `source`, stripes first.
  Task<absl::StatusOr<std::vector<ProtectionGroup>>> SampleGroups(NodeId source);

  const MaintenanceServices& services_;
  Repairer& repairer_;
  MaintenanceMetrics& metrics_;
  std::map<NodeId, TimePoint> underfull_since_;
  bool has_moved_copy_ = false;  // In this round.
};

}  // namespace stripeline
