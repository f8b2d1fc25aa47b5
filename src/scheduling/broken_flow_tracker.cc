#include "scheduling/broken_flow_tracker.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

namespace stripeline {
namespace {

constexpr Duration kPeerRetentionTime = 60s;

}  // namespace

NodeId BrokenFlowTracker::RecordFlow(StripeIndex stripe, NodeId reporting_node, NodeId peer,
                                     TimePoint now) {
  for (const auto& [node, other] : {std::pair(reporting_node, peer), {peer, reporting_node}}) {
    flow_ends_[stripe].push_back(node);
    auto& times = failure_times_[node];
    absl::erase_if(times,
                   [&](const auto& entry) { return now > entry.second + kPeerRetentionTime; });
    times[other] = now;
  }
  return CountPeers(reporting_node) > CountPeers(peer) ? reporting_node : peer;
}

std::vector<NodeId> BrokenFlowTracker::ListSuspects(StripeIndex stripe) const {
  const auto entry = flow_ends_.find(stripe);
  if (entry == flow_ends_.end() || entry->second.size() <= 2) return {};
  const std::vector<NodeId>& ends = entry->second;
  std::vector<NodeId> suspects = ends;
  std::ranges::sort(suspects, std::greater(), [&](NodeId node) {
    return std::tuple(std::ranges::count(ends, node), CountPeers(node), node);
  });
  suspects.erase(std::ranges::unique(suspects).begin(), suspects.end());
  return suspects;
}

}  // namespace stripeline
