#include "planning/piece_placer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "planning/main_racks.h"
#include "planning/piece_matcher.h"
#include "planning/read_weights.h"
#include "planning/slow_rack_fill.h"

namespace stripeline {
namespace {

// Costs of the matching. kSlowReadCost is that of keeping a block of read weight 1 on a far slower
// node than its fastest holder.
constexpr double kSlowReadCost = 1000;
constexpr double kFullDiskCost = 100;
// Any other choice for a block that ChooseSlowHolders() leaves in a slow rack.
constexpr int64_t kUnusedSlowRackCost = 1000;
// Verifying a kept replica that no fold reads, however idle its disk is.
constexpr double kMinSecondReadCost = 90;
// A piece outside the main racks. A parity must outweigh the differences between uplinks' prices.
constexpr int64_t kScatteredBlockCost = 200;
constexpr int64_t kScatteredParityCost = 600;
constexpr int64_t kFreeScatteredParityCost = 100;
// A fourth piece in a rack: below any transfer or slow read, or above a crossing between two
// bottleneck uplinks if the batch keeps a margin after the loss of a rack.
constexpr int64_t kCrowdingCost = 300;
constexpr int64_t kLostMarginCost = 8000;
constexpr int64_t kRemoteMoveCost = 80;
constexpr int64_t kTieCost = 8;
// However cheap the links are, only read speed is worth a transfer, never the preferences above.
// A transfer also costs kScatteredBlockCost, as the slow replica that it avoids does.
constexpr double kMinRemoteParityCost = 350;
constexpr double kMinMoveCost = 400;
// However expensive the links are, read speed is worth sending a parity to a neighbor in the rack.
constexpr double kMaxNeighborParityCost = 300;
constexpr double kMaxCost = 1e12;
// Leaving a piece without a rack, which is tried again after the matching.
constexpr auto kUnplacedCost = static_cast<int64_t>(16 * kMaxCost);

// kSlowReadCost in reference prices for each byte of the longest block. A crossing between two
// bottleneck uplinks costs 2, so moves for read speed happen only where uplinks have slack.
constexpr double kSlowReadPrice = 0.5;

class PiecePlacer {
 public:
  PiecePlacer(StripeProblem& problem, Plan& plan)
      : problem_(problem),
        costs_(problem.costs()),
        plan_(plan),
        occupancy_(problem.topology()),
        read_weights_(problem),
        destination_racks_(problem.destinations().ListRacks(problem.max_length())),
        cost_unit_(kSlowReadPrice * problem.destinations().reference_price() *
                   static_cast<double>(std::max<uint64_t>(problem.max_length(), 1)) /
                   kSlowReadCost) {
    plan.kept.assign(kStripeBlockCount, {});
    for (PlanOutput& output : plan.outputs) output.node = kNoNode;
  }

  // For clusters with so few racks that the kept replicas could leave no four for parities: gives
  // the parities the racks that hold the fewest blocks before anything else is placed.
  void ReserveParityRacks() {
    const auto count_blocks = [&](NodeId node) {
      const auto racks = problem_.racks();
      const auto rack = std::ranges::find(racks, topology().rack_of(node), &HolderRack::rack);
      return rack == racks.end() ? 0U : static_cast<size_t>(std::popcount(rack->inputs));
    };
    for (PlanOutput& output : plan_.outputs) {
      for (size_t limit = 0; limit <= kStripeBlockCount && output.node == kNoNode; ++limit) {
        output.node = problem_.destinations().Choose(
            output.length, true, occupancy_,
            [&](NodeId node) { return count_blocks(node) <= limit; });
      }
      if (output.node != kNoNode) occupancy_.AddPiece(output.node, true);
    }
  }

