#include "planning/auto_planner.h"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "planning/chain_builder.h"
#include "planning/encoder_ranking.h"
#include "planning/parallel_chains.h"
#include "planning/piece_placer.h"
#include "planning/plan_flows.h"
#include "planning/recombination.h"

namespace stripeline {
namespace {

constexpr RowMask kSecondCoreRow = 1U << (kStripeParityCount - 1);
// Parallel chains move more bytes, so they are tried only in batches too small to keep every link
// busy, and if the peak term is a large enough fraction of price x bytes.
constexpr double kMinParallelPeakWeight = 1.0 / 128;
constexpr double kMinPeakFraction = 0.5;
// In a stripe that is less full than this, two chains must not import blocks: their sources are
// usually hops of the other chain, so short feeds would keep their grants to the end.
constexpr double kMinFillForImports = 0.9;
// Reading each block once adds at least this many crossings.
constexpr double kMinSingleReadCrossings = 4;
// Other core racks are tried if placing the pieces adds this much to a route's cost.
constexpr double kMinPlacementCostFraction = 0.2;
constexpr int kMinCoreInputCount = kStripeBlockCount - 1;
constexpr int kRangeSplitAttemptCount = 8;

// Chains before their pieces are placed.
struct Route {
  std::vector<Chain> chains;
  double byte_cost = 0;
  double peak_cost = 0;
  double uplink_peak_cost = 0;

  double GetCost() const { return byte_cost + peak_cost + uplink_peak_cost; }

  void AddChain(const StripeProblem& problem, const ChainRequest& request) {
    PricedChain priced = BuildChain(problem, request);
    chains.push_back(std::move(priced.chain));
    byte_cost += priced.byte_cost;
    peak_cost = std::max(peak_cost, problem.costs().GetPeakCost(priced.peak_s));
    uplink_peak_cost =
        std::max(uplink_peak_cost, problem.costs().GetPeakCost(priced.uplink_peak_s));
  }
};

// Returns the rack for which importing its missing blocks costs least, if that is less than
// sending it a parity from `first`.
const EncoderCandidate* FindSecondCore(const StripeProblem& problem,
                                       const EncoderCandidates& candidates,
                                       const EncoderCandidate& first) {
  const EncoderCandidate* second = nullptr;
  double max_cost = static_cast<double>(problem.max_length()) *
                    (first.encoder->exit_price + problem.destinations().GetTypicalPrice());
  const bool allows_imports =
      problem.SumLengths(kAllInputs) >= kMinFillForImports * problem.padded_bytes();
  for (const EncoderCandidate& candidate : candidates) {
    if (!allows_imports && (candidate.rack_inputs & first.rack_inputs) != kAllInputs) continue;
    if (&candidate != &first && candidate.can_store_parity && candidate.import_cost < max_cost) {
      max_cost = candidate.import_cost;
      second = &candidate;
    }
  }
  return second;
}

Route BuildTwoCoreRoute(const StripeProblem& problem, const EncoderCandidate* sender,
                        const EncoderCandidate* second_core) {
  const auto get_send_price = [&](const EncoderCandidate* rack) {
    return rack->slowdown * (rack->encoder->exit_price + problem.destinations().GetTypicalPrice());
  };
  if (sender->can_store_parity && get_send_price(second_core) < get_send_price(sender)) {
    std::swap(sender, second_core);
  }
  Route route;
  route.AddChain(problem, MakeRackRequest(problem, *sender->encoder, kAllRows & ~kSecondCoreRow));
  route.AddChain(problem, MakeRackRequest(problem, *second_core->encoder, kSecondCoreRow));
  return route;
}

// Makes the rack that holds most of the bytes that `request` imports fold them, if they are more
// than a partial. Returns whether there is such a rack.
bool AddPrefix(const StripeProblem& problem, const EncoderCandidates& candidates,
               ChainRequest& request) {
  const InputMask imported = kAllInputs & ~request.hop_inputs;
  const EncoderCandidate* prefix = nullptr;
  double max_bytes = static_cast<double>(kStripeParityCount * problem.max_length());
  for (const EncoderCandidate& candidate : candidates) {
    const double bytes = problem.SumLengths(candidate.rack_inputs & imported);
    if (bytes > max_bytes) {
      max_bytes = bytes;
      prefix = &candidate;
    }
  }
  if (prefix == nullptr) return false;
  const ChainRequest prefix_request = MakeRackRequest(problem, *prefix->encoder, kAllRows);
  const InputMask prefix_inputs = prefix_request.hop_inputs & imported;
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    if (HasBit(prefix_inputs, input)) {
      request.sources[input] = prefix_request.sources[input];
    } else if (problem.topology().rack_of(request.sources[input]) == prefix->encoder->rack) {
      return false;
    }
  }
  request.prefix_inputs = prefix_inputs;
  request.hop_inputs |= prefix_inputs;
  return prefix_inputs != 0;
}

Route BuildOneCoreRoute(const StripeProblem& problem, const ChainRequest& request) {
  Route route;
  route.AddChain(problem, request);
  return route;
}

Route ChooseRackRoute(const StripeProblem& problem, const EncoderCandidates& candidates) {
  const EncoderCandidate& first = FindCheapestEncoder(candidates);
  ChainRequest request = MakeRackRequest(problem, *first.encoder, kAllRows);
  Route best = BuildOneCoreRoute(problem, request);
  const auto keep_if_cheaper = [&](Route route) {
    if (route.GetCost() < best.GetCost()) best = std::move(route);
  };
  if (const EncoderCandidate* second = FindSecondCore(problem, candidates, first)) {
    keep_if_cheaper(BuildTwoCoreRoute(problem, &first, second));
  }
  if (AddPrefix(problem, candidates, request)) {
    keep_if_cheaper(BuildOneCoreRoute(problem, request));
  }
  return best;
}

// Keeps the cheapest of several complete plans. Unlike a route's cost, counts every link exactly.
class PlanSelection {
 public:
  PlanSelection(StripeProblem& problem, Plan plan)
      : problem_(problem), best_(PricePlan(std::move(plan))) {}

