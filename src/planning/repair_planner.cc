#include "planning/repair_planner.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "planning/decode_chain.h"
#include "planning/plan_validator.h"
#include "planning/replacement_placer.h"

namespace stripeline {
namespace {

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

// Repairs run many at a time, so the prices alone decide.
PlanningContext RemovePeakTerm(PlanningContext context) {
  context.peak_weight = 0;
  return context;
}

Plan MakeDecodePlan(const DecodeChain& decode, const StripePieces& pieces,
                    std::span<const uint8_t> targets, std::span<const NodeId> nodes) {
  Plan plan{.kind = PlanKind::kDecode};
  for (const DecodeSource& input : decode.inputs) {
    plan.inputs.push_back({.piece_index = input.piece_index,
                           .length = input.length,
                           .holders = {input.node, kNoNode, kNoNode}});
  }
  for (size_t row = 0; row < targets.size(); ++row) {
    plan.outputs.push_back(
        {.piece_index = targets[row], .length = pieces[targets[row]].length, .node = nodes[row]});
  }
  AppendChain(decode.chain, plan);
  return plan;
}

}  // namespace

absl::StatusOr<NodeId> ChoosePieceNode(const StripePieces& pieces, uint8_t piece_index,
                                       std::span<const NodeId> excluded,
                                       const PlanningContext& context, uint64_t seed) {
  const std::span targets(&piece_index, 1);
  RETURN_IF_ERROR(CheckRequest(pieces, targets, context));
  std::vector<NodeId> avoided(excluded.begin(), excluded.end());
  avoided.push_back(pieces[piece_index].node);
  const PlanningContext planning = RemovePeakTerm(context);
  const CostModel costs(planning, true, 0);
  ASSIGN_OR_RETURN(const auto placement,
                   ReplacementPlacer(pieces, targets, avoided, costs, seed).PlaceTargets(kNoRack));
  return placement.nodes.front();
}

// Tries each rack as the last one of the chain, where a target can be stored without a crossing.
absl::StatusOr<Plan> PlanPieceRepair(const StripePieces& pieces, std::span<const uint8_t> targets,
                                     std::span<const NodeId> excluded,
                                     const PlanningContext& context, uint64_t seed) {
  RETURN_IF_ERROR(CheckRequest(pieces, targets, context));
  const Topology& topology = *context.topology;
  std::vector<DecodeSource> sources;
  StripeLayout source_layout(topology);
  uint64_t length = 0;
  for (size_t index = 0; index < pieces.size(); ++index) {
    const StripePiece& piece = pieces[index];
    if (std::ranges::count(targets, index) > 0) {
      length = std::max(length, piece.length);
    } else if (piece.is_source && IsLiveHolder(topology, piece.node)) {
      sources.push_back(
          {.piece_index = static_cast<uint8_t>(index), .node = piece.node, .length = piece.length});
      source_layout.AddPiece(topology.rack_of(piece.node));
    }
  }
  if (sources.size() < kStripeBlockCount) {
    return absl::UnavailableError(
        absl::StrFormat("a repair needs %d pieces on live nodes: live_pieces=%d", kStripeBlockCount,
                        sources.size()));
  }
  const PlanningContext planning = RemovePeakTerm(context);
  const CostModel costs(planning, true, 0);
  ReplacementPlacer placer(pieces, targets, excluded, costs, seed);
  std::optional<std::pair<DecodeChain, ReplacementPlacer::Placement>> best;
  absl::Status failure;
  for (const auto& [rack, count] : source_layout.racks()) {
    auto placement = placer.PlaceTargets(rack);
    failure.Update(placement.status());
    if (!placement.ok()) continue;
    DecodeChain decode =
        BuildDecodeChain(sources, targets.size(), length, rack, costs, placer.crossing_price());
    if (!best || decode.cost + placement->cost < best->first.cost + best->second.cost) {
      best.emplace(std::move(decode), *std::move(placement));
    }
  }
  if (!best) return failure;
  return MakeDecodePlan(best->first, pieces, targets, best->second.nodes);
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