  // Returns false if a piece is left without a node.
  bool PlaceAll() {
    const PieceRacks racks = MatchPieces();
    for (size_t row = 0; row < kStripeParityCount; ++row) {
      PlanOutput& output = plan_.outputs[row];
      const RackId rack = racks[kStripeBlockCount + row];
      if (output.node != kNoNode || rack == kNoRack) continue;
      output.node = problem_.destinations().ChooseInRack(rack, output.length, true, occupancy_);
      if (output.node != kNoNode) occupancy_.AddPiece(output.node, true);
    }
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      if (plan_.kept[input].node != kNoNode || racks[input] == kNoRack) continue;
      AddMove(input, problem_.destinations().ChooseInRack(racks[input], problem_.length(input),
                                                          false, occupancy_));
    }
    for (PlanOutput& output : plan_.outputs) {
      if (output.node != kNoNode) continue;
      output.node = problem_.destinations().Choose(output.length, true, occupancy_);
      if (output.node == kNoNode) return false;
      occupancy_.AddPiece(output.node, true);
    }
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      if (plan_.kept[input].node == kNoNode) AddMove(input, ChooseMoveDestination(input));
      if (plan_.kept[input].node == kNoNode) return false;
    }
    return true;
  }

 private:
  using PieceRacks = std::array<RackId, kStripePieceCount>;

  const Topology& topology() const { return problem_.topology(); }

  double ConvertPrice(double price, uint64_t length) const {
    return std::min(price * static_cast<double>(length) / cost_unit_, kMaxCost);
  }

  // Returns for each row the node that computes it, if the row may stay in that node's rack.
  std::array<NodeId, kStripeParityCount> FindLocalRows() const {
    std::array<NodeId, kStripeParityCount> last_hops = {kNoNode, kNoNode, kNoNode, kNoNode};
    for (const PlanStep& step : plan_.steps) {
      if (step.delivered_rows == 0) continue;
      const size_t row = std::countr_zero(step.delivered_rows);
      const RackId rack = topology().rack_of(step.node);
      if (step.end - step.begin == problem_.max_length() && !HasNodeInRack(last_hops, rack)) {
        last_hops[row] = step.node;
      }
    }
    return last_hops;
  }

  bool HasNodeInRack(std::span<const NodeId> nodes, RackId rack) const {
    return std::ranges::any_of(
        nodes, [&](NodeId node) { return node != kNoNode && topology().rack_of(node) == rack; });
  }

  int64_t GetScatteringCost(RackId rack, int64_t cost) const {
    return main_racks_.Contains(rack) ? 0 : cost;
  }

  void AddMainDestinations() {
    for (const RackId rack : main_racks_.racks) {
      if (std::ranges::count(destination_racks_, rack, &PricedRack::rack) == 0 &&
          problem_.CanStoreParity(rack)) {
        destination_racks_.push_back(problem_.destinations().PriceRack(rack));
      }
    }
  }

