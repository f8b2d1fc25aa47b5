#pragma once

// Finds the flows that made a plan time out. One slow flow stalls the others of its chain: those
// before it wait for their receivers, and those after it for their senders.

#include <vector>

#include "base/clock.h"
#include "topology/topology.h"

namespace stripeline {

// From the RunTaskResponse of each end. A time is zero if that node has finished or not reported.
struct FlowTimes {
  NodeId source = kNoNode;
  NodeId destination = kNoNode;
  Duration transmit_time{};
  Duration wait_time{};
};

// Returns the flows with a slow network path, and those whose sender was slow for another reason
// than its own inputs. `run_time` is at least 20 times what the granted rates imply.
std::vector<FlowTimes> ListSlowFlows(const std::vector<FlowTimes>& flows, Duration run_time);

}  // namespace stripeline
