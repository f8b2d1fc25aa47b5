#include "placement/placement.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <tuple>

#include "placement/enum_names.h"

namespace stripeline {
namespace {

// Indexed by PlacementPolicy.
constexpr std::array kPolicyNames = {"three-rack", "two-rack", "copyset", "any-node"};

// Weighted draws that may be rejected before a linear scan takes over.
constexpr int kMaxDrawCount = 32;

// A rack is slow below this fraction of the median uplink rate.
constexpr double kSlowRackFraction = 0.6;
// Blocks get at most one slow replica if that leaves at least this fraction of them without one.
constexpr double kMinFastBlockFraction = 0.2;
// A small node takes as many writes as a large one until it is this much fuller than the cluster.
constexpr double kMaxUsageExcess = 0.02;
// Placements that are drawn to estimate how many blocks would have too many slow replicas.
constexpr uint64_t kCalibrationDrawCount = 16384;

bool SharesRack(const Topology& topology, std::span<const NodeId> nodes, NodeId node) {
  return CountNodesInRack(topology, nodes, topology.rack_of(node)) > 0;
}

bool HasActiveNode(const Topology& topology, RackId rack) {
  return std::ranges::any_of(topology.nodes_in_rack(rack), [&](NodeId node) {
    const NodeState& state = topology.node_state(node);
    return !state.draining || state.in_maintenance;
  });
}

// Counts up to kReplicaCount. The record of a rack outlives its nodes, and a declared rack may have
// no registered node yet.
size_t CountActiveRacks(const Topology& topology, std::span<const std::string> declared_names) {
  size_t registered_count = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    if (HasActiveNode(topology, rack) && ++registered_count == kReplicaCount) return kReplicaCount;
  }
  const size_t declared_count = std::ranges::count_if(declared_names, [&](const std::string& name) {
    const std::optional<RackId> rack = topology.FindRack(name);
    return !rack || topology.nodes_in_rack(*rack).empty() || HasActiveNode(topology, *rack);
  });
  return std::min(std::max(registered_count, declared_count), kReplicaCount);
}

void AppendWeight(std::vector<double>& cumulative_weights, double weight) {
  cumulative_weights.push_back(weight +
                               (cumulative_weights.empty() ? 0 : cumulative_weights.back()));
}

size_t DrawWeightedIndex(const std::vector<double>& cumulative_weights, SeededRandom& random) {
  const double point = random.DrawFraction() * cumulative_weights.back();
  const auto position = std::ranges::upper_bound(cumulative_weights, point);
  return std::min<size_t>(position - cumulative_weights.begin(), cumulative_weights.size() - 1);
}

}  // namespace

absl::StatusOr<PlacementPolicy> ParsePlacementPolicy(std::string_view name) {
  return ParseEnumName<PlacementPolicy>(kPolicyNames, name, "placement");
}

size_t GetReplicasPerRack(const Topology& topology, const PlacementOptions& options) {
  const size_t rack_count = CountActiveRacks(topology, options.declared_rack_names);
  if (options.policy == PlacementPolicy::kAnyNode || rack_count < 2) return kReplicaCount;
  return options.policy == PlacementPolicy::kTwoRack || rack_count == 2 ? 2 : 1;
}

size_t CountNodesInRack(const Topology& topology, std::span<const NodeId> nodes, RackId rack) {
  return std::ranges::count(nodes, rack, [&](NodeId node) { return topology.rack_of(node); });
}

size_t CountMaxNodesInRack(const Topology& topology, std::span<const NodeId> nodes) {
  size_t max_count = 0;
  for (const NodeId node : nodes) {
    max_count = std::max(max_count, CountNodesInRack(topology, nodes, topology.rack_of(node)));
  }
  return max_count;
}

bool HasUniformWeights(const Topology& topology) {
  std::set<double> weights;
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    weights.insert(topology.node(node).placement_weight);
  }
  weights.erase(0);
  return weights.size() <= 1;
}

