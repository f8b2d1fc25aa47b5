#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.h"
#include "planning/plan.h"
#include "scheduling/link_ledger.h"

namespace stripeline {

// Names one transfer of a TransferScheduler. Never reused.
using TransferId = uint64_t;

// One flow of a plan and its rate.
struct GrantedFlow {
  Flow flow;
  double rate = 0;  // Forward wire bytes per second. Zero holds the flow.
  uint32_t frame_segments = 1;
  bool has_min_rate = false;  // See FlowPacer.
};

// The flows and disk accesses of one plan. They advance together, at one *speed*: the fraction of
// the plan per second.
struct Transfer {
  std::vector<Flow> flows;         // ListFlows() of the plan.
  Grant grant;                     // One entry for each of `flows`.
  std::vector<LinkDemand> demand;  // The links of the unreleased flows, then the disks.
  size_t disk_count = 0;
  double disk_startup_s = 0;  // From its dispatch until the disks have read enough to send.

  std::span<const LinkDemand> disks() const { return std::span(demand).last(disk_count); }

  std::vector<GrantedFlow> ListGrantedFlows() const {
    std::vector<GrantedFlow> granted_flows;
    granted_flows.reserve(flows.size());
    for (size_t index = 0; index < flows.size(); ++index) {
      granted_flows.push_back({.flow = flows[index],
                               .rate = grant.flows[index].rate,
                               .frame_segments = grant.flows[index].cost.frame_segments});
    }
    return granted_flows;
  }
};

// How far a transfer is if its flows reach their rates.
struct TransferProgress {
  double remaining_fraction = 1;  // At `time`. Negative once the transfer is late.
  double plans_per_s = 0;
  TimePoint time;

  double GetRemainingFraction(TimePoint now) const {
    return remaining_fraction - (plans_per_s * ToSeconds(now - time));
  }
};

struct FlowRate {
  uint32_t flow_index = 0;
  double rate = 0;  // Forward wire bytes per second. Zero holds the flow.
};

// New rates for some flows of a transfer. Apply the changes of one transfer in order.
struct RateChange {
  TransferId transfer = 0;
  std::vector<FlowRate> rates;
  // A flow's old rate stays charged until its decrease is confirmed or it is released. Until that
  // holds for every flow, the transfer gets no increase.
  bool is_decrease = false;
};

}  // namespace stripeline
