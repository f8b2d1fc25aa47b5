#include "tests/simulation/plan_run.h"

#include "base/wire_cost.h"

namespace stripeline::simulation {
namespace {

// A call that times out stands for a broken connection. A few break while their task still runs.
constexpr Duration kMinTaskTimeout = 300ms;
constexpr Duration kMaxTaskTimeout = 3s;

}  // namespace

PlanRun::PlanRun(Arguments arguments, const Plan& plan, PlanBindings bindings)
    : arguments_(std::move(arguments)),
      task_id_(arguments_.world.timeline.DrawId().low),
      task_ended_(arguments_.process) {
  bindings.get_address = [](NodeId) { return Address{.host = "simulated", .port = 1}; };
  tasks_ = CompilePlan(plan, bindings);
}

Coroutine<PlanResult> PlanRun::Run() {
  for (const auto& [node, task] : tasks_) {
    running_nodes_.insert(node);
    arguments_.process.Spawn(RunTask(node, shared_from_this()));
  }
  // Frees tasks that wait for a flow that was lost.
  co_await task_ended_.WaitFor(kMaxTaskTimeout / 2);
  if (!running_nodes_.empty()) RecordFailure(MakeTimeoutFailure(*running_nodes_.begin()));
  while (!running_nodes_.empty()) co_await task_ended_.WaitFor(1h);
  co_return result_;
}

std::vector<proto::FlowGrant> PlanRun::ListGrants(NodeId node) const {
  std::vector<proto::FlowGrant> grants;
  for (size_t index = 0; index < arguments_.flows.size(); ++index) {
    if (arguments_.flows[index].source != node) continue;
    grants.emplace_back().set_flow_index(index);
    grants.back().set_wire_bytes_per_s(static_cast<uint64_t>(arguments_.rates[index]));
  }
  return grants;
}

Coroutine<> PlanRun::RunTask(NodeId node, std::shared_ptr<PlanRun> /*self*/) {
  auto& [world, process, directory, traffic_class, flows, rates, release_flow] = arguments_;
  const std::optional<NodeSession> session = directory.FindSession(node, process.now());
  if (!session) RecordFailure(MakeLostNodeFailure(node, absl::UnavailableError("no lease")));
  if (session && !result_.failure) {
    proto::RunTaskRequest request;
    request.set_task_id(task_id_);
    request.set_epoch(directory.epoch());
    request.set_session(session->session);
    *request.mutable_task() = tasks_[node];
    for (const proto::FlowGrant& grant : ListGrants(node)) *request.add_grants() = grant;
    Node& server = *world.nodes[node];
    const bool breaks_early =
        world.timeline.now() < world.fault_end_time && world.timeline.DrawChance(0.01);
    const auto response = co_await world.network.Call(
        process, server,
        breaks_early ? world.timeline.DrawDuration({}, kMinTaskTimeout) : kMaxTaskTimeout,
        [&server, request, type = traffic_class] { return server.RunTask(request, type); });
    if (!response.ok()) {
      RecordFailure(MakeLostNodeFailure(node, response.status()));
      co_await AbandonSession(node, session->session);
    } else if (auto failure = CollectTaskResponse(node, tasks_[node], *response, result_)) {
      RecordFailure(*std::move(failure));
    }
  }
  for (size_t index = 0; index < flows.size(); ++index) {
    if (flows[index].source == node) release_flow(index);
  }
  running_nodes_.erase(node);
  if (running_nodes_.empty()) task_ended_.NotifyAll();
}

Coroutine<> PlanRun::AbandonSession(NodeId node, uint64_t session) {
  World& world = arguments_.world;
  TimePoint idle_at = arguments_.directory.AbandonSession(node, session);
  world.Count("session_abandoned");
  // This bug skips the assertion below too, so that it tests Invariants::CheckLinkCaps().
  if (world.bug == PlantedBug::kReuseCapacityAtOnce) co_return;
  if (world.bug == PlantedBug::kIgnoreRetransmissions) idle_at -= kMaxRetransmissionTime;
  co_await arguments_.process.SleepUntil(idle_at);
  if (world.nodes[node]->IsWithinLeaseBound(task_id_)) {
    world.Fail(absl::StrCat("capacity was released before the lease bound: node_id=", node));
  }
}

void PlanRun::RecordFailure(PlanFailure failure) {
  const bool is_first = !result_.failure;
  const NodeId silent_node = failure.kind == PlanFailure::Kind::kNodeLost ? failure.node : kNoNode;
  result_.AddFailure(std::move(failure));
  if (!is_first) return;
  for (const NodeId node : running_nodes_) {
    if (node == silent_node) continue;
    Node& server = *arguments_.world.nodes[node];
    arguments_.world.network.Send(arguments_.process, server,
                                  [&server, task_id = task_id_] { server.CancelTask(task_id); });
  }
}

Coroutine<bool> PlanRun::SetRates(std::vector<FlowRate> rates) {
  std::set<NodeId> senders;
  for (const FlowRate& change : rates) {
    arguments_.rates[change.flow_index] = change.rate;
    senders.insert(arguments_.flows[change.flow_index].source);
  }
  for (const NodeId node : senders) {
    if (!running_nodes_.contains(node)) continue;
    Node& server = *arguments_.world.nodes[node];
    const auto response = co_await arguments_.world.network.Call(
        arguments_.process, server, 1s,
        [&server, task_id = task_id_, sequence = ++rate_sequence_, grants = ListGrants(node)] {
          return server.SetRates(task_id, sequence, grants);
        });
    if (!response.ok()) RecordFailure(MakeLostNodeFailure(node, response.status()));
  }
  co_return !result_.failure;
}

}  // namespace stripeline::simulation
