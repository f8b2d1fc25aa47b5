#pragma once

#include <algorithm>
#include <bit>
#include <span>

#include "planning/plan.h"
#include "planning/plan_flows.h"

namespace stripeline {

// Returns the part of an attempt's transfer time within which `flow` must end, in (0, 1].
//
// A hop folds its inputs in the order of their offsets. A flow that carries a short block therefore
// has to keep up with the longest one and end early; spread over the whole time, it would double
// that time. A very short flow may delay its chain a little rather than claim the full rate.
inline double GetFlowTimeFraction(const Plan& plan, const Flow& flow) {
  constexpr double kMinFraction = 1.0 / 32;
  if (flow.kind == FlowKind::kMove) return 1;
  const PlanStep& step = plan.steps[flow.step];
  const double full_bytes = std::popcount(flow.rows) * static_cast<double>(step.end - step.begin);
  return std::clamp(static_cast<double>(flow.bytes) / full_bytes, kMinFraction, 1.0);
}

// Returns the part of the transfer time after which the grant of `flow`, one of the plan's `flows`,
// is released. The sender reports only when all of its flows have ended, incoming ones included.
inline double GetFlowReleaseFraction(const Plan& plan, std::span<const Flow> flows,
                                     const Flow& flow) {
  double fraction = GetFlowTimeFraction(plan, flow);
  for (const Flow& other : flows) {
    if (fraction == 1) break;
    if (other.source != flow.source && other.destination != flow.source) continue;
    fraction = std::max(fraction, GetFlowTimeFraction(plan, other));
  }
  return fraction;
}

}  // namespace stripeline
