#include "planning/repair_planner.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "planning/chain_builder.h"
#include "planning/destination_chooser.h"
#include "planning/plan_validator.h"
#include "planning/stripe_problem.h"

namespace stripeline {
namespace {

bool IsParity(size_t piece_index) { return piece_index >= kStripeBlockCount; }

absl::Status CheckRequest(const StripePieces& pieces, std::span<const uint8_t> targets,
                          const PlanningContext& context) {
  for (const StripePiece& piece : pieces) {
    RETURN_IF_ERROR(CheckContext(context, std::span(&piece.node, 1)));
  }
  if (targets.empty() || targets.size() > kStripeParityCount) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a repair needs 1 to 4 targets: target_count=%d", targets.size()));
  }
  for (const uint8_t target : targets) {
    if (target >= kStripePieceCount || std::ranges::count(targets, target) > 1) {
      return absl::InvalidArgumentError(
          absl::StrFormat("repair target is out of range or repeated: piece_index=%d", target));
    }
  }
  return absl::OkStatus();
}

// Returns the ten pieces to read, in piece order. A rack's pieces share the cost of its uplink,
// since a chain folds them before it leaves the rack.
absl::StatusOr<std::vector<uint8_t>> ChooseInputPieces(const StripePieces& pieces,
                                                       const CostModel& costs) {
  const Topology& topology = costs.topology();
  PieceOccupancy readable(topology);
  std::vector<uint8_t> indexes;
  for (size_t index = 0; index < pieces.size(); ++index) {
    if (!pieces[index].is_source || !IsLiveHolder(topology, pieces[index].node)) continue;
    readable.AddPiece(pieces[index].node, false);
    indexes.push_back(static_cast<uint8_t>(index));
  }
  if (indexes.size() < kStripeBlockCount) {
    return absl::UnavailableError(
        absl::StrFormat("a repair needs %d pieces on live nodes: live_pieces=%d", kStripeBlockCount,
                        indexes.size()));
  }
  std::ranges::sort(indexes, {}, [&](uint8_t index) {
    const NodeId node = pieces[index].node;
    const RackId rack = topology.rack_of(node);
    const double price = costs.GetPriceWithPeak(GetNodeOutLink(node)) +
                         (costs.GetPriceWithPeak(GetUplinkOut(rack)) / readable.CountPieces(rack));
    return std::pair(price * static_cast<double>(pieces[index].length), index);
  });
  indexes.resize(kStripeBlockCount);
  std::ranges::sort(indexes);
  return indexes;
}

// Makes the fastest holders hops. A slower one sends a feed, which spares its incoming link.
Chain BuildDecodeChain(const Plan& plan, const PlanningContext& context, uint64_t seed) {
  StripeBlocks blocks;
  ChainRequest request{.rows = static_cast<RowMask>((1U << plan.outputs.size()) - 1),
                       .end = std::ranges::max(plan.outputs, {}, &PlanOutput::length).length,
                       .hop_inputs = 0};
  double max_rate = 0;
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    blocks[input] = {.length = static_cast<uint32_t>(plan.inputs[input].length),
                     .holders = plan.inputs[input].holders};
    request.sources[input] = blocks[input].holders.front();
    max_rate = std::max(max_rate, context.topology->GetReadRate(request.sources[input]));
  }
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    if (2 * context.topology->GetReadRate(request.sources[input]) >= max_rate) {
      request.hop_inputs |= 1U << input;
    }
  }
  return BuildChain(StripeProblem(blocks, context, true, seed), request).chain;
}

}  // namespace

absl::StatusOr<NodeId> ChoosePieceNode(const StripePieces& pieces, uint8_t piece_index,
                                       std::span<const NodeId> excluded,
                                       const PlanningContext& context, uint64_t seed) {
  RETURN_IF_ERROR(CheckRequest(pieces, std::span(&piece_index, 1), context));
  const Topology& topology = *context.topology;
  PieceOccupancy occupancy(topology);
  for (size_t index = 0; index < pieces.size(); ++index) {
    if (index == piece_index || pieces[index].node == kNoNode) continue;
    occupancy.AddPiece(pieces[index].node, IsParity(index));
  }
  const CostModel costs(context, true, 0);
  DestinationChooser destinations(costs, seed);
  std::vector<NodeId> avoided(excluded.begin(), excluded.end());
  avoided.push_back(pieces[piece_index].node);
  destinations.SetExcluded(avoided);
  const uint64_t length = pieces[piece_index].length;
  NodeId node = destinations.Choose(length, IsParity(piece_index), occupancy);
  // Two parities in one rack are as safe as any two pieces there, and safer than a missing one.
  if (node == kNoNode) node = destinations.Choose(length, /*is_parity=*/false, occupancy);
  if (node == kNoNode) return destinations.MakeNoDestinationError(length);
  return node;
}

