#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "placement/random.h"
#include "planning/cost_model.h"
#include "planning/plan.h"

namespace stripeline {

// The nodes that hold a stripe's pieces so far.
class PieceOccupancy {
 public:
  explicit PieceOccupancy(const Topology& topology) : topology_(&topology) {}

  void AddPiece(NodeId node, bool is_parity);
  bool HasPiece(NodeId node) const;
  bool HasParity(RackId rack) const;
  int CountPieces(RackId rack) const;

  const Topology& topology() const { return *topology_; }
  std::span<const NodeId> nodes() const { return nodes_; }

 private:
  const Topology* topology_;
  absl::InlinedVector<NodeId, kStripePieceCount> nodes_;
  absl::InlinedVector<RackId, kStripeParityCount> parity_racks_;
};

// A new copy is written, and read back to be verified.
inline constexpr double kDiskPassesPerNewCopy = 2;

struct PricedNode {
  NodeId node = kNoNode;
  double price = 0;  // Per byte.
};

struct PricedRack {
  double price = 0;  // Per byte, on its incoming uplink and a typical node.
  RackId rack = kNoRack;
};

// Chooses nodes for new pieces by the price of their incoming links and by free space. Looks at
// bounded samples of the racks and of a rack's nodes, and at more only if those are full. Borrows
// `costs`.
class DestinationChooser {
 public:
  static constexpr size_t kSampleNodeCount = 8;
  using PricedNodes = absl::InlinedVector<PricedNode, kSampleNodeCount>;
  using PricedRacks = absl::InlinedVector<PricedRack, kStripePieceCount>;

  DestinationChooser(const CostModel& costs, uint64_t seed);

  double reference_price() const { return reference_price_; }

  // Returns what a byte is likely to cost on the incoming links of a destination in another rack.
  double GetTypicalPrice() const;

  // Returns the cheapest racks that can store `length` bytes, in order: enough for four parities,
  // wherever the kept replicas are, if the cluster has that many.
  PricedRacks ListRacks(uint64_t length);

  // `rack` must have a node.
  PricedRack PriceRack(RackId rack) const;

  // Sets the bytes that nodes receive as hops, which count in the peak term.
  void SetSteps(const Plan& plan);
  // `excluded` must outlive the chooser.
  void SetExcluded(std::span<const NodeId> excluded) { excluded_ = excluded; }

  // Returns nodes of `rack` that can store `length` bytes and hold no piece, cheapest first.
  PricedNodes ListNodes(RackId rack, uint64_t length, const PieceOccupancy& occupancy) const;

  // Returns the cheapest node of `rack` on which the piece keeps the placement valid, or kNoNode.
  NodeId ChooseInRack(RackId rack, uint64_t length, bool is_parity,
                      const PieceOccupancy& occupancy) const;

  // As ChooseInRack(), in the cheapest rack that has a node for which `is_accepted` holds.
  NodeId Choose(uint64_t length, bool is_parity, const PieceOccupancy& occupancy,
                absl::FunctionRef<bool(NodeId)> is_accepted);
  NodeId Choose(uint64_t length, bool is_parity, const PieceOccupancy& occupancy);

  // Returns the error for a piece of `length` bytes for which Choose() found no node.
  absl::Status MakeNoDestinationError(uint64_t length) const;

 private:
  double GetNodePrice(NodeId node, uint64_t length) const;
  void AddRackSample();
  // Returns kNoRack after the last rack.
  RackId GetRankedRack(size_t rank);

  const CostModel* costs_;
  uint64_t seed_;
  double reference_price_;
  size_t sample_count_;
  size_t added_sample_count_ = 0;
  // The first `sorted_count_` are the cheapest, in order.
  std::vector<PricedRack> rack_prices_;
  size_t sorted_count_ = 0;
  std::vector<std::pair<NodeId, uint64_t>> hop_bytes_;
  std::span<const NodeId> excluded_;
};

}  // namespace stripeline
