#include "archival/slow_flows.h"

#include <map>

namespace stripeline {

std::vector<FlowTimes> ListSlowFlows(const std::vector<FlowTimes>& flows, Duration run_time) {
  const Duration min_time = run_time / 8;
  std::map<NodeId, Duration> input_wait_times;
  for (const FlowTimes& flow : flows) input_wait_times[flow.destination] += flow.wait_time;
  std::vector<FlowTimes> slow_flows;
  for (const FlowTimes& flow : flows) {
    const bool is_sender_slow =
        flow.wait_time >= min_time && input_wait_times[flow.source] < flow.wait_time / 2;
    if (is_sender_slow || flow.transmit_time >= min_time) slow_flows.push_back(flow);
  }
  return slow_flows;
}

}  // namespace stripeline