absl::StatusOr<Plan> PlanPieceRepair(const StripePieces& pieces, std::span<const uint8_t> targets,
                                     std::span<const NodeId> excluded,
                                     const PlanningContext& context, uint64_t seed) {
  RETURN_IF_ERROR(CheckRequest(pieces, targets, context));
  StripePieces placed = pieces;
  for (const uint8_t target : targets) placed[target].node = kNoNode;
  Plan plan{.kind = PlanKind::kDecode};
  ASSIGN_OR_RETURN(const std::vector<uint8_t> input_pieces,
                   ChooseInputPieces(placed, CostModel(context, true, 0)));
  for (const uint8_t index : input_pieces) {
    plan.inputs.push_back({.piece_index = index,
                           .length = pieces[index].length,
                           .holders = {pieces[index].node, kNoNode, kNoNode}});
  }
  plan.outputs.resize(targets.size());
  // Parities go first: they have fewer racks to choose from.
  for (const bool is_parity : {true, false}) {
    for (size_t row = 0; row < targets.size(); ++row) {
      const uint8_t target = targets[row];
      if (IsParity(target) != is_parity) continue;
      ASSIGN_OR_RETURN(const NodeId node,
                       ChoosePieceNode(placed, target, excluded, context, seed + row));
      placed[target].node = node;
      plan.outputs[row] = {.piece_index = target, .length = pieces[target].length, .node = node};
    }
  }
  AppendChain(BuildDecodeChain(plan, context, seed), plan);
  return plan;
}

absl::StatusOr<Plan> PlanCopy(const Block& block, std::span<const NodeId> destinations,
                              const PlanningContext& context) {
  RETURN_IF_ERROR(CheckContext(context, block.holders));
  RETURN_IF_ERROR(CheckContext(context, destinations));
  if (std::ranges::count(destinations, kNoNode) > 0) {
    return absl::InvalidArgumentError("PlanCopy: a destination is kNoNode");
  }
  const CostModel costs(context, true, 0);
  const auto get_price = [&](NodeId holder) {
    if (!IsLiveHolder(costs.topology(), holder)) return kUnlimitedRate;
    double price = 0;
    for (const NodeId destination : destinations) price += costs.GetPathPrice(holder, destination);
    return price;
  };
  const NodeId source = std::ranges::min(block.holders, {}, get_price);
  if (!IsLiveHolder(costs.topology(), source)) {
    return absl::UnavailableError("PlanCopy: the block has no replica on a live node");
  }
  Plan plan{.kind = PlanKind::kCopy,
            .inputs = {{.length = block.length, .holders = block.holders}}};
  for (const NodeId destination : destinations) {
    plan.outputs.push_back({.length = block.length, .node = destination});
  }
  const size_t row_count = std::min(destinations.size(), kStripeParityCount);
  AppendChain({.rows = static_cast<RowMask>((1U << row_count) - 1),
               .end = block.length,
               .hops = {{.node = source, .local_inputs = 1}}},
              plan);
  RETURN_IF_ERROR(ValidatePlan(plan, costs.topology()));
  return plan;
}

Plan PlanSalvage(uint64_t length, std::span<const NodeId> holders, NodeId destination,
                 const Topology& topology) {
  // The chain visits each rack once, and the destination's rack last.
  std::vector<NodeId> nodes(holders.begin(), holders.end());
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    const RackId rack = topology.rack_of(node);
    return std::tuple(rack == topology.rack_of(destination), rack, node == destination, node);
  });
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  if (nodes.empty()) nodes.push_back(destination);
  Chain chain{.rows = 1, .end = length};
  for (const NodeId node : nodes) chain.hops.push_back({.node = node, .local_inputs = 1});
  Plan plan{.kind = PlanKind::kCopy,
            .inputs = {{.length = length}},
            .outputs = {{.length = length, .node = destination}}};
  AppendChain(chain, plan);
  return plan;
}

}  // namespace stripeline
