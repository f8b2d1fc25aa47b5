#pragma once

#include <functional>

#include "sim/flow_model.h"
#include "sim/scenario.h"

namespace stripeline {

// Applies a disk-fail, disk-hang or disk-slow fault to one disk of `node`, and returns the action
// that undoes it. The node loses that disk's part of its disk rate, and its part of the node's
// replicas unless the disk is less than kMinAvoidedDiskSlowdown times slower.
std::function<void()> StartDiskFault(const Scenario& scenario, const ScenarioFault& fault,
                                     NodeId node, FlowModel& model);

}  // namespace stripeline
