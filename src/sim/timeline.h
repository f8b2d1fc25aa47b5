#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/status.h"
#include "planning/strategy.h"
#include "sim/scenario.h"

namespace stripeline {

// Runs the days of `scenario.timeline`, which must be set, or those until the cluster refuses an
// upload. Returns the report of docs/sizing.md. Deterministic. See journal/timeline.md.
//
// Returns InvalidArgument if the data of the first day does not fit, or the cause if the cluster
// cannot hold a stripe.
absl::StatusOr<nlohmann::json> SimulateTimeline(const Scenario& scenario, Strategy strategy);

}  // namespace stripeline
