#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "dispatch/node_directory.h"
#include "planning/plan_flows.h"
#include "protocol/archival/plan_result.h"
#include "protocol/plan_compiler.h"
#include "scheduling/batch_types.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {

// One run of a plan, by the rules of PlanExecution: a flow's capacity is released when its sender
// has answered or, if it does not, when its lease and sockets have expired.
class PlanRun : public std::enable_shared_from_this<PlanRun> {
 public:
  struct Arguments {
    World& world;
    Process& process;
    NodeDirectory& directory;
    TrafficClass traffic_class;
    std::vector<Flow> flows;
    std::vector<double> rates;  // One per flow.
    std::function<void(size_t flow_index)> release_flow;
  };

  PlanRun(Arguments arguments, const Plan& plan, PlanBindings bindings);

  Coroutine<PlanResult> Run();
  // Returns whether every sender has applied `rates`.
  Coroutine<bool> SetRates(std::vector<FlowRate> rates);

 private:
  std::vector<proto::FlowGrant> ListGrants(NodeId node) const;
  Coroutine<> RunTask(NodeId node, std::shared_ptr<PlanRun> self);
  // Returns once the task on `node` can no longer send, and asserts that on the node's own clock.
  Coroutine<> AbandonSession(NodeId node, uint64_t session);
  void RecordFailure(PlanFailure failure);

  Arguments arguments_;
  const uint64_t task_id_;
  std::map<NodeId, proto::NodeTask> tasks_;
  std::set<NodeId> running_nodes_;
  uint64_t rate_sequence_ = 0;
  Signal task_ended_;
  PlanResult result_;
};

}  // namespace stripeline::simulation
