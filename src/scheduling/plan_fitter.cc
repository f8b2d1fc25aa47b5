#include "scheduling/plan_fitter.h"

#include <algorithm>

#include "planning/destination_chooser.h"

namespace stripeline {
namespace {

// A rack is a possible destination if this part of its incoming uplink is unreserved.
constexpr double kMinOpenFraction = 0.02;
constexpr size_t kMaxRackSampleCount = 12;
constexpr size_t kNodeSampleCount = 3;

// As Topology::VisitPath(), but visits the disk for a FlowGrant that stands for one.
template <typename Visitor>
void VisitForwardLinks(const Topology& topology, NodeId source, NodeId destination, Visitor visit) {
  if (source == destination) visit(GetDiskLink(source));
  topology.VisitPath(source, destination, visit);
}

// Returns the pieces of the stripe with the reroutes so far, except the parity that `flow`
// delivers.
PieceOccupancy GetOtherPieces(const Topology& topology, const Candidate& candidate,
                              const Flow& flow, const PlanFit& fit) {
  auto outputs = candidate.plan.outputs;
  for (const Reroute& reroute : fit.reroutes) {
    const Flow& rerouted = candidate.flows[reroute.flow_index];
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
  added_rates_.resize(topology.link_id_limit());
  open_racks_.clear();
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    const LinkId link = GetUplinkIn(rack);
    const double min_rate = kMinOpenFraction * context_.ledger->GetBudget(link);
    if (context_.reservations->GetUnreservedRate(link) > min_rate &&
        !topology.nodes_in_rack(rack).empty()) {
      open_racks_.push_back(rack);
    }
  }
}

std::optional<PlanFit> PlanFitter::FitCandidate(const Candidate& candidate,
                                                const FitLimits& limits) {
  limits_ = limits;
  prices_ = context_.pricer->GetBalancedPrices();
  for (const LinkId link : added_links_) added_rates_[link] = 0;
  added_links_.clear();

  const double idle_cost = candidate.cost * candidate.target_speed;
  PlanFit fit;
  // The fixed flows come first, so that the others are routed around them.
  for (const bool are_reroutable : {false, true}) {
    for (uint32_t index = 0; index < candidate.grant.flows.size(); ++index) {
      if (IsReroutable(candidate, index) != are_reroutable) continue;
      const FlowGrant& flow = candidate.grant.flows[index];
      const double rate = candidate.target_speed * flow.paced_bytes;
      Path path = {.source = flow.source,
                   .destination = flow.destination,
                   .extra_cost = GetSurcharge(flow.source, flow.destination, rate)};
      if (are_reroutable && path.extra_cost > 0)
        path = FindCheaperPath(candidate, index, fit, path);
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
  if (flow_index >= candidate.flows.size() || !UsesPrices(context_.options->strategy)) return false;
  const Topology& topology = *context_.topology;
  const Flow& flow = candidate.flows[flow_index];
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

double PlanFitter::GetPathPrice(NodeId source, NodeId destination) const {
  double price = 0;
  context_.topology->VisitPath(source, destination, [&](LinkId link) { price += prices_[link]; });
  return price;
}

// The part of `rate` that exceeds a link's unreserved rate pays the link's price a second time. It
// also pays the mean price, since a link with slack slows the plan just as much when it is full.
double PlanFitter::GetSurcharge(NodeId source, NodeId destination, double rate) const {
  double surcharge = 0;
  VisitForwardLinks(*context_.topology, source, destination, [&](LinkId link) {
    const double excess =
        rate + added_rates_[link] - context_.reservations->GetUnreservedRate(link);
    if (excess <= 0) return;
    surcharge += excess > limits_.max_oversubscription * context_.ledger->GetBudget(link)
                     ? kUnlimitedRate
                     : std::min(excess, rate) * (prices_[link] + context_.pricer->mean_price());
  });
  return surcharge;
}

void PlanFitter::AddPath(const Path& path, double rate) {
  VisitForwardLinks(*context_.topology, path.source, path.destination, [&](LinkId link) {
    added_rates_[link] += rate;
    added_links_.push_back(link);
  });
}

PlanFitter::Path PlanFitter::FindCheaperPath(const Candidate& candidate, size_t flow_index,
                                             const PlanFit& fit, Path best) {
  const Flow& flow = candidate.flows[flow_index];
  const double rate = candidate.target_speed * candidate.grant.flows[flow_index].paced_bytes;
  const double planned_price = GetPathPrice(flow.source, flow.destination);
  const auto keep_if_cheaper = [&](NodeId source, NodeId destination) {
    if (source == destination) return;
    const double extra_cost = (rate * (GetPathPrice(source, destination) - planned_price)) +
                              GetSurcharge(source, destination, rate);
    if (extra_cost < best.extra_cost)
      best = {.source = source, .destination = destination, .extra_cost = extra_cost};
  };
  if (flow.kind == FlowKind::kFeed) {
    for (const NodeId holder : candidate.plan.inputs[flow.index].holders) {
      if (IsLiveHolder(*context_.topology, holder)) keep_if_cheaper(holder, flow.destination);
    }
  } else {
    for (const NodeId node : SampleDestinations(candidate, flow, fit))
      keep_if_cheaper(flow.source, node);
  }
  return best;
}

// Returns nodes in open racks on which the parity that `flow` delivers keeps the placement valid.
std::vector<NodeId> PlanFitter::SampleDestinations(const Candidate& candidate, const Flow& flow,
                                                   const PlanFit& fit) {
  const Topology& topology = *context_.topology;
  const PieceOccupancy occupancy = GetOtherPieces(topology, candidate, flow, fit);
  const auto offset = static_cast<uint32_t>(random_.DrawBits());
  std::vector<NodeId> sample;
  sample.reserve(kMaxRackSampleCount * kNodeSampleCount);
  for (size_t count = 0; count < std::min(open_racks_.size(), kMaxRackSampleCount); ++count) {
    const RackId rack = open_racks_[(offset + count) % open_racks_.size()];
    if (occupancy.HasParity(rack) ||
        occupancy.CountPieces(rack) >= context_.options->striping.max_pieces_per_rack) {
      continue;
    }
    const std::vector<NodeId>& nodes = topology.nodes_in_rack(rack);
    for (size_t step = 0; step < std::min(nodes.size(), kNodeSampleCount); ++step) {
      const NodeId node = nodes[(offset + step) % nodes.size()];
      if (topology.CanStore(node, flow.bytes) && !occupancy.HasPiece(node)) sample.push_back(node);
    }
  }
  return sample;
}

Plan ApplyReroutes(const Candidate& candidate, const PlanFit& fit) {
  Plan plan = candidate.plan;
  for (const Reroute& reroute : fit.reroutes) {
    const Flow& flow = candidate.flows[reroute.flow_index];
    if (flow.kind == FlowKind::kFeed) {
      auto& feeds = plan.chains[flow.chain].hops[flow.hop].feeds;
      std::ranges::find(feeds, flow.index, &Feed::input)->source = reroute.node;
    } else {
      plan.outputs[flow.index].node = reroute.node;
    }
  }
  return plan;
}

}  // namespace stripeline
