#include "sim/model_flow.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "planning/flow_pace.h"

namespace stripeline {
namespace {

constexpr double kMaxCustomerUtilization = 0.9;
// Pauses share one catch-up limit, and the flow waits for those bytes at its end.
constexpr double kCatchUpEfficiency = 0.3;

}  // namespace

std::vector<ModelFlow> ListModelFlows(const Admission& admission) {
  std::vector<ModelFlow> flows;
  flows.reserve(admission.flows.size());
  std::vector<Flow> plan_flows;
  plan_flows.reserve(admission.flows.size());
  for (const GrantedFlow& granted : admission.flows) plan_flows.push_back(granted.flow);
  for (const auto& [flow, rate, frame_segments, has_min_rate] : admission.flows) {
    flows.push_back({.flow = flow,
                     .cost = GetFlowCost(flow.bytes, frame_segments),
                     .rate = rate,
                     .end_progress = GetFlowTimeFraction(admission.plan, flow),
                     .release_progress = GetFlowReleaseFraction(admission.plan, plan_flows, flow)});
  }
  return flows;
}

Duration GetChainFillTime(std::span<const ModelFlow> flows) {
  double longest_s = 0;
  std::array<double, kMaxPlanStepCount> arrival_s{};
  for (const ModelFlow& flow : flows) {
    if (flow.flow.kind != FlowKind::kPartial || flow.rate <= 0) continue;
    const double record_s = static_cast<double>(ChooseRecordBytes(flow.flow.bytes)) / flow.rate;
    double& step_s = arrival_s[flow.flow.step];
    step_s = std::max(step_s, arrival_s[flow.flow.index] + record_s);
    longest_s = std::max(longest_s, step_s);
  }
  return FromSeconds(longest_s);
}

// The link is busy with reads for the fraction `utilization` of the time. The rest of a read that a
// frame meets is taken as exponentially distributed; the part beyond the slack is lost.
double GetPacingEfficiency(double link_rate, double customer_rate, double read_bytes) {
  if (customer_rate <= 0 || read_bytes <= 0) return 1;
  const double utilization = std::min(customer_rate / link_rate, kMaxCustomerUtilization);
  const double residual_s = read_bytes / link_rate / 2;
  const double catch_up_s = kCatchUpEfficiency * ToSeconds(kCatchUpTime);
  return 1 - (utilization * std::exp(-(ToSeconds(kPacingSlack) + catch_up_s) / residual_s));
}

}  // namespace stripeline
