#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "sim/flow_model.h"
#include "sim/scenario.h"

namespace stripeline {

struct FiredFault {
  Duration time{};
  FaultKind kind = FaultKind::kKill;
  std::vector<std::string> targets;
  std::vector<NodeId> lost_nodes;  // Of a permanent loss.
};

// Schedules the scenario's faults, read bursts and deletes in `model`. The rates are those of
// Workload. Each fault is appended to `fired_faults` when it fires. All arguments must outlive the
// model's run.
//
// Returns InvalidArgument if a fault names a node or rack that does not exist.
absl::Status ScheduleScenarioEvents(const Scenario& scenario, const std::vector<double>& read_rates,
                                    const std::vector<double>& write_rates, FlowModel& model,
                                    std::vector<FiredFault>& fired_faults);

// Returns whether `fault` kills nodes or racks for good.
bool IsPermanentLoss(const ScenarioFault& fault);

// Call after the model's run. Fires the permanent losses that are due later.
void FireRemainingLosses(const Scenario& scenario, FlowModel& model,
                         std::vector<FiredFault>& fired_faults);

}  // namespace stripeline
