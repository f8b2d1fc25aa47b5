#include "planning/chain.h"

namespace stripeline {

void AppendChain(const Chain& chain, const InputMatrix& coefficients, Plan& plan) {
  plan.steps.reserve(plan.steps.size() + chain.hops.size());
  for (const Hop& hop : chain.hops) {
    PlanStep& step = plan.steps.emplace_back(PlanStep{.node = hop.node,
                                                      .rows = chain.rows,
                                                      .local_inputs = hop.local_inputs,
                                                      .begin = chain.begin,
                                                      .end = chain.end,
                                                      .feeds = hop.feeds,
                                                      .coefficients = coefficients});
    if (&hop != &chain.hops.front()) {
      step.partials.push_back({.step = static_cast<uint8_t>(plan.steps.size() - 2)});
    }
    if (&hop == &chain.hops.back()) step.delivered_rows = chain.rows;
  }
}

void AppendChain(const Chain& chain, Plan& plan) {
  AppendChain(chain, ComputeOutputCoefficients(plan), plan);
}

}  // namespace stripeline
