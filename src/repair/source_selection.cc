#include "repair/source_selection.h"

#include <absl/algorithm/container.h>

#include <algorithm>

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

// Tries every selection: a decode has at most 286, and a copy one for each holder.
std::vector<NodeId> SelectSources(std::vector<NodeId> nodes, size_t count,
                                  std::span<const SuspectSet> suspect_sets, uint64_t seed) {
  if (suspect_sets.empty() || nodes.size() <= count) return nodes;
  SeededRandom(seed).Shuffle(nodes);
  std::vector<uint8_t> is_selected(nodes.size());
  std::fill_n(is_selected.begin(), count, 1);
  std::vector<NodeId> best_sources;
  ptrdiff_t max_avoided_count = -1;
  do {
    std::vector<NodeId> sources;
    std::vector<NodeId> omitted_nodes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      (is_selected[index] != 0 ? sources : omitted_nodes).push_back(nodes[index]);
    }
    const auto avoided_count = std::ranges::count_if(suspect_sets, [&](const SuspectSet& suspects) {
      return absl::c_find_first_of(suspects, omitted_nodes) != suspects.end();
    });
    if (avoided_count > max_avoided_count) {
      max_avoided_count = avoided_count;
      best_sources = std::move(sources);
    }
  } while (std::ranges::prev_permutation(is_selected).found);
  return best_sources;
}

}  // namespace stripeline