  // Assigns the kept replicas and the parities that stay in their chain's rack. Returns the rack
  // that the matching reserved for each piece, if any.
  PieceRacks MatchPieces() {
    const PieceOccupancy fixed = occupancy_;
    const std::array last_hops = FindLocalRows();
    const InputSources slow_holders = ChooseSlowHolders(problem_, last_hops);
    InputMask slow_inputs = 0;
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      if (slow_holders[input] != kNoNode) slow_inputs |= 1U << input;
    }
    main_racks_ = ChooseMainRacks(problem_, last_hops, slow_inputs);
    AddMainDestinations();
    PieceMatcher matcher(fixed, costs_.max_pieces_per_rack(),
                         costs_.keeps_rack_margin() ? kLostMarginCost : kCrowdingCost);
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      PieceMatcher::Options options = ListKeptOptions(input);
      if (const NodeId node = slow_holders[input]; node != kNoNode) {
        for (PieceOption& option : options) {
          option.cost = option.node == node ? 0 : option.cost + kUnusedSlowRackCost;
        }
      }
      matcher.AddPiece(std::move(options));
    }
    const bool are_parities_placed = plan_.outputs[0].node != kNoNode;
    for (size_t row = 0; row < kStripeParityCount && !are_parities_placed; ++row) {
      PieceMatcher::Options options = ListRemoteParityOptions(last_hops, row);
      if (last_hops[row] != kNoNode) AddLocalParityOptions(last_hops[row], options);
      matcher.AddPiece(std::move(options));
    }
    PieceRacks racks{};
    racks.fill(kNoRack);
    for (size_t piece = 0; piece < matcher.piece_count(); ++piece) {
      const PieceOption& choice = matcher.GetChoice(piece);
      const bool is_parity = piece >= kStripeBlockCount;
      (is_parity ? plan_.outputs[piece - kStripeBlockCount].node : plan_.kept[piece].node) =
          choice.node;
      racks[piece] = choice.rack;
      if (choice.node != kNoNode) occupancy_.AddPiece(choice.node, is_parity);
    }
    return racks;
  }

  PieceMatcher::Options ListRemoteParityOptions(std::span<const NodeId> last_hops,
                                                size_t row) const {
    const uint64_t length = problem_.max_length();
    double send_cost = 0;
    if (const NodeId hop = last_hops[row]; hop != kNoNode && !destination_racks_.empty()) {
      const double price = costs_.GetPrice(GetNodeOutLink(hop)) +
                           costs_.GetPrice(GetUplinkOut(topology().rack_of(hop)));
      send_cost =
          kScatteredBlockCost +
          std::max(ConvertPrice(price, length),
                   kMinRemoteParityCost - ConvertPrice(destination_racks_.front().price, length));
    }
    int64_t scattering_cost = kScatteredParityCost;
    if (last_hops[row] != kNoNode) {
      scattering_cost = kScatteredBlockCost;
    } else if (main_racks_.can_hold_all_pieces &&
               std::ranges::count(last_hops.first(row), kNoNode) == 0) {
      scattering_cost = kFreeScatteredParityCost;
    }
    PieceMatcher::Options options;
    for (const auto& [price, rack] : destination_racks_) {
      if (HasNodeInRack(last_hops, rack)) continue;
      options.push_back({.rack = rack,
                         .cost = static_cast<int64_t>(send_cost + ConvertPrice(price, length)) +
                                 GetScatteringCost(rack, scattering_cost),
                         .is_exclusive = true});
    }
    options.push_back({.cost = kUnplacedCost});
    return options;
  }

  void AddLocalParityOptions(NodeId last_hop, PieceMatcher::Options& options) const {
    const uint64_t length = problem_.max_length();
    const RackId rack = topology().rack_of(last_hop);
    const double send_price = costs_.GetPrice(GetNodeOutLink(last_hop));
    // One more node than the stripe's other pieces can take in the rack.
    const size_t max_count = options.size() + kMaxPiecesPerRack;
    if (topology().CanStore(last_hop, length)) {
      const double price = kDiskPassesPerNewCopy * costs_.GetDiskPrice(last_hop);
      options.push_back({.node = last_hop,
                         .rack = rack,
                         .cost = static_cast<int64_t>(ConvertPrice(price, length))});
    }

    for (const auto& [node, price] : problem_.destinations().ListNodes(rack, length, occupancy_)) {
      if (node == last_hop || options.size() == max_count) continue;
      const double disk_price = kDiskPassesPerNewCopy * costs_.GetDiskPrice(node);
      const double cost =
          std::min(ConvertPrice(send_price + price - disk_price, length), kMaxNeighborParityCost) +
          ConvertPrice(disk_price, length);
      options.push_back({.node = node, .rack = rack, .cost = 1 + static_cast<int64_t>(cost)});
    }
  }

  const Holder& FindFastestHolder(size_t input) const {
    return **std::ranges::max_element(problem_.holders_of(input), {}, [&](const Holder* holder) {
      return costs_.GetReadRate(holder->node);
    });
  }

  double GetVerificationCost(size_t input, NodeId node) const {
    if (!costs_.link_aware() || topology().node(node).disks.rate == kUnlimitedRate ||
        IsReadInFull(plan_, input, node)) {
      return 0;
    }
    return kMinSecondReadCost + ConvertPrice(costs_.GetDiskPrice(node), problem_.length(input));
  }

  PieceMatcher::Options ListKeptOptions(size_t input) {
    const uint64_t length = problem_.length(input);
    const double best_rate = costs_.GetReadRate(FindFastestHolder(input).node);
    const auto get_read_cost = [&](NodeId node) {
      const double rate = costs_.GetReadRate(node);
      if (rate >= best_rate) return 0.0;
      // ChooseSlowHolders() decides for a rack that is too slow for rebuilds as well.
      if (!IsSlowRack(topology(), topology().rack_of(node)) &&
          PrefersSpaceToSpeed(problem_.block(input), node, topology())) {
        return 0.0;
      }
      const double weight = read_weights_.GetWeight(problem_.block(input), rate);
      return std::min(kSlowReadCost * weight * (1 - (rate / best_rate)), kMaxCost);
    };
    PieceMatcher::Options options;
    const auto add_move = [&](RackId rack, NodeId typical_node, double price, double extra_cost) {
      const double cost = kMinMoveCost + kScatteredBlockCost + extra_cost +
                          get_read_cost(typical_node) + ConvertPrice(price, length);
      options.push_back(
          {.rack = rack,
           .cost = static_cast<int64_t>(cost) + GetScatteringCost(rack, kScatteredBlockCost)});
    };
    double exit_price = kUnlimitedRate;
    for (const Holder* holder : problem_.holders_of(input)) {
      const NodeId node = holder->node;
      exit_price = std::min(exit_price, holder->exit_price);
      add_move(holder->rack, node, (2 * holder->send_price) + costs_.GetDiskPrice(node), 0);
      if (topology().node_state(node).draining || occupancy_.HasPiece(node)) continue;
      const double cost = get_read_cost(node) + (kFullDiskCost * costs_.GetDiskUsage(node)) +
                          GetVerificationCost(input, node);
      options.push_back({.node = node,
                         .rack = holder->rack,
                         .cost = static_cast<int64_t>(cost) +
                                 GetScatteringCost(holder->rack, kScatteredBlockCost) +
                                 static_cast<int64_t>(problem_.random().DrawIndex(kTieCost))});
    }
    for (const auto& [price, rack] : destination_racks_) {
      add_move(rack, topology().nodes_in_rack(rack).front(), exit_price + price, kRemoteMoveCost);
    }
    options.push_back({.cost = kUnplacedCost});
    return options;
  }

  NodeId ChooseMoveDestination(size_t input) {
    const double best_rate = costs_.GetReadRate(FindFastestHolder(input).node);
    const uint64_t length = problem_.length(input);
    const NodeId fast_node = problem_.destinations().Choose(
        length, false, occupancy_,
        [&](NodeId node) { return costs_.GetReadRate(node) >= best_rate; });
    if (fast_node != kNoNode) return fast_node;
    // A move to a slower node gains nothing over a replica that can be kept.
    for (const Holder* holder : problem_.holders_of(input)) {
      if (topology().CanStore(holder->node, 0) && !occupancy_.HasPiece(holder->node) &&
          occupancy_.CountPieces(holder->rack) < costs_.max_pieces_per_rack()) {
        return holder->node;
      }
    }
    return problem_.destinations().Choose(length, false, occupancy_);
  }

  // Keeps `input` on `node`, with a move unless the node holds it. Ignores kNoNode.
  void AddMove(size_t input, NodeId node) {
    if (node == kNoNode) return;
    const Holder* source =
        *std::ranges::min_element(problem_.holders_of(input), {}, [&](const Holder* holder) {
          return holder->node == node ? -1 : costs_.GetPathPrice(holder->node, node);
        });
    plan_.kept[input] = {.node = node,
                         .move_source = source->node == node ? kNoNode : source->node};
    occupancy_.AddPiece(node, false);
  }

  StripeProblem& problem_;
  const CostModel& costs_;
  Plan& plan_;
  PieceOccupancy occupancy_;
  ReadWeights read_weights_;
  DestinationChooser::PricedRacks destination_racks_;
  MainRacks main_racks_;
  double cost_unit_;  // The price x bytes of one unit of the matching's costs.
};

}  // namespace

absl::StatusOr<Plan> PlacePieces(StripeProblem& problem, const std::vector<Chain>& chains) {
  Plan plan = problem.MakeEmptyPlan();
  for (const Chain& chain : chains) AppendChain(chain, plan);
  return PlacePlanPieces(problem, std::move(plan));
}

absl::StatusOr<Plan> PlacePlanPieces(StripeProblem& problem, Plan plan) {
  problem.destinations().SetSteps(plan);
  if (PiecePlacer(problem, plan).PlaceAll()) return plan;
  PiecePlacer placer(problem, plan);
  placer.ReserveParityRacks();
  if (placer.PlaceAll()) return plan;
  return problem.destinations().MakeNoDestinationError(problem.max_length());
}

}  // namespace stripeline