  void TryChains(const std::vector<Chain>& chains) { TryPlan(PlacePieces(problem_, chains)); }

  void TryPlan(absl::StatusOr<Plan> plan) {
    if (!plan.ok()) return;
    PricedPlan priced = PricePlan(*std::move(plan));
    if (priced.cost < best_.cost) best_ = std::move(priced);
  }

  double peak_s() const { return best_.peak_s; }
  Plan TakePlan() { return std::move(best_.plan); }

 private:
  struct PricedPlan {
    Plan plan;
    double peak_s = 0;
    double cost = 0;
  };

  PricedPlan PricePlan(Plan plan) const {
    const CostModel& costs = problem_.costs();
    PricedPlan priced{.plan = std::move(plan)};
    for (const LinkBytes& load : ComputeGrantedLinkBytes(priced.plan, costs.topology())) {
      const auto bytes = static_cast<double>(load.bytes);
      priced.cost += bytes * costs.GetPrice(load.link);
      priced.peak_s = std::max(priced.peak_s, bytes * costs.GetSecondsPerByte(load.link));
    }
    priced.cost += costs.GetPeakCost(priced.peak_s);
    return priced;
  }

  StripeProblem& problem_;
  PricedPlan best_;
};

// Returns whether ten full-length blocks would hold a link of some holder for a harmful part of the
// batch.
bool CanOverrun(const StripeProblem& problem) {
  const CostModel& costs = problem.costs();
  return std::ranges::any_of(problem.holders(), [&](const Holder& holder) {
    const double seconds_per_byte = std::max(costs.GetSecondsPerByte(GetNodeOutLink(holder.node)),
                                             costs.GetSecondsPerByte(GetUplinkOut(holder.rack)));
    return costs.GetOverrunWeight(problem.padded_bytes() * seconds_per_byte) > 0;
  });
}

// Returns whether reading every block once may save more disk time than its crossings cost.
bool HasCostlyRepeatedReads(const StripeProblem& problem, const Plan& plan) {
  if (problem.topology().total_cap(LinkKind::kDisk) == 0) return false;
  double cost = 0;
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    const NodeId node = plan.kept[input].node;
    const size_t fold_count = std::ranges::count_if(
        plan.steps, [&](const PlanStep& step) { return HasBit(step.GetFoldedInputs(), input); });
    const size_t read_count = fold_count + (IsReadInFull(plan, input, node) ? 0 : 1);
    cost += static_cast<double>((read_count - 1) * problem.length(input)) *
            problem.costs().GetDiskPrice(node);
  }
  const RackId rack = problem.topology().rack_of(plan.steps.front().node);
  const double crossing_price =
      problem.costs().GetPrice(GetUplinkOut(rack)) + problem.costs().GetPrice(GetUplinkIn(rack));
  return cost >
         kMinSingleReadCrossings * crossing_price * static_cast<double>(problem.max_length());
}

// Chooses the kept replicas first and folds those, wherever they are.
void TrySingleReadChain(StripeProblem& problem, PlanSelection& selection) {
  const absl::StatusOr<Plan> placement = PlacePieces(problem, {});
  if (!placement.ok()) return;
  ChainRequest request{.end = problem.max_length()};
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    const KeptReplica& kept = placement->kept[input];
    request.sources[input] = kept.is_move() ? kept.move_source : kept.node;
  }
  selection.TryChains({BuildChain(problem, request).chain});
}

