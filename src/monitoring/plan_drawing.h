#pragma once

#include <string>

#include "planning/plan.h"
#include "topology/topology.h"

namespace stripeline {

// Returns an SVG element with a column for each rack that `plan` computes in or sends to, a box for
// each node and an arrow for each flow, colored by chain.
std::string DrawPlan(const Plan& plan, const Topology& topology);

}  // namespace stripeline
