#include "planning/destination_chooser.h"

#include <algorithm>
#include <bit>

namespace stripeline {
namespace {

// The cost of a full disk over an empty one, in reference prices.
constexpr double kDiskUsageWeight = 0.05;
// Racks whose prices differ by less than this fraction are ranked at random.
constexpr double kTieFraction = 1e-3;
// A plan sends two to four parities away, so the third cheapest rack is typical.
constexpr size_t kTypicalRank = 2;
constexpr size_t kFirstSortCount = 6;
// A larger cluster's racks are ranked in samples of at most this size, one after another.
constexpr size_t kSampleRackCount = 32;

}  // namespace

void PieceOccupancy::AddPiece(NodeId node, bool is_parity) {
  nodes_.push_back(node);
  if (is_parity) parity_racks_.push_back(topology_->rack_of(node));
}

bool PieceOccupancy::HasPiece(NodeId node) const { return std::ranges::count(nodes_, node) > 0; }

bool PieceOccupancy::HasParity(RackId rack) const {
  return std::ranges::count(parity_racks_, rack) > 0;
}

int PieceOccupancy::CountPieces(RackId rack) const {
  return static_cast<int>(
      std::ranges::count(nodes_, rack, [&](NodeId node) { return topology_->rack_of(node); }));
}

DestinationChooser::DestinationChooser(const CostModel& costs, uint64_t seed)
    : costs_(&costs),
      seed_(MixBits(seed)),
      reference_price_(costs.ComputeReferencePrice()),
      sample_count_((costs.topology().rack_count() + kSampleRackCount - 1) / kSampleRackCount) {
  rack_prices_.reserve(kSampleRackCount);
  GetRankedRack(0);
}

double DestinationChooser::GetTypicalPrice() const {
  return rack_prices_[std::min(kTypicalRank, rack_prices_.size() - 1)].price;
}

void DestinationChooser::SetSteps(const Plan& plan) {
  hop_bytes_.clear();
  hop_bytes_.reserve(plan.steps.size());
  for (const PlanStep& step : plan.steps) {
    const size_t row_count = (step.partials.size() * std::popcount(step.rows)) + step.feeds.size();
    hop_bytes_.emplace_back(step.node, row_count * (step.end - step.begin));
  }
}

// With a `length` of zero, leaves out what the node receives as a hop.
double DestinationChooser::GetNodePrice(NodeId node, uint64_t length) const {
  const LinkId link = GetNodeInLink(node);
  double price = costs_->GetPriceWithPeak(link) +
                 (kDiskPassesPerNewCopy * costs_->GetDiskPrice(node)) +
                 (kDiskUsageWeight * reference_price_ * costs_->GetDiskUsage(node));
  if (length == 0) return price;
  for (const auto& [hop_node, bytes] : hop_bytes_) {
    if (hop_node != node) continue;
    price += costs_->peak_weight() * costs_->GetSecondsPerByte(link) * static_cast<double>(bytes) /
             static_cast<double>(length);
  }
  return price;
}

// Sample i is every `sample_count_`-th rack from an offset that depends on i and the seed.
void DestinationChooser::AddRackSample() {
  const Topology& topology = costs_->topology();
  const size_t offset = ((seed_ % sample_count_) + added_sample_count_++) % sample_count_;
  for (auto rack = static_cast<RackId>(offset); rack < topology.rack_count();
       rack += sample_count_) {
    if (!topology.nodes_in_rack(rack).empty()) rack_prices_.push_back(PriceRack(rack));
  }
}

// One random node stands for the rack.
PricedRack DestinationChooser::PriceRack(RackId rack) const {
  const std::vector<NodeId>& nodes = costs_->topology().nodes_in_rack(rack);
  const double fraction = SeededRandom(MixBits(~seed_ + rack)).DrawFraction();
  const NodeId node = nodes[static_cast<size_t>(fraction * static_cast<double>(nodes.size()))];
  const double price = costs_->GetPriceWithPeak(GetUplinkIn(rack)) + GetNodePrice(node, 0);
  return {.price = price * (1 + (kTieFraction * fraction)), .rack = rack};
}

RackId DestinationChooser::GetRankedRack(size_t rank) {
  while (rank >= rack_prices_.size() && added_sample_count_ < sample_count_) AddRackSample();
  if (rank >= rack_prices_.size()) return kNoRack;
  if (rank >= sorted_count_) {
    const size_t count = std::min(std::max(kFirstSortCount, 4 * rank), rack_prices_.size());
    const std::span unsorted = std::span(rack_prices_).subspan(sorted_count_);
    std::ranges::partial_sort(unsorted,
                              unsorted.begin() + static_cast<ptrdiff_t>(count - sorted_count_), {},
                              &PricedRack::price);
    sorted_count_ = count;
  }
  return rack_prices_[rank].rack;
}

DestinationChooser::PricedRacks DestinationChooser::ListRacks(uint64_t length) {
  const Topology& topology = costs_->topology();
  const auto can_store = [&](NodeId node) { return topology.CanStore(node, length); };
  PricedRacks racks;
  size_t slot_count = 0;  // Of the racks after those of three parities.
  for (size_t rank = 0; slot_count <= kStripeBlockCount; ++rank) {
    const RackId rack = GetRankedRack(rank);
    if (rack == kNoRack) break;
    if (std::ranges::none_of(topology.nodes_in_rack(rack), can_store)) continue;
    racks.push_back(rack_prices_[rank]);
    if (racks.size() < kStripeParityCount) continue;
    slot_count += CountRackSlots(topology, rack, costs_->max_pieces_per_rack());
  }
  return racks;
}

DestinationChooser::PricedNodes DestinationChooser::ListNodes(
    RackId rack, uint64_t length, const PieceOccupancy& occupancy) const {
  const std::vector<NodeId>& nodes = costs_->topology().nodes_in_rack(rack);
  PricedNodes sample;
  size_t position = MixBits(seed_ + rack) % std::max<size_t>(nodes.size(), 1);
  for (size_t count = 0; count < nodes.size() && sample.size() < kSampleNodeCount; ++count) {
    const NodeId node = nodes[position];
    if (++position == nodes.size()) position = 0;
    if (!costs_->topology().CanStore(node, length) || occupancy.HasPiece(node) ||
        std::ranges::count(excluded_, node) > 0) {
      continue;
    }
    const double price = GetNodePrice(node, length);
    sample.insert(std::ranges::upper_bound(sample, price, {}, &PricedNode::price),
                  {.node = node, .price = price});
  }
  return sample;
}

NodeId DestinationChooser::ChooseInRack(RackId rack, uint64_t length, bool is_parity,
                                        const PieceOccupancy& occupancy) const {
  if ((is_parity && occupancy.HasParity(rack)) ||
      occupancy.CountPieces(rack) >= costs_->max_pieces_per_rack()) {
    return kNoNode;
  }
  const PricedNodes nodes = ListNodes(rack, length, occupancy);
  return nodes.empty() ? kNoNode : nodes.front().node;
}

NodeId DestinationChooser::Choose(uint64_t length, bool is_parity, const PieceOccupancy& occupancy,
                                  absl::FunctionRef<bool(NodeId)> is_accepted) {
  for (size_t rank = 0; GetRankedRack(rank) != kNoRack; ++rank) {
    const NodeId node = ChooseInRack(GetRankedRack(rank), length, is_parity, occupancy);
    if (node != kNoNode && is_accepted(node)) return node;
  }
  return kNoNode;
}

NodeId DestinationChooser::Choose(uint64_t length, bool is_parity,
                                  const PieceOccupancy& occupancy) {
  return Choose(length, is_parity, occupancy, [](NodeId) { return true; });
}

absl::Status DestinationChooser::MakeNoDestinationError(uint64_t length) const {
  const Topology& topology = costs_->topology();
  size_t live_count = 0;
  size_t node_count = 0;
  size_t rack_count = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    const size_t earlier_count = node_count;
    for (const NodeId node : topology.nodes_in_rack(rack)) {
      if (topology.node_state(node).alive) ++live_count;
      if (topology.CanStore(node, length)) ++node_count;
    }
    if (node_count > earlier_count) ++rack_count;
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "no node can store a piece with 14 distinct nodes, 4 parity racks and at most %d pieces per "
      "rack: length=%d live_nodes=%d nodes_with_free_space=%d racks_with_free_space=%d",
      costs_->max_pieces_per_rack(), length, live_count, node_count, rack_count));
}

}  // namespace stripeline
