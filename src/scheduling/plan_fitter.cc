#include "scheduling/plan_fitter.h"

#include <algorithm>

#include "planning/destination_chooser.h"
#include "planning/slow_rack_fill.h"
#include "planning/stripe_layout.h"

namespace stripeline {
namespace {

constexpr size_t kMaxRackSampleCount = 12;
constexpr size_t kNodeSampleCount = 3;
// In mean prices, for a parity that makes its stripe's repairs more expensive. Forbidding that
// costs a job 1% of its time and doubles its rate changes. See journal/repair-layouts.md.
constexpr double kScatteringSurcharge = 1;

// Returns the pieces of the stripe with the reroutes so far, except the parity that `flow`
// delivers.
PieceOccupancy GetOtherPieces(const Topology& topology, const Candidate& candidate,
                              const Flow& flow, const PlanFit& fit) {
  auto outputs = candidate.plan.outputs;
  for (const Reroute& reroute : fit.reroutes) {
    const Flow& rerouted = candidate.transfer.flows[reroute.flow_index];
    if (rerouted.kind == FlowKind::kDelivery) outputs[rerouted.index].node = reroute.node;
  }
  PieceOccupancy occupancy(topology);
  for (const KeptReplica& kept : candidate.plan.kept) occupancy.AddPiece(kept.node, false);
  for (size_t row = 0; row < outputs.size(); ++row) {
    if (row != flow.index) occupancy.AddPiece(outputs[row].node, true);
  }
  return occupancy;
}

}  // namespace

void PlanFitter::RefreshOpenRacks() {
  const Topology& topology = *context_.topology;
  added_rate_indexes_.resize(topology.link_id_limit());
  // While slow racks fill, each stripe has a piece there that decodes skip, so they cannot also
  // skip a parity. See journal/slow-rack-fill.md.
  may_scatter_ = !context_.options->keeps_rack_margin.value_or(false) ||
                 ComputeSlowPieceTarget(topology) < kFreeScatteredPieceCount;
  open_racks_.clear();
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    if (context_.transfers->HasUnreservedRate(GetUplinkIn(rack)) &&
        !topology.nodes_in_rack(rack).empty()) {
      open_racks_.push_back(rack);
    }
  }
}

std::optional<PlanFit> PlanFitter::FitCandidate(const Candidate& candidate,
                                                const FitLimits& limits) {
  limits_ = limits;
  prices_ = context_.pricer->GetPrices();
  for (const LinkRate& added : added_rates_) added_rate_indexes_[added.link] = 0;
  added_rates_.resize(1);

  const double idle_cost = (candidate.cost * candidate.target_plans_per_s) + 1e-12;
  PlanFit fit;
  for (const LinkDemand& disk : candidate.transfer.disks()) {
    fit.extra_cost +=
        GetSurcharge(disk.link, candidate.target_plans_per_s * disk.paced_bytes) / idle_cost;
  }
  if (fit.extra_cost > limits.max_extra_cost) return std::nullopt;
  // The fixed flows come first, so that the others are routed around them.
  for (const bool are_reroutable : {false, true}) {
    for (uint32_t index = 0; index < candidate.transfer.grant.flows.size(); ++index) {
      if (IsReroutable(candidate, index) != are_reroutable) continue;
      const FlowGrant& flow = candidate.transfer.grant.flows[index];
      const double rate = candidate.target_plans_per_s * flow.paced_bytes;
      Path path = {.source = flow.source, .destination = flow.destination};
      context_.topology->VisitPath(flow.source, flow.destination, [&](LinkId link) {
        path.extra_cost += GetSurcharge(link, rate);
      });
      if (are_reroutable && path.extra_cost > 0)
        path = FindCheaperPath(candidate, candidate.transfer.flows[index], rate, fit, path);
      fit.extra_cost += path.extra_cost / idle_cost;
      if (fit.extra_cost > limits.max_extra_cost) return std::nullopt;
      AddPath(path, rate);
      if (path.source != flow.source) {
        fit.reroutes.push_back({.flow_index = index, .node = path.source});
      } else if (path.destination != flow.destination) {
        fit.reroutes.push_back({.flow_index = index, .node = path.destination});
      }
    }
  }
  return fit;
}

bool PlanFitter::IsReroutable(const Candidate& candidate, size_t flow_index) const {
  if (!UsesPrices(context_.options->strategy) || candidate.has_suspects) return false;
  const Topology& topology = *context_.topology;
  const Flow& flow = candidate.transfer.flows[flow_index];
  const LinkId served_link = limits_.served_link;
  if (flow.kind == FlowKind::kFeed) {
    return served_link != GetNodeOutLink(flow.source) &&
           served_link != GetUplinkOut(topology.rack_of(flow.source));
  }
  // An output that is split into byte ranges has several deliveries.
  return flow.kind == FlowKind::kDelivery &&
         flow.bytes == candidate.plan.outputs[flow.index].length &&
         served_link != GetNodeInLink(flow.destination) &&
         served_link != GetUplinkIn(topology.rack_of(flow.destination));
}

// The part of `rate` that exceeds a link's unreserved rate pays the link's price a second time. It
// also pays the mean price, since a link with slack slows the plan just as much when it is full.
double PlanFitter::GetSurcharge(LinkId link, double rate) const {
  const double added_rate = added_rates_[added_rate_indexes_[link]].rate;
  const double excess = rate + added_rate - context_.transfers->GetUnreservedRate(link);
  if (excess <= 0) return 0;
  return excess > context_.transfers->GetMaxExcessRate(link)
             ? kUnlimitedRate
             : std::min(excess, rate) * (prices_[link] + context_.pricer->mean_price());
}

