#include "scheduling/node_tracker.h"

#include <algorithm>
#include <utility>

namespace stripeline {
namespace {

constexpr Duration kMinExclusionTime = 1s;
constexpr Duration kMaxExclusionTime = 8s;
// A node that has not failed for this long starts again at kMinExclusionTime.
constexpr Duration kFailureMemory = 30s;
constexpr Duration kWriteSuspensionTime = 60s;
// Plans wait this long for a stalled node, since those without it often need further crossings.
constexpr Duration kMaxStallWait = 2500ms;

// Calls `visit(node, bytes)` for each file that `plan` creates.
template <typename Visitor>
void VisitNewPieces(const Plan& plan, Visitor visit) {
  for (const PlanOutput& output : plan.outputs) visit(output.node, output.length);
  for (size_t input = 0; input < plan.kept.size(); ++input) {
    if (plan.kept[input].is_move()) visit(plan.kept[input].node, plan.inputs[input].length);
  }
}

}  // namespace

void NodeTracker::ReadReportedStates() {
  nodes_.resize(topology_->node_count(), {.reported = {.alive = false}});
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    SetReportedState(node, topology_->node_state(node));
  }
}

void NodeTracker::SetReportedState(NodeId node, const NodeState& state) {
  if (state.alive) {
    outage_starts_.erase(node);
  } else if (nodes_.at(node).reported.alive) {
    ExpectReturn(node);
  }
  if (state.is_stalled) {
    stall_starts_.try_emplace(node, TimePoint::max());
  } else {
    stall_starts_.erase(node);
    nodes_.at(node).has_long_stall = false;
  }
  nodes_.at(node).reported = state;
  PublishState(node);
}

void NodeTracker::ExcludeNode(NodeId node, TimePoint now) {
  NodeRecord& record = nodes_.at(node);
  if (record.is_excluded) return;
  if (now > record.exclusion_end + kFailureMemory) record.exclusion_time = {};
  record.exclusion_time =
      std::clamp(2 * record.exclusion_time, kMinExclusionTime, kMaxExclusionTime);
  record.exclusion_end = now + record.exclusion_time;
  record.is_excluded = true;
  excluded_nodes_.push_back(node);
  PublishState(node);
}

void NodeTracker::SuspendWrites(NodeId node, TimePoint now) {
  write_suspension_ends_[node] = now + kWriteSuspensionTime;
  PublishState(node);
}

void NodeTracker::AdvanceTime(TimePoint now) {
  for (auto& [node, start] : outage_starts_) start = std::min(start, now);
  std::erase_if(outage_starts_,
                [&](const auto& entry) { return now > entry.second + kMaxShortOutage; });
  for (auto& [node, start] : stall_starts_) {
    start = std::min(start, now);
    nodes_[node].has_long_stall = now > start + kMaxStallWait;
    PublishState(node);
  }
  for (auto entry = write_suspension_ends_.begin(); entry != write_suspension_ends_.end();) {
    const auto [node, end] = *entry;
    if (now < end) {
      ++entry;
      continue;
    }
    entry = write_suspension_ends_.erase(entry);
    PublishState(node);
  }
  std::erase_if(excluded_nodes_, [&](NodeId node) {
    if (now < nodes_[node].exclusion_end) return false;
    nodes_[node].is_excluded = false;
    PublishState(node);
    return true;
  });
}

absl::StatusOr<Plan> NodeTracker::PlanWithoutNodes(
    std::span<const NodeId> nodes, absl::FunctionRef<absl::StatusOr<Plan>()> make_plan) {
  for (const NodeId node : nodes) {
    NodeState state = topology_->node_state(node);
    state.alive = false;
    topology_->SetNodeState(node, state);
  }
  absl::StatusOr<Plan> plan = make_plan();
  for (const NodeId node : nodes) PublishState(node);
  return plan;
}

Topology NodeTracker::GetExpectedTopology() const {
  Topology topology = *topology_;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    NodeState state = topology.node_state(node);
    state.alive = nodes_[node].reported.alive || outage_starts_.contains(node);
    topology.SetNodeState(node, state);
  }
  return topology;
}

bool NodeTracker::CanRunPlan(const Plan& plan) const {
  bool can_run = true;
  VisitNewPieces(plan,
                 [&](NodeId node, uint64_t bytes) { can_run &= topology_->CanStore(node, bytes); });
  const auto require_alive = [&](NodeId node) { can_run &= topology_->node_state(node).alive; };
  for (const PlanOutput& output : plan.outputs) require_alive(output.node);
  for (const KeptReplica& kept : plan.kept) {
    require_alive(kept.node);
    can_run &= !topology_->node_state(kept.node).draining;
    if (kept.is_move()) require_alive(kept.move_source);
  }
  for (const PlanStep& step : plan.steps) {
    require_alive(step.node);
    for (const Feed& feed : step.feeds) require_alive(feed.source);
  }
  return can_run;
}

bool NodeTracker::WaitsForStalledNode(const Plan& plan) const {
  const auto is_stalled = [this](NodeId node) {
    return topology_->node_state(node).is_stalled && topology_->node_state(node).alive;
  };
  return !stall_starts_.empty() &&
         (std::ranges::any_of(plan.kept, is_stalled, &KeptReplica::node) ||
          std::ranges::any_of(plan.steps, is_stalled, &PlanStep::node));
}

size_t NodeTracker::CountLiveHolders(const Plan& plan) const {
  size_t count = 0;
  for (const PlanInput& input : plan.inputs) {
    count += std::ranges::count_if(input.holders,
                                   [this](NodeId node) { return IsLiveHolder(*topology_, node); });
  }
  return count;
}

void NodeTracker::ReserveSpace(const Plan& plan) {
  VisitNewPieces(plan, [this](NodeId node, uint64_t bytes) {
    nodes_[node].reserved_bytes += bytes;
    PublishState(node);
  });
}

void NodeTracker::ReleaseSpace(const Plan& plan) {
  VisitNewPieces(plan, [this](NodeId node, uint64_t bytes) {
    nodes_[node].reserved_bytes -= bytes;
    PublishState(node);
  });
}

void NodeTracker::PublishState(NodeId node) {
  NodeRecord& record = nodes_[node];
  NodeState state = record.reported;
  state.alive = state.alive && !record.is_excluded && !record.has_long_stall;
  if (state.free_bytes != kUnlimitedBytes) {
    state.free_bytes -= std::min(state.free_bytes, record.reserved_bytes);
  }
  if (write_suspension_ends_.contains(node)) state.free_bytes = 0;
  topology_->SetNodeState(node, state);
}

}  // namespace stripeline
