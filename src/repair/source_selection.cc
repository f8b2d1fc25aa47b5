#include "repair/source_selection.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "placement/random.h"
#include "planning/plan_flows.h"

namespace stripeline {

SuspectSet ListSuspects(const Plan& plan, const PlanFailure& failure) {
  if (failure.kind == PlanFailure::Kind::kFlowBroken) return {failure.node, failure.reporting_node};
  if (failure.GetFailedNode() == kNoNode) return {};
  SuspectSet suspects = {failure.node};
  // A task also times out while it waits for any of the senders before it.
  if (failure.kind == PlanFailure::Kind::kTimeout) {
    for (const Flow& flow : ListFlows(plan)) suspects.push_back(flow.source);
  }
  return suspects;
}

SuspectSet ListDestinations(const Plan& plan) {
  SuspectSet nodes;
  for (const PlanOutput& output : plan.outputs) nodes.push_back(output.node);
  return nodes;
}

double ComputeTimeoutFactor(const Plan& plan, std::span<const SuspectSet> slow_sender_sets,
                            std::span<const SuspectSet> destination_sets) {
  constexpr double kGrowthFactor = 4;
  constexpr double kMaxFactor = 256;
  const std::vector<Flow> flows = ListFlows(plan);
  const SuspectSet destinations = ListDestinations(plan);
  auto timeout_count = std::ranges::count_if(slow_sender_sets, [&](const SuspectSet& senders) {
    return std::ranges::any_of(
        flows, [&](const Flow& flow) { return absl::c_linear_search(senders, flow.source); });
  });
  timeout_count += std::ranges::count_if(destination_sets, [&](const SuspectSet& nodes) {
    return absl::c_find_first_of(nodes, destinations) != nodes.end();
  });
  return std::min(std::pow(kGrowthFactor, static_cast<double>(timeout_count)), kMaxFactor);
}

bool IsImplicated(NodeId node, std::span<const SuspectSet> suspect_sets,
                  const SlowNodeTable* slow_nodes) {
  return (slow_nodes != nullptr && slow_nodes->GetPenalty(node) > 0) ||
         std::ranges::any_of(suspect_sets, [&](const SuspectSet& suspects) {
           return absl::c_linear_search(suspects, node);
         });
}

// Tries every selection: a decode has at most 286, and a copy one for each holder.
std::vector<NodeId> SelectSources(std::vector<NodeId> nodes, size_t count,
                                  std::span<const SuspectSet> suspect_sets, uint64_t seed,
                                  const SlowNodeTable* slow_nodes) {
  const auto sum_penalties = [&](std::span<const NodeId> some_nodes) {
    int64_t sum = 0;
    for (const NodeId node : some_nodes) sum += slow_nodes ? slow_nodes->GetPenalty(node) : 0;
    return sum;
  };
  if (nodes.size() <= count || (suspect_sets.empty() && sum_penalties(nodes) == 0)) return nodes;
  SeededRandom(seed).Shuffle(nodes);
  std::vector<uint8_t> is_selected(nodes.size());
  std::fill_n(is_selected.begin(), count, 1);
  std::vector<NodeId> best_sources;
  std::pair<ptrdiff_t, int64_t> max_score(-1, 0);
  do {
    std::vector<NodeId> sources;
    std::vector<NodeId> omitted_nodes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      (is_selected[index] != 0 ? sources : omitted_nodes).push_back(nodes[index]);
    }
    const auto avoided_count = std::ranges::count_if(suspect_sets, [&](const SuspectSet& suspects) {
      return absl::c_find_first_of(suspects, omitted_nodes) != suspects.end();
    });
    if (const std::pair score(avoided_count, sum_penalties(omitted_nodes)); score > max_score) {
      max_score = score;
      best_sources = std::move(sources);
    }
  } while (std::ranges::prev_permutation(is_selected).found);
  return best_sources;
}

}  // namespace stripeline