PlanFitter::PathCost PlanFitter::ExtendPath(PathCost cost, LinkId link) const {
  cost.price += prices_[link];
  cost.surcharge += GetSurcharge(link, cost.rate);
  return cost;
}

void PlanFitter::AddPath(const Path& path, double rate) {
  context_.topology->VisitPath(path.source, path.destination, [&](LinkId link) {
    uint16_t& index = added_rate_indexes_[link];
    if (index == 0) {
      index = static_cast<uint16_t>(added_rates_.size());
      added_rates_.emplace_back().link = link;
    }
    added_rates_[index].rate += rate;
  });
}

PlanFitter::Path PlanFitter::FindCheaperPath(const Candidate& candidate, const Flow& flow,
                                             double rate, const PlanFit& fit, Path planned) {
  PathCost empty = {.rate = rate};
  context_.topology->VisitPath(flow.source, flow.destination,
                               [&](LinkId link) { empty.planned_price += prices_[link]; });
  return flow.kind == FlowKind::kFeed
             ? FindCheaperSource(candidate.plan.inputs[flow.index], empty, planned)
             : FindCheaperDestination(candidate, flow, fit, empty, planned);
}

PlanFitter::Path PlanFitter::FindCheaperSource(const PlanInput& input, const PathCost& empty,
                                               Path best) const {
  const Topology& topology = *context_.topology;
  const NodeId planned_source = best.source;
  for (const NodeId holder : input.holders) {
    if (holder == kNoNode || holder == planned_source || holder == best.destination) continue;
    PathCost cost = empty;
    topology.VisitPath(holder, best.destination,
                       [&](LinkId link) { cost = ExtendPath(cost, link); });
    if (cost.GetExtraCost() < best.extra_cost && IsLiveHolder(topology, holder)) {
      best.source = holder;
      best.extra_cost = cost.GetExtraCost();
    }
  }
  return best;
}

// Samples nodes in open racks on which the parity that `flow` delivers keeps the placement valid.
// A further link never lowers a path's cost, so most samples are rejected at their rack's uplink.
PlanFitter::Path PlanFitter::FindCheaperDestination(const Candidate& candidate, const Flow& flow,
                                                    const PlanFit& fit, const PathCost& empty,
                                                    Path best) {
  const Topology& topology = *context_.topology;
  const auto offset = static_cast<uint32_t>(random_.DrawBits());
  const auto is_cheaper = [&](const PathCost& cost) {
    return cost.GetExtraCost() < best.extra_cost;
  };
  const RackId source_rack = topology.rack_of(flow.source);
  const PathCost to_switch = ExtendPath(empty, GetNodeOutLink(flow.source));
  const PathCost to_core = ExtendPath(to_switch, GetUplinkOut(source_rack));
  if (!is_cheaper(to_switch)) return best;
  const RackId planned_rack = topology.rack_of(flow.destination);
  std::optional<PieceOccupancy> occupancy;
  std::optional<StripeLayout> layout;
  // The racks of the kept replicas come first: there the parity does not scatter the stripe.
  absl::InlinedVector<RackId, kStripeBlockCount + kMaxRackSampleCount> racks;
  for (const KeptReplica& kept : candidate.plan.kept) {
    const RackId rack = topology.rack_of(kept.node);
    if (std::ranges::count(racks, rack) == 0) racks.push_back(rack);
  }
  for (size_t count = 0; count < std::min(open_racks_.size(), kMaxRackSampleCount); ++count) {
    racks.push_back(open_racks_[(offset + count) % open_racks_.size()]);
  }
  for (const RackId rack : racks) {
    PathCost to_rack = rack == source_rack ? to_switch : ExtendPath(to_core, GetUplinkIn(rack));
    if (!is_cheaper(to_rack)) continue;
    if (!occupancy) {
      occupancy = GetOtherPieces(topology, candidate, flow, fit);
      layout.emplace(topology, occupancy->nodes());
    }
    if (occupancy->HasParity(rack) ||
        occupancy->CountPieces(rack) >= context_.options->striping.max_pieces_per_rack) {
      continue;
    }
    if (!layout->IsAsGoodAs(rack, planned_rack)) {
      if (occupancy->CountPieces(rack) >= kPreferredPiecesPerRack || !may_scatter_) continue;
      to_rack.surcharge += kScatteringSurcharge * empty.rate * context_.pricer->mean_price();
    }
    const std::vector<NodeId>& nodes = topology.nodes_in_rack(rack);
    for (size_t step = 0; step < std::min(nodes.size(), kNodeSampleCount); ++step) {
      const NodeId node = nodes[(offset + step) % nodes.size()];
      const PathCost to_node = ExtendPath(to_rack, GetNodeInLink(node));
      if (is_cheaper(to_node) && node != flow.source && topology.CanStore(node, flow.bytes) &&
          !occupancy->HasPiece(node)) {
        best.destination = node;
        best.extra_cost = to_node.GetExtraCost();
      }
    }
  }
  return best;
}

Plan ApplyReroutes(const Candidate& candidate, const PlanFit& fit) {
  Plan plan = candidate.plan;
  for (const Reroute& reroute : fit.reroutes) {
    const Flow& flow = candidate.transfer.flows[reroute.flow_index];
    if (flow.kind == FlowKind::kFeed) {
      auto& feeds = plan.steps[flow.step].feeds;
      std::ranges::find(feeds, flow.index, &Feed::input)->source = reroute.node;
    } else {
      plan.outputs[flow.index].node = reroute.node;
    }
  }
  return plan;
}

}  // namespace stripeline
