#include "repair/fill_balance.h"

#include <algorithm>
#include <cmath>
#include <random>

#include "placement/placement.h"

namespace stripeline {
namespace {

constexpr double kMinStandardDeviations = 4;
// A weight may be out of proportion to the node's capacity.
constexpr double kMaxFillFraction = 0.9;

}  // namespace

FillBalance::FillBalance(const proto::ClusterView& view, const Topology& topology)
    : nodes_(std::min<size_t>(topology.node_count(), view.statuses_size())) {
  std::vector<NodeId> members;
  double used_bytes = 0;
  double copy_count = 0;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const proto::NodeStatus& status = view.statuses(static_cast<int>(node));
    const double weight = topology.node(node).placement_weight;
    if (!status.reported() || !topology.CanStore(node, 0) || weight == 0) continue;
    members.push_back(node);
    used_bytes += nodes_[node].used_bytes = static_cast<double>(status.load().used_bytes());
    copy_count += static_cast<double>(status.load().copy_count());
  }
  mean_copy_bytes_ = used_bytes / std::max(1.0, copy_count);
  const auto get_capacity = [&](NodeId node) {
    return static_cast<double>(topology.node_state(node).capacity_bytes);
  };
  const bool follows_capacities = HasUniformWeights(topology);
  const auto get_weight = [&](NodeId node) {
    return follows_capacities ? get_capacity(node) : topology.node(node).placement_weight;
  };
  double total_weight = 0;
  for (const NodeId node : members) total_weight += get_weight(node);
  for (const NodeId node : members) {
    if (total_weight == 0) break;
    nodes_[node].share_bytes =
        std::min(used_bytes * get_weight(node) / total_weight,
                 std::max(nodes_[node].used_bytes, kMaxFillFraction * get_capacity(node)));
  }
}

bool FillBalance::IsUnderfull(NodeId node, double fraction) const {
  const double standard_deviation = std::sqrt(nodes_[node].share_bytes * mean_copy_bytes_);
  return GetMissingBytes(node, fraction) > 0 &&
         GetMissingBytes(node, 1) > kMinStandardDeviations * standard_deviation;
}

std::optional<NodeId> FillBalance::DrawSource(uint64_t seed) const {
  std::vector<double> surpluses;
  surpluses.reserve(nodes_.size());
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    surpluses.push_back(std::max(0.0, -GetMissingBytes(node, 1)));
  }
  if (std::ranges::all_of(surpluses, [](double bytes) { return bytes == 0; })) return std::nullopt;
  std::mt19937_64 generator(seed);
  return std::discrete_distribution<NodeId>(surpluses.begin(), surpluses.end())(generator);
}

void FillBalance::RecordMove(NodeId source, NodeId destination, uint64_t bytes) {
  nodes_[source].used_bytes -= static_cast<double>(bytes);
  nodes_[destination].used_bytes += static_cast<double>(bytes);
}

}  // namespace stripeline