// A route expects each chain's rack to store a parity, and cheap racks the others. Returns what the
// placement of `plan` costs beyond that, because racks ran out of slots.
double GetUnexpectedPlacementCost(const StripeProblem& problem, const Route& route,
                                  const Plan& plan) {
  const CostModel& costs = problem.costs();
  const Topology& topology = problem.topology();
  const auto get_chain_rack = [&](const Chain& chain) {
    return topology.rack_of(chain.hops.back().node);
  };
  const auto get_output_rack = [&](const PlanOutput& output) {
    return topology.rack_of(output.node);
  };
  double price = 0;
  for (const Chain& chain : route.chains) {
    const RackId rack = get_chain_rack(chain);
    if (std::ranges::count(plan.outputs, rack, get_output_rack) == 0)
      price += costs.GetPrice(GetUplinkOut(rack));
  }
  for (const PlanOutput& output : plan.outputs) {
    const RackId rack = get_output_rack(output);
    if (std::ranges::count(route.chains, rack, get_chain_rack) > 0) continue;
    price +=
        std::max(costs.GetPrice(GetUplinkIn(rack)) - problem.destinations().GetTypicalPrice(), 0.0);
  }
  for (const KeptReplica& kept : plan.kept) {
    if (kept.is_move()) price += costs.GetPathPrice(kept.move_source, kept.node);
  }
  return price * static_cast<double>(problem.max_length());
}

// Tries every rack that holds nearly all blocks, alone and with each other such rack.
void TryOtherCores(const StripeProblem& problem, const EncoderCandidates& candidates,
                   PlanSelection& selection) {
  absl::InlinedVector<const EncoderCandidate*, kReplicaCount> cores;
  for (const EncoderCandidate& rack : candidates) {
    if (std::popcount(rack.rack_inputs) < kMinCoreInputCount &&
        &rack != &FindCheapestEncoder(candidates))
      continue;
    selection.TryChains(
        BuildOneCoreRoute(problem, MakeRackRequest(problem, *rack.encoder, kAllRows)).chains);
    for (const EncoderCandidate* other : cores) {
      selection.TryChains(BuildTwoCoreRoute(problem, &rack, other).chains);
    }
    cores.push_back(&rack);
  }
}

void TryParallelChains(StripeProblem& problem, PlanSelection& selection) {
  selection.TryChains(BuildRowChains(problem));
  for (int attempt = 0; attempt < kRangeSplitAttemptCount; ++attempt) {
    for (size_t chain_count = 1; chain_count <= kReplicaCount; ++chain_count) {
      selection.TryChains(BuildRangeChains(problem, chain_count));
    }
  }
}

}  // namespace

absl::StatusOr<Plan> PlanAuto(StripeProblem& problem) {
  const CostModel& costs = problem.costs();
  const EncoderCandidates candidates = ListEncoderCandidates(problem);
  Route route = ChooseRackRoute(problem, candidates);
  ASSIGN_OR_RETURN(Plan plan, PlacePieces(problem, route.chains));
  const bool is_peak_bound = costs.peak_weight() >= kMinParallelPeakWeight &&
                             route.peak_cost > kMinPeakFraction * route.byte_cost;
  const bool is_disk_bound = HasCostlyRepeatedReads(problem, plan);
  const bool is_slot_bound = GetUnexpectedPlacementCost(problem, route, plan) >
                             kMinPlacementCostFraction * route.byte_cost;
  std::optional<Plan> recombined;
  if (route.chains.size() == 1) {
    recombined = BuildRecombinedSteps(problem, candidates, FindCheapestEncoder(candidates));
  }
  if (!recombined && !is_peak_bound && !is_disk_bound && !is_slot_bound && !CanOverrun(problem)) {
    return plan;
  }

  PlanSelection selection(problem, std::move(plan));
  // A route's cost leaves out moves, the peak on the uplinks of feeds, and grants that stay unused.
  if (costs.GetOverrunWeight(selection.peak_s()) > 0) {
    for (const EncoderCandidate& rack : candidates) {
      selection.TryChains(
          BuildOneCoreRoute(problem, MakeRackRequest(problem, *rack.encoder, kAllRows)).chains);
    }
  }
  if (is_slot_bound) TryOtherCores(problem, candidates, selection);
  if (is_disk_bound) TrySingleReadChain(problem, selection);
  if (recombined) selection.TryPlan(PlacePlanPieces(problem, *std::move(recombined)));
  if (is_peak_bound) TryParallelChains(problem, selection);
  return selection.TakePlan();
}

}  // namespace stripeline