ReplicaPlacer::ReplicaPlacer(const Topology& topology, const PlacementOptions& options)
    : topology_(&topology),
      options_(options),
      rack_nodes_(topology.rack_count()),
      is_slow_rack_(topology.rack_count()),
      follows_capacities_(HasUniformWeights(topology)) {
  std::vector<NodeId> nodes(topology.node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::ranges::sort(nodes, {}, [&](NodeId node) { return std::tie(topology.node(node).name); });
  for (const NodeId node : nodes) {
    const double weight = topology.node(node).placement_weight;
    if (weight <= 0) continue;
    for (WeightedNodes* candidates : {&all_nodes_, &rack_nodes_[topology.rack_of(node)]}) {
      candidates->nodes.push_back(node);
      AppendWeight(candidates->cumulative_weights, weight);
    }
  }
  if (options.is_link_aware) FindSlowRacks();
  if (options.policy == PlacementPolicy::kCopyset) BuildCopysets();
  if (!slow_nodes_.nodes.empty() && copysets_.empty()) CalibrateSlowRacks();
}

// A block with two slow replicas must stay in its one fast rack, which leaves its stripe few
// layouts. See journal/slow-rack-fill.md.
void ReplicaPlacer::CalibrateSlowRacks() {
  std::array<double, kReplicaCount + 1> block_counts{};  // By the replicas in slow racks.
  for (uint64_t seed = 0; seed < kCalibrationDrawCount; ++seed) {
    Request request{.random = SeededRandom(seed), .ignores_states = true};
    const ReplicaNodes replicas = DrawReplicas(request);
    if (replicas.back() != kNoNode) ++block_counts[CountSlowNodes(replicas)];
  }
  std::set<RackId> fast_racks;
  for (const NodeId node : fast_nodes_.nodes) fast_racks.insert(topology_->rack_of(node));
  double surplus_count = block_counts[2] + (2 * block_counts[3]);
  if (options_.policy == PlacementPolicy::kThreeRack && fast_racks.size() > kReplicaCount &&
      block_counts[0] - surplus_count >= kMinFastBlockFraction * kCalibrationDrawCount) {
    max_slow_count_ = 1;
  } else {
    surplus_count = block_counts[3];
  }
  slow_gain_probability_ = surplus_count / std::max(block_counts[0], 1.0);
}

double ReplicaPlacer::GetCapacityFactor(NodeId node) const {
  const NodeState& state = topology_->node_state(node);
  if (!follows_capacities_ || state.capacity_bytes >= topology_->max_capacity_bytes()) return 1;
  const SpaceTotal space{.capacity_bytes = std::max(static_cast<double>(state.capacity_bytes), 1.0),
                         .free_bytes = static_cast<double>(state.free_bytes)};
  if (space.GetUsage() <= topology_->total_space().GetUsage() + kMaxUsageExcess) return 1;
  return space.capacity_bytes / static_cast<double>(topology_->max_capacity_bytes());
}

// The slow racks have at most half of the weight, so the others have room for a replica of each
// block.
void ReplicaPlacer::FindSlowRacks() {
  const auto get_rate = [&](NodeId node) {
    return topology_->rack(topology_->rack_of(node)).uplink_rate;
  };
  std::map<double, double> weights_by_rate;
  for (const NodeId node : all_nodes_.nodes) {
    weights_by_rate[get_rate(node)] += topology_->node(node).placement_weight;
  }
  double median_rate = 0;
  double lower_weight = 0;
  for (const auto& [rate, weight] : weights_by_rate) {
    if (2 * lower_weight <= all_nodes_.cumulative_weights.back()) median_rate = rate;
    lower_weight += weight;
  }
  for (const NodeId node : all_nodes_.nodes) {
    const bool is_slow = get_rate(node) < kSlowRackFraction * median_rate;
    is_slow_rack_[topology_->rack_of(node)] = is_slow;
    WeightedNodes& candidates = is_slow ? slow_nodes_ : fast_nodes_;
    candidates.nodes.push_back(node);
    AppendWeight(candidates.cumulative_weights, topology_->node(node).placement_weight);
  }
}

size_t ReplicaPlacer::CountSlowNodes(std::span<const NodeId> nodes) const {
  return std::ranges::count_if(
      nodes, [&](NodeId node) { return is_slow_rack_[topology_->rack_of(node)]; });
}

// Cuts one random permutation of the nodes into triples for each of `copysets_per_node`.
void ReplicaPlacer::BuildCopysets() {
  SeededRandom random(options_.copyset_seed);
  for (int permutation = 0; permutation < options_.copysets_per_node; ++permutation) {
    std::vector<NodeId> nodes = all_nodes_.nodes;
    random.Shuffle(nodes);
    while (nodes.size() >= kReplicaCount) {
      ReplicaNodes copyset{};
      size_t count = 0;
      double weight = 0;
      for (size_t index = nodes.size(); index-- > 0 && count < kReplicaCount;) {
        if (SharesRack(*topology_, std::span(copyset).first(count), nodes[index])) continue;
        copyset[count] = nodes[index];
        if (CountSlowNodes(std::span(copyset).first(count + 1)) == kReplicaCount) continue;
        weight += topology_->node(nodes[index]).placement_weight;
        ++count;
        nodes.erase(nodes.begin() + static_cast<ptrdiff_t>(index));
      }
      if (count < kReplicaCount) break;
      copysets_.push_back(copyset);
      AppendWeight(copyset_cumulative_weights_, weight);
    }
  }
}

absl::StatusOr<ReplicaNodes> ReplicaPlacer::ChooseReplicas(uint64_t seed, uint64_t length,
                                                           std::span<const NodeId> excluded) const {
  Request request{.random = SeededRandom(seed), .length = length, .excluded = excluded};
  if (const ReplicaNodes* copyset = DrawCopyset(request)) return *copyset;
  ReplicaNodes replicas = DrawReplicas(request);
  if (replicas.back() == kNoNode) return MakeExhaustedError(request);
  if (slow_nodes_.nodes.empty()) return replicas;
  // Under every policy, the first replica may be alone in its rack.
  const auto replace = [&](NodeId& replica, const WeightedNodes& candidates) {
    const NodeId node = DrawNode(request, candidates, replicas, 1);
    if (node != kNoNode) replica = node;
  };
  if (CountSlowNodes(replicas) == 0 && request.random.DrawFraction() < slow_gain_probability_) {
    replace(replicas.front(), slow_nodes_);
  }
  for (NodeId& replica : replicas) {
    if (CountSlowNodes(replicas) > max_slow_count_ && CountSlowNodes({&replica, 1}) == 1) {
      replace(replica, fast_nodes_);
    }
  }
  return replicas;
}

ReplicaNodes ReplicaPlacer::DrawReplicas(Request& request) const {
  ReplicaNodes replicas = {kNoNode, kNoNode, kNoNode};
  for (size_t count = 0; count < kReplicaCount; ++count) {
    replicas[count] = DrawNextNode(request, std::span(replicas).first(count));
    if (replicas[count] == kNoNode) break;
  }
  return replicas;
}

absl::StatusOr<NodeId> ReplicaPlacer::ChooseReplacement(uint64_t seed, uint64_t length,
                                                        std::span<const NodeId> holders,
                                                        std::span<const NodeId> excluded) const {
  Request request{.random = SeededRandom(seed), .length = length, .excluded = excluded};
  std::vector<NodeId> known_holders;
  for (const NodeId holder : holders) {
    RETURN_IF_ERROR(topology_->CheckNode(holder));
    if (holder != kNoNode) known_holders.push_back(holder);
  }
  NodeId node = kNoNode;
  // The slow racks' weight would make their uplinks the bottleneck of every rebuild.
  const bool needs_own_rack = options_.policy != PlacementPolicy::kTwoRack ||
                              CountSlowNodes(known_holders) >= max_slow_count_;
  if (!slow_nodes_.nodes.empty() && needs_own_rack) {
    node = DrawNode(request, fast_nodes_, known_holders, 1);
  }
  if (node == kNoNode) node = DrawNextNode(request, known_holders);
  if (node == kNoNode) return MakeExhaustedError(request);
  return node;
}

bool ReplicaPlacer::IsEligible(const Request& request, NodeId node) const {
  return (request.ignores_states || topology_->CanStore(node, request.length)) &&
         !absl::c_linear_search(request.excluded, node);
}

const ReplicaNodes* ReplicaPlacer::DrawCopyset(Request& request) const {
  for (int draw = 0; draw < kMaxDrawCount && !copysets_.empty(); ++draw) {
    const ReplicaNodes& copyset =
        copysets_[DrawWeightedIndex(copyset_cumulative_weights_, request.random)];
    if (std::ranges::all_of(copyset, [&](NodeId node) { return IsEligible(request, node); })) {
      return &copyset;
    }
  }
  return nullptr;
}

NodeId ReplicaPlacer::DrawNextNode(Request& request, std::span<const NodeId> holders) const {
  NodeId node = kNoNode;
  if (options_.policy == PlacementPolicy::kTwoRack && holders.size() == 2 &&
      !SharesRack(*topology_, holders.first(1), holders[1])) {
    node = DrawNode(request, rack_nodes_[topology_->rack_of(holders[1])], holders, 2);
  }
  if (node == kNoNode && options_.policy != PlacementPolicy::kAnyNode) {
    node = DrawNode(request, all_nodes_, holders, 1);
  }
  return node != kNoNode ? node : DrawNode(request, all_nodes_, holders, max_replicas_per_rack());
}

NodeId ReplicaPlacer::DrawNode(Request& request, const WeightedNodes& candidates,
                               std::span<const NodeId> holders, size_t rack_limit) const {
  const auto is_accepted = [&](NodeId node) {
    return IsEligible(request, node) && !absl::c_linear_search(holders, node) &&
           CountNodesInRack(*topology_, holders, topology_->rack_of(node)) < rack_limit;
  };
  for (int draw = 0; draw < kMaxDrawCount && !candidates.nodes.empty(); ++draw) {
    const NodeId node =
        candidates.nodes[DrawWeightedIndex(candidates.cumulative_weights, request.random)];
    if (!is_accepted(node)) continue;
    const double factor = GetCapacityFactor(node);
    if (factor == 1 || request.random.DrawFraction() < factor) return node;
  }
  // Weighted reservoir sampling over the accepted nodes.
  NodeId chosen = kNoNode;
  double total_weight = 0;
  for (const NodeId node : candidates.nodes) {
    if (!is_accepted(node)) continue;
    const double weight = topology_->node(node).placement_weight * GetCapacityFactor(node);
    total_weight += weight;
    if (request.random.DrawFraction() * total_weight <= weight) chosen = node;
  }
  return chosen;
}

absl::Status ReplicaPlacer::MakeExhaustedError(const Request& request) const {
  return absl::ResourceExhaustedError(absl::StrFormat(
      "too few live nodes with free space for %d replicas, at most %d in one rack: length=%d "
      "eligible_nodes=%d node_count=%d",
      kReplicaCount, max_replicas_per_rack(), request.length,
      std::ranges::count_if(all_nodes_.nodes,
                            [&](NodeId node) { return IsEligible(request, node); }),
      topology_->node_count()));
}

}  // namespace stripeline
