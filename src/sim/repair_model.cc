#include "sim/repair_model.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "maintenance/options.h"
#include "planning/repair_planner.h"
#include "repair/fill_balance.h"
#include "repair/step_chooser.h"

namespace stripeline {
namespace {

// A rack waits for the next day after this many pieces in a row that cannot move to it.
constexpr int kMaxRejectedMoveCount = 200;

std::vector<SampledStripeId> ListStripeIds(const SampledCluster& cluster) {
  const auto ids = std::views::keys(cluster.stripes());
  return {ids.begin(), ids.end()};
}

FillBalance MeasureFill(const SampledCluster& cluster) {
  const Topology& topology = cluster.topology();
  const RackSpace sum = cluster.SumSpace();
  const double copies_per_byte = cluster.scale() * kStripePieceCount *
                                 static_cast<double>(cluster.stripes().size()) / sum.archived_bytes;
  proto::ClusterView view;
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    const NodeState& state = topology.node_state(node);
    proto::NodeStatus& status = *view.add_statuses();
    status.set_reported(true);
    const uint64_t used_bytes = state.capacity_bytes - state.free_bytes;
    status.mutable_load()->set_used_bytes(used_bytes);
    status.mutable_load()->set_copy_count(
        static_cast<uint64_t>(copies_per_byte * static_cast<double>(used_bytes)));
  }
  return {view, topology};
}

}  // namespace

void RepairModel::LosePiece(SampledStripeId id, size_t piece_index) {
  cluster_.MovePiece(id, piece_index, kNoNode);
  degraded_ids_.insert(id);
}

void RepairModel::LoseRandomPieces(double probability) {
  due_loss_count_ +=
      probability * kStripePieceCount * static_cast<double>(cluster_.stripes().size());
  if (due_loss_count_ < 1) return;
  const std::vector<SampledStripeId> ids = ListStripeIds(cluster_);
  for (; due_loss_count_ >= 1; --due_loss_count_) {
    const SampledStripeId id = ids[random_.DrawIndex(ids.size())];
    LosePiece(id, random_.DrawIndex(kStripePieceCount));
  }
}

void RepairModel::LoseRandomRack() {
  const Topology& topology = cluster_.topology();
  const size_t rack = random_.DrawIndex(topology.rack_count());
  for (const auto& [id, stripe] : cluster_.stripes()) {
    for (size_t index = 0; index < kStripePieceCount; ++index) {
      const NodeId node = stripe.pieces[index].node;
      if (node != kNoNode && topology.rack_of(node) == rack) LosePiece(id, index);
    }
  }
  cluster_.UpdateNodeStates();
}

bool RepairModel::RepairStripe(SampledStripeId id, const PlanningContext& context) {
  const auto entry = cluster_.stripes().find(id);
  if (entry == cluster_.stripes().end()) return true;
  StripePieces pieces;
  std::vector<uint8_t> targets;
  for (size_t index = 0; index < pieces.size(); ++index) {
    const SampledPiece& piece = entry->second.pieces[index];
    pieces[index] = {.length = piece.length, .node = piece.node};
    if (piece.node == kNoNode) targets.push_back(static_cast<uint8_t>(index));
  }
  const absl::StatusOr<Plan> plan =
      PlanPieceRepair(pieces, targets, {}, context, random_.DrawBits());
  if (!plan.ok() || !budget_.Admits(cluster_.topology(), *plan, TrafficClass::kRepair))
    return false;
  budget_.Charge(cluster_.topology(), *plan, TrafficClass::kRepair);
  for (const PlanOutput& output : plan->outputs)
    cluster_.MovePiece(id, output.piece_index, output.node);
  return true;
}

void RepairModel::Repair(const PlanningContext& context) {
  std::erase_if(degraded_ids_, [&](SampledStripeId id) { return RepairStripe(id, context); });
  cluster_.UpdateNodeStates();
}

void RepairModel::Rebalance(const PlanningContext& context) {
  if (cluster_.stripes().empty()) return;
  const Topology& topology = cluster_.topology();
  const FillBalance balance = MeasureFill(cluster_);
  std::vector<SampledStripeId> ids;
  const ReplicaPlacer placer(topology, {});
  const RepairContext repair_context{.planning = context, .placer = &placer, .generate_id = [this] {
                                       return RawId{.high = random_.DrawBits(),
                                                    .low = random_.DrawBits()};
                                     }};
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    const std::vector<NodeId>& nodes = topology.nodes_in_rack(rack);
    double missing_bytes = static_cast<double>(nodes.size()) *
                           balance.GetMissingBytes(nodes.front(), kMaxRebalanceThreshold);
    if (balance.IsUnderfull(nodes.front(), MaintenanceOptions().rebalance_threshold)) {
      filling_racks_.insert(rack);
    }
    if (missing_bytes <= 0) filling_racks_.erase(rack);
    if (!filling_racks_.contains(rack)) continue;
    if (ids.empty()) ids = ListStripeIds(cluster_);
    for (int rejected_count = 0; missing_bytes > 0 && rejected_count < kMaxRejectedMoveCount;
         ++rejected_count) {
      const SampledStripeId id = ids[random_.DrawIndex(ids.size())];
      const size_t index = random_.DrawIndex(kStripePieceCount);
      const SampledPiece& piece = cluster_.stripes().at(id).pieces[index];
      if (piece.node == kNoNode || !balance.HasSurplus(piece.node)) continue;
      const NodeId destination = nodes[random_.DrawIndex(nodes.size())];
      const ProtectionGroup group = cluster_.MakeGroup(id);
      const auto step = StepChooser(group, repair_context).MoveCopy(piece.node, destination);
      if (!step) continue;
      if (!budget_.Admits(topology, step->plan, TrafficClass::kRebalancing)) break;
      budget_.Charge(topology, step->plan, TrafficClass::kRebalancing);
      cluster_.MovePiece(id, index, destination);
      missing_bytes -= cluster_.scale() * piece.length;
      rejected_count = 0;
    }
  }
  cluster_.UpdateNodeStates();
}

}  // namespace stripeline
