#include "repair/step_chooser.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"
#include "metadata/copy_messages.h"
#include "metadata/hot_replicas.h"
#include "packing/trailer.h"
#include "placement/random.h"
#include "planning/plan_flows.h"
#include "planning/slow_rack_fill.h"
#include "planning/stripe_layout.h"
#include "repair/compaction_policy.h"

namespace stripeline {
namespace {

// A piece whose holder is a suspect in any of this many latest failed transfers is decoded. If the
// decodes fail too, it is copied again.
constexpr size_t kRecentFailureCount = 6;
// A salvage may replace a transfer whose source is a suspect in all of this many latest failures.
constexpr size_t kRepeatedFailureCount = 3;

// Returns the lowest max_pieces_per_rack under which the racks have a node for every piece,
// whatever the nodes' states.
int ComputeMinRackLimit(const Topology& topology) {
  for (size_t limit = 1; limit < kParityPieceCount; ++limit) {
    size_t node_count = 0;
    for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
      node_count += std::min(limit, topology.nodes_in_rack(rack).size());
    }
    if (node_count >= kStripePieceCount) return static_cast<int>(limit);
  }
  return kParityPieceCount;
}

bool IsParity(const proto::BlockRecord& block) { return block.piece_index() >= kDataPieceCount; }

bool HasLiveCopyOn(const proto::BlockRecord& block, NodeId node) {
  return std::ranges::any_of(block.copies(), [&](const proto::BlockCopy& copy) {
    return copy.state() == proto::COPY_LIVE && copy.node_id() == node;
  });
}

InputBinding BindInput(const proto::BlockRecord& block, const ReplicaNodes& holders,
                       const Topology& topology) {
  InputBinding binding{.block_id = *BlockId::FromBytes(block.block_id()), .crc32c = block.crc32c()};
  for (size_t index = 0; index < holders.size(); ++index) {
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.node_id() != holders[index] || !IsReadable(copy, topology)) continue;
      binding.copy_ids[index] = *CopyId::FromBytes(copy.copy_id());
      binding.disk_indexes[index] = copy.disk_index();
    }
  }
  return binding;
}

// Returns price x bytes of the flows of `plan`, for each byte of its outputs.
double ComputeCostPerByte(const Plan& plan, const PlanningContext& context) {
  double cost = 0;
  for (const Flow& flow : ListFlows(plan)) {
    context.topology->VisitPath(flow.source, flow.destination, [&](LinkId link) {
      cost += context.prices[link] * static_cast<double>(flow.bytes);
    });
  }
  double bytes = 0;
  for (const PlanOutput& output : plan.outputs) bytes += static_cast<double>(output.length);
  return cost / bytes;
}

// Returns the trailer for a new copy of `piece`, which is empty unless it is a parity.
std::string MakeTrailer(const ProtectionGroup& group, const proto::BlockRecord& piece) {
  if (piece.piece_index() < kDataPieceCount) return "";
  return EncodeTrailer(TrailerKind::kParity, piece.block_id(), MakeParityManifest(group, piece));
}

}  // namespace

template <typename Function>
auto StepChooser::PlanWithinRackLimit(Function plan) const {
  for (PlanningContext planning = context_.planning;; ++planning.max_pieces_per_rack) {
    auto result = plan(planning);
    if (!absl::IsResourceExhausted(result.status()) ||
        planning.max_pieces_per_rack >= GetRackLimit()) {
      return result;
    }
  }
}

StepChooser::Choice StepChooser::Choose() const {
  Choice choice = ChoosePreferredStep();
  if ((choice.ok() && *choice) || !context_.allows_fallback_adoption) return choice;
  // No new copy can be made, as on a full cluster. An adoption needs no space.
  for (const proto::BlockRecord& block : group_.blocks) {
    if (std::cmp_greater_equal(ListRetainedNodes(block).size(), GetRequiredCopyCount(block)))
      continue;
    if (auto adoption = AdoptCopy(block, proto::COPY_DAMAGED)) return adoption;
  }
  return choice;
}

StepChooser::Choice StepChooser::ChoosePreferredStep() const {
  if (!group_.stripe) return RepairReplicas(group_.blocks.front());
  std::vector<uint8_t> missing_indexes;
  for (const proto::BlockRecord& piece : group_.blocks) {
    if (ListRetainedNodes(piece).empty()) missing_indexes.push_back(piece.piece_index());
  }
  if (!missing_indexes.empty()) {
    Choice choice = RepairStripe(missing_indexes);
    if (const auto step = choice.value_or(std::nullopt);
        step && step->kind == RepairStep::Kind::kDecode) {
      if (auto alternative = AvoidFailingSource(*step)) return alternative;
    }
    return choice;
  }
  if (group_.stripe->compacting()) return Compact();
  return DropObsoleteCopies();
}

StepChooser::Choice StepChooser::RepairReplicas(const proto::BlockRecord& block) const {
  const std::vector<NodeId> holders = ListRetainedNodes(block);
  if (holders.size() >= kLiveReplicaCount) {
    if (auto step = DropObsoleteCopies()) return step;
    return SpreadReplicas(block, holders);
  }
  if (!HasReadableCopy(block)) {
    return UseDamagedCopies(std::array<uint8_t, 1>{0},
                            absl::UnavailableError("no replica is readable"));
  }
  ASSIGN_OR_RETURN(RepairStep step, AddReplicas(block, holders));
  if (auto alternative = AvoidFailingSource(step)) return alternative;
  return step;
}

// Drops a surplus replica, or else moves one out of a rack that holds too many.
StepChooser::Choice StepChooser::SpreadReplicas(const proto::BlockRecord& block,
                                                std::vector<NodeId> holders) const {
  const auto is_alive = [&](NodeId node) {
    return std::ranges::any_of(block.copies(), [&](const proto::BlockCopy& copy) {
      return copy.node_id() == node && IsRetained(copy) && IsCopyAvailable(copy);
    });
  };
  const auto count_in_rack = [&](NodeId node) {
    return CountNodesInRack(topology_, holders, topology_.rack_of(node));
  };
  const size_t rack_limit = context_.placer->replicas_per_rack();
  const auto surplus = std::ranges::max_element(
      holders, {}, [&](NodeId node) { return std::pair(count_in_rack(node), !is_alive(node)); });
  if (holders.size() == kLiveReplicaCount && count_in_rack(*surplus) <= rack_limit) {
    return std::nullopt;
  }
  const auto dropped = std::ranges::find_if(block.copies(), [&](const proto::BlockCopy& copy) {
    return copy.node_id() == *surplus && IsRetained(copy);
  });
  const size_t old_rack_count = count_in_rack(*surplus);
  holders.erase(surplus);
  RepairStep step = MakeStep(RepairStep::Kind::kDrop);
  if (holders.size() >= kLiveReplicaCount) {
    if (context_.are_deletes_frozen ||
        std::ranges::count_if(holders, is_alive) < kLiveReplicaCount) {
      return std::nullopt;
    }
    AddRepair(block, 0, step);
  } else {
    const absl::StatusOr<NodeId> node = context_.placer->ChooseReplacement(
        DrawSeed(), block.length(), holders, ListExcludedNodes(block));
    if (!node.ok() || count_in_rack(*node) + 1 >= old_rack_count) return std::nullopt;
    ASSIGN_OR_RETURN(step, CopyBlock(block, {&*node, 1}));
    step.commit.mutable_repairs(0)->clear_replaced();
  }
  *step.commit.mutable_repairs(0)->add_replaced() =
      MakeCopyLocation(dropped->node_id(), dropped->copy_id());
  return step;
}

std::optional<RepairStep> StepChooser::MoveCopy(NodeId source, NodeId destination) const {
  const proto::BlockRecord* moved_block = nullptr;
  const proto::BlockCopy* moved_copy = nullptr;
  for (const proto::BlockRecord& block : group_.blocks) {
    if (block.copies_size() != GetRequiredCopyCount(block)) return std::nullopt;
    for (const proto::BlockCopy& copy : block.copies()) {
      if (!IsReadable(copy, topology_) || !IsRetained(copy) || copy.node_id() == destination) {
        return std::nullopt;
      }
      if (copy.node_id() == source) std::tie(moved_block, moved_copy) = std::pair(&block, &copy);
    }
  }
  if (moved_block == nullptr || !topology_.CanStore(destination, moved_block->length()) ||
      !KeepsSpread(*moved_block, source, destination)) {
    return std::nullopt;
  }
  absl::StatusOr<RepairStep> step = CopyBlock(*moved_block, {&destination, 1});
  if (!step.ok()) return std::nullopt;
  *step->commit.mutable_repairs(0)->add_replaced() =
      MakeCopyLocation(source, moved_copy->copy_id());
  // The destination depends on the racks of the other parities. The commit checks and raises their
  // versions, so that of two concurrent steps on a stripe's parities only one commits.
  for (const proto::BlockRecord& block : group_.blocks) {
    if (!IsParity(*moved_block) || !IsParity(block) || &block == moved_block) continue;
    proto::BlockRepair& unchanged = *step->commit.add_repairs();
    unchanged.set_block_id(block.block_id());
    unchanged.set_block_version(block.version());
  }
  return *std::move(step);
}

std::optional<RepairStep> StepChooser::AddHotReplicas(uint8_t piece_index) const {
  if (!group_.stripe || group_.stripe->compacting() ||
      GetLossMargin(group_, topology_) < kParityPieceCount) {
    return std::nullopt;
  }
  const proto::BlockRecord& piece = group_.blocks[piece_index];
  // Reclaim is about to remove any other spare.
  if (!LacksHotReplicas(piece) || piece.copies_size() != 1 + CountHotReplicas(piece)) {
    return std::nullopt;
  }
  std::vector<NodeId> holders;
  for (const proto::BlockCopy& copy : piece.copies()) holders.push_back(copy.node_id());
  absl::StatusOr<RepairStep> step = AddReplicas(piece, std::move(holders));
  if (!step.ok()) return std::nullopt;
  proto::BlockRepair& repair = *step->commit.mutable_repairs(0);
  repair.set_add_as_spares(true);
  repair.set_are_spares_hot(true);
  repair.clear_replaced();
  return *std::move(step);
}

bool StepChooser::KeepsSpread(const proto::BlockRecord& block, NodeId source,
                              NodeId destination) const {
  std::vector<NodeId> peers;
  for (const proto::BlockRecord& other : group_.blocks) {
    if (IsParity(other) != IsParity(block)) continue;
    for (const NodeId node : ListRetainedNodes(other)) {
      if (node != source) peers.push_back(node);
    }
  }
  const RackId source_rack = topology_.rack_of(source);
  const RackId rack = topology_.rack_of(destination);
  if ((!group_.stripe || IsParity(block)) &&
      CountNodesInRack(topology_, peers, rack) > CountNodesInRack(topology_, peers, source_rack)) {
    return false;
  }
  if (group_.stripe) {
    const auto index = static_cast<uint8_t>(block.piece_index());
    StripeLayout layout(topology_);
    for (const StripePiece& piece : GetStripePieces({&index, 1})) {
      if (piece.node != kNoNode) layout.AddPiece(topology_.rack_of(piece.node));
    }
    if (IsSlowRack(topology_, rack) && !IsSlowRack(topology_, source_rack)) {
      // Customers do not read a parity, and the slow uplink could take no more pieces of both
      // kinds.
      const int max_slow_count =
          RoundPieceCount(ComputeSlowPieceLimit(topology_), RawId::FromBytes(group_.id())->low);
      if (!IsParity(block) || layout.CountSlowPieces() >= max_slow_count) return false;
      if (layout.CountSlowPieces() > 0) {
        return layout.CountPieces(rack) < kPreferredPiecesPerRack &&
               FitsInStripe(index, destination, context_.planning.max_pieces_per_rack);
      }
    }
    return layout.IsAsGoodAs(rack, source_rack) &&
           FitsInStripe(index, destination, context_.planning.max_pieces_per_rack);
  }
  // A replica behind a slower link would slow down reads and archival.
  return topology_.GetReadRate(destination) >= topology_.GetReadRate(source);
}

// Tries the cheapest means first. A piece that cannot be placed does not hold up the others.
StepChooser::Choice StepChooser::RepairStripe(const std::vector<uint8_t>& missing_indexes) const {
  for (const uint8_t index : missing_indexes) {
    if (auto step = AdoptCopy(group_.blocks[index], proto::COPY_SPARE)) return step;
  }
  absl::StatusOr<RepairStep> step = absl::UnavailableError("no piece can be repaired");
  std::vector<uint8_t> unreadable_indexes;
  std::vector<uint8_t> suspect_indexes;
  for (const uint8_t index : missing_indexes) {
    if (!HasReadableCopy(group_.blocks[index])) {
      unreadable_indexes.push_back(index);
    } else if (AreSourcesSuspect(group_.blocks[index])) {
      suspect_indexes.push_back(index);
    } else if (step = MovePiece(index); step.ok()) {
      if (auto decode = FindCheaperDecode(*step, missing_indexes)) return decode;
      return step;
    }
  }
  if (unreadable_indexes.size() > 1 && unreadable_indexes.size() <= kParityPieceCount) {
    if (step = DecodePieces(unreadable_indexes); step.ok()) return step;
  }
  for (const uint8_t& index : unreadable_indexes) {
    if (step = DecodePieces({&index, 1}); step.ok()) return step;
  }
  // A node cannot copy to itself, but it can receive its piece on another disk from a decode.
  // A suspect holder may be unable to send.
  for (const uint8_t& index : missing_indexes) {
    if (absl::c_linear_search(unreadable_indexes, index)) continue;
    if (auto decode = DecodePieces({&index, 1}); decode.ok()) return decode;
  }
  for (const uint8_t index : suspect_indexes) {
    absl::StatusOr<RepairStep> copy = MovePiece(index);
    if (copy.ok() || unreadable_indexes.empty()) step = std::move(copy);
    if (step.ok()) return step;
  }
  if (CanCompactInsteadOfRepair()) return Compact();
  if (!absl::IsUnavailable(step.status())) return step.status();
  if (IsUndecodable()) {
    if (Choice replication = ReplicateBlocks(); replication.ok() && *replication)
      return replication;
    if (auto drop = DropLeavingSpares()) return drop;
  }
  return UseDamagedCopies(unreadable_indexes, step.status());
}

// A link's price grows with its queue, so a draining rack sends as much as its uplink can carry in
// the time that the other racks need to decode the rest. See journal/drain-by-decoding.md.
std::optional<RepairStep> StepChooser::FindCheaperDecode(
    const RepairStep& copy, std::vector<uint8_t> missing_indexes) const {
  if (!topology_.node_state(copy.plan.steps.front().node).draining) return std::nullopt;
  std::ranges::partition(missing_indexes,
                         [&](uint8_t index) { return !HasReadableCopy(group_.blocks[index]); });
  missing_indexes.resize(std::min<size_t>(missing_indexes.size(), kParityPieceCount));
  absl::StatusOr<RepairStep> decode = DecodePieces(missing_indexes);
  if (!decode.ok() || ComputeCostPerByte(decode->plan, context_.planning) >=
                          ComputeCostPerByte(copy.plan, context_.planning)) {
    return std::nullopt;
  }
  return *std::move(decode);
}

std::optional<RepairStep> StepChooser::AvoidFailingSource(const RepairStep& transfer) const {
  if (context_.suspect_sets.size() < kRepeatedFailureCount) return std::nullopt;
  const auto recent_sets = std::span(context_.suspect_sets).last(kRepeatedFailureCount);
  std::vector<NodeId> failing_nodes;
  for (const PlanInput& input : transfer.plan.inputs) {
    const NodeId node = input.holders.front();
    const auto has_node = [&](const SuspectSet& nodes) {
      return absl::c_linear_search(nodes, node);
    };
    if (std::ranges::all_of(recent_sets, has_node)) failing_nodes.push_back(node);
  }
  if (failing_nodes.empty()) return std::nullopt;
  std::vector<uint8_t> indexes;
  if (group_.stripe) {
    for (const PlanOutput& output : transfer.plan.outputs) {
      if (!HasReadableCopy(group_.blocks[output.piece_index]))
        indexes.push_back(output.piece_index);
    }
  } else {
    indexes.push_back(0);
  }
  std::optional<RepairStep> step =
      UseDamagedCopies(indexes, absl::UnavailableError("no damaged copy is usable"))
          .value_or(std::nullopt);
  if (!step) return std::nullopt;
  // A verification, which precedes the salvage, has no weighted copies.
  const auto is_source = [&](NodeId node) {
    return std::ranges::count(step->bindings.weighted_copies, node, &WeightedCopy::node) > 0;
  };
  if (std::ranges::all_of(failing_nodes, is_source)) return std::nullopt;
  return step;
}

StepChooser::Choice StepChooser::UseDamagedCopies(std::span<const uint8_t> indexes,
                                                  const absl::Status& cause) const {
  // A report may have been wrong, or a disk may be back.
  std::vector<uint8_t> shuffled_indexes(indexes.begin(), indexes.end());
  SeededRandom(DrawSeed()).Shuffle(shuffled_indexes);
  for (const uint8_t index : shuffled_indexes) {
    if (auto adoption = AdoptCopy(group_.blocks[index], proto::COPY_DAMAGED)) return adoption;
  }
  bool has_intact_ranges = false;
  for (const proto::BlockRecord& block : group_.blocks) {
    if (indexes.empty() || (group_.stripe && HasReadableCopy(block))) continue;
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.state() != proto::COPY_DAMAGED ||
          !topology_.CanRead(copy.node_id(), copy.disk_index())) {
        continue;
      }
      const auto ranges = context_.intact_ranges.find(copy.copy_id());
      if (ranges == context_.intact_ranges.end()) {
        return RepairStep{.kind = RepairStep::Kind::kScan,
                          .adopted_copy = MakeExpectedCopy(block, copy.copy_id()),
                          .adopted_node = copy.node_id()};
      }
      has_intact_ranges |= !ranges->second.empty();
    }
  }
  if (!has_intact_ranges) return cause;
  absl::StatusOr<RepairStep> step = cause;
  for (const uint8_t index : shuffled_indexes) {
    if (step = SalvageBlock(group_.blocks[index]); step.ok()) break;
  }
  return step;
}

absl::StatusOr<RepairStep> StepChooser::SalvageBlock(const proto::BlockRecord& block) const {
  RepairStep step = MakeStep(RepairStep::Kind::kSalvage);
  ASSIGN_OR_RETURN(step.bindings.weighted_copies,
                   ChooseSalvageSources(group_, block, topology_, context_.intact_ranges,
                                        context_.suspect_sets, DrawSeed(), context_.slow_nodes));
  ASSIGN_OR_RETURN(const NodeId destination,
                   group_.stripe ? ChooseNodeForPiece(block.piece_index())
                                 : context_.placer->ChooseReplacement(DrawSeed(), block.length(),
                                                                      ListRetainedNodes(block),
                                                                      ListExcludedNodes(block)));
  std::vector<NodeId> holders;
  holders.reserve(step.bindings.weighted_copies.size());
  for (const WeightedCopy& copy : step.bindings.weighted_copies) holders.push_back(copy.node);
  step.plan = PlanSalvage(block.length(), holders, destination, topology_);
  step.bindings.outputs.push_back(BindOutput(block));
  // As in AdoptCopy, unless the destination's copy is live, as on a disk that is lost.
  AddRepair(block, group_.stripe || HasLiveCopyOn(block, destination) ? 1 : 0, step);
  return step;
}

bool StepChooser::CanCompactInsteadOfRepair() const {
  const bool is_due =
      (group_.stripe && (group_.stripe->compacting() || IsMostlyDeleted(*group_.stripe))) ||
      GetLossMargin(group_, topology_) < 0;
  return is_due && std::ranges::all_of(std::span(group_.blocks).first(kDataPieceCount),
                                       [&](const proto::BlockRecord& piece) {
                                         return piece.deleted() || HasReadableCopy(piece);
                                       });
}

bool StepChooser::IsUndecodable() const {
  return std::ranges::count_if(group_.blocks, [&](const proto::BlockRecord& piece) {
           return ListRetainedNodes(piece).empty() && !HasReadableCopy(piece);
         }) > kParityPieceCount;
}

// Replicates the remaining blocks one by one, as spares, and then retires the stripe.
StepChooser::Choice StepChooser::Compact() const {
  if (context_.are_deletes_frozen) return IsUndecodable() ? ReplicateBlocks() : std::nullopt;
  if (group_.stripe && !group_.stripe->compacting()) {
    return MakeStep(RepairStep::Kind::kStartCompaction);
  }
  if (Choice step = ReplicateBlocks(); !step.ok() || *step) return step;
  return MakeStep(RepairStep::Kind::kRetireStripe);
}

// Reclaim leaves the spares of a stripe that lacks a piece or is being compacted.
StepChooser::Choice StepChooser::ReplicateBlocks() const {
  for (const proto::BlockRecord& piece : std::span(group_.blocks).first(kDataPieceCount)) {
    if (piece.deleted() || !HasReadableCopy(piece)) continue;
    const std::vector<NodeId> holders = ListReplicaHolders(piece);
    if (holders.size() >= kLiveReplicaCount) continue;
    absl::StatusOr<RepairStep> step = absl::UnavailableError("no decode is needed");
    // A suspect holder may be unable to send. One decoded spare is the source of the other.
    if (AreSourcesSuspect(piece) && CountBlockCopies(piece, proto::COPY_SPARE) == 0) {
      const auto index = static_cast<uint8_t>(piece.piece_index());
      step = DecodePieces({&index, 1});
    }
    if (!step.ok()) step = AddReplicas(piece, holders);
    RETURN_IF_ERROR(step.status());
    step->commit.mutable_repairs(0)->set_add_as_spares(true);
    step->commit.mutable_repairs(0)->clear_replaced();
    return *std::move(step);
  }
  return std::nullopt;
}

std::vector<NodeId> StepChooser::ListReplicaHolders(const proto::BlockRecord& piece) const {
  std::vector<NodeId> holders;
  for (const proto::BlockCopy& copy : piece.copies()) {
    if (IsCopyAvailable(copy) && !IsLeavingSpare(copy) &&
        !absl::c_linear_search(holders, copy.node_id()) &&
        CountNodesInRack(topology_, holders, topology_.rack_of(copy.node_id())) <
            context_.placer->max_replicas_per_rack()) {
      holders.push_back(copy.node_id());
    }
  }
  return holders;
}

std::optional<RepairStep> StepChooser::DropLeavingSpares() const {
  if (context_.are_deletes_frozen) return std::nullopt;
  for (const proto::BlockRecord& piece : group_.blocks) {
    for (const proto::BlockCopy& copy : piece.copies()) {
      if (!IsLeavingSpare(copy) || ListReplicaHolders(piece).size() < kLiveReplicaCount) continue;
      RepairStep step = MakeStep(RepairStep::Kind::kDrop);
      AddRepair(piece, 0, step);
      *step.commit.mutable_repairs(0)->add_replaced() =
          MakeCopyLocation(copy.node_id(), copy.copy_id());
      return step;
    }
  }
  return std::nullopt;
}

std::optional<RepairStep> StepChooser::AdoptCopy(const proto::BlockRecord& block,
                                                 proto::CopyState state) const {
  // A spare in a rack that is at the limit can be copied instead.
  int rack_limit = context_.planning.max_pieces_per_rack;
  if (state != proto::COPY_SPARE) {
    // A stripe that cannot be decoded takes its pieces back wherever they were placed.
    rack_limit =
        group_.stripe && GetLossMargin(group_, topology_) < 0 ? kParityPieceCount : GetRackLimit();
  }
  Copies candidates;
  for (const proto::BlockCopy& copy : block.copies()) {
    const NodeState& node = topology_.node_state(copy.node_id());
    if (copy.state() != state || !topology_.CanRead(copy.node_id(), copy.disk_index())) continue;
    if (state == proto::COPY_SPARE && node.draining) continue;
    if (state == proto::COPY_DAMAGED && context_.intact_ranges.contains(copy.copy_id())) continue;
    if (group_.stripe && !FitsInStripe(block.piece_index(), copy.node_id(), rack_limit)) continue;
    if (!group_.stripe && HasLiveCopyOn(block, copy.node_id())) continue;
    candidates.push_back(&copy);
  }
  if (candidates.empty()) return std::nullopt;
  const proto::BlockCopy& adopted = *candidates[DrawSeed() % candidates.size()];
  RepairStep step = MakeStep(RepairStep::Kind::kAdopt);
  step.commit.set_max_pieces_per_rack(std::max(rack_limit, GetRackLimit()));
  step.adopted_copy = MakeExpectedCopy(block, adopted.copy_id());
  step.adopted_node = adopted.node_id();
  // A replicated block keeps all its other copies until it has been replicated again.
  AddRepair(block, group_.stripe ? 1 : 0, step);
  auto& replaced = *step.commit.mutable_repairs(0)->mutable_replaced();
  if (!replaced.empty() && replaced[0].copy_id() == adopted.copy_id()) replaced.Clear();
  return step;
}

std::optional<RepairStep> StepChooser::DropObsoleteCopies() const {
  if (context_.are_deletes_frozen) return std::nullopt;
  RepairStep step = MakeStep(RepairStep::Kind::kDrop);
  for (const proto::BlockRecord& block : group_.blocks) {
    const auto alive_count = std::ranges::count_if(block.copies(), [&](const auto& copy) {
      return IsRetained(copy) && IsCopyAvailable(copy);
    });
    if (alive_count >= GetRequiredCopyCount(block) && !ListObsoleteCopies(block).empty()) {
      AddRepair(block, SIZE_MAX, step);
    }
  }
  if (step.commit.repairs().empty()) return std::nullopt;
  return step;
}

// Adds as many of the missing replicas as there are nodes for.
absl::StatusOr<RepairStep> StepChooser::AddReplicas(const proto::BlockRecord& block,
                                                    std::vector<NodeId> holders) const {
  const std::vector<NodeId> excluded = ListExcludedNodes(block);
  std::vector<NodeId> destinations;
  while (holders.size() < kLiveReplicaCount) {
    const absl::StatusOr<NodeId> node =
        context_.placer->ChooseReplacement(DrawSeed(), block.length(), holders, excluded);
    if (!node.ok() && destinations.empty()) return node.status();
    if (!node.ok()) break;
    holders.push_back(*node);
    destinations.push_back(*node);
  }
  return CopyBlock(block, destinations);
}

absl::StatusOr<NodeId> StepChooser::ChooseNodeForPiece(uint8_t piece_index) const {
  const proto::BlockRecord& piece = group_.blocks[piece_index];
  const auto choose_node = [&](const PlanningContext& planning) {
    return ChoosePieceNode(GetStripePieces({&piece_index, 1}), piece_index,
                           ListExcludedNodes(piece), planning, DrawSeed());
  };
  return PlanWithinRackLimit(choose_node);
}

absl::StatusOr<RepairStep> StepChooser::MovePiece(uint8_t piece_index) const {
  ASSIGN_OR_RETURN(const NodeId node, ChooseNodeForPiece(piece_index));
  return CopyBlock(group_.blocks[piece_index], {&node, 1});
}

absl::StatusOr<RepairStep> StepChooser::CopyBlock(const proto::BlockRecord& block,
                                                  std::span<const NodeId> destinations) const {
  Block source{.length = static_cast<uint32_t>(block.length())};
  std::vector<NodeId> holders;
  for (const proto::BlockCopy& copy : block.copies()) {
    if (IsReadable(copy, topology_) && !absl::c_linear_search(holders, copy.node_id()) &&
        !absl::c_linear_search(destinations, copy.node_id())) {
      holders.push_back(copy.node_id());
    }
  }
  holders =
      SelectSources(std::move(holders), 1, context_.suspect_sets, DrawSeed(), context_.slow_nodes);
  holders.resize(source.holders.size(), kNoNode);
  std::ranges::copy(holders, source.holders.begin());
  RepairStep step = MakeStep(RepairStep::Kind::kCopy);
  ASSIGN_OR_RETURN(step.plan, PlanCopy(source, destinations, context_.planning));
  step.bindings.inputs.push_back(BindInput(block, step.plan.inputs.front().holders, topology_));
  for (size_t index = 0; index < destinations.size(); ++index) {
    step.bindings.outputs.push_back(BindOutput(block));
  }
  AddRepair(block, destinations.size(), step);
  return step;
}

absl::StatusOr<RepairStep> StepChooser::DecodePieces(std::span<const uint8_t> piece_indexes) const {
  RepairStep step = MakeStep(RepairStep::Kind::kDecode);
  StripePieces pieces = GetStripePieces(piece_indexes);
  std::vector<NodeId> sources;
  for (const StripePiece& piece : pieces) {
    if (piece.node != kNoNode && piece.is_source) sources.push_back(piece.node);
  }
  sources = SelectSources(std::move(sources), kDataPieceCount, context_.suspect_sets, DrawSeed(),
                          context_.slow_nodes);
  // Any other piece that is not implicated may replace one of those, if that saves a crossing.
  for (StripePiece& piece : pieces) {
    piece.is_source &= absl::c_linear_search(sources, piece.node) ||
                       !IsImplicated(piece.node, context_.suspect_sets, context_.slow_nodes);
  }
  const auto plan_decode = [&](const PlanningContext& planning) {
    return PlanPieceRepair(pieces, piece_indexes, context_.excluded_nodes, planning, DrawSeed());
  };
  ASSIGN_OR_RETURN(step.plan, PlanWithinRackLimit(plan_decode));
  for (const PlanInput& input : step.plan.inputs) {
    step.bindings.inputs.push_back(
        BindInput(group_.blocks[input.piece_index], input.holders, topology_));
  }
  for (const PlanOutput& output : step.plan.outputs) {
    step.bindings.outputs.push_back(BindOutput(group_.blocks[output.piece_index]));
    AddRepair(group_.blocks[output.piece_index], 1, step);
  }
  return step;
}

bool StepChooser::IsLeaving(NodeId node) const {
  const NodeState& state = topology_.node_state(node);
  return context_.lost_nodes.contains(node) || (state.draining && !state.in_maintenance);
}

bool StepChooser::IsRetained(const proto::BlockCopy& copy) const {
  return copy.state() == proto::COPY_LIVE && !IsLeaving(copy.node_id());
}

bool StepChooser::IsLeavingSpare(const proto::BlockCopy& copy) const {
  return copy.state() == proto::COPY_SPARE && IsLeaving(copy.node_id());
}

bool StepChooser::IsCopyAvailable(const proto::BlockCopy& copy) const {
  return IsReadable(copy, topology_) && !topology_.node_state(copy.node_id()).in_maintenance &&
         context_.is_disk_serving(copy.node_id(), copy.disk_index());
}

StepChooser::Copies StepChooser::ListObsoleteCopies(const proto::BlockRecord& block,
                                                    std::span<const NodeId> new_nodes) const {
  std::vector<NodeId> holders = ListRetainedNodes(block);
  holders.insert(holders.end(), new_nodes.begin(), new_nodes.end());
  const bool is_misplaced =
      CountMaxNodesInRack(topology_, holders) > context_.placer->replicas_per_rack();
  Copies copies;
  for (const proto::BlockCopy& copy : block.copies()) {
    const bool is_leaving_hot = copy.is_hot() && IsLeavingSpare(copy);
    if ((copy.state() == proto::COPY_SPARE && !is_leaving_hot) || IsRetained(copy)) continue;
    const bool is_better_placed =
        is_misplaced && copy.state() == proto::COPY_LIVE &&
        !topology_.node_state(copy.node_id()).draining && !IsReadable(copy, topology_) &&
        CountNodesInRack(topology_, holders, topology_.rack_of(copy.node_id())) == 0;
    if (!is_better_placed) copies.push_back(&copy);
  }
  // A piece has one live copy, so that is the one that its new copy must replace.
  const proto::CopyState first_state = IsStriped(block) ? proto::COPY_LIVE : proto::COPY_DAMAGED;
  std::ranges::sort(copies, {}, [&](const proto::BlockCopy* copy) {
    const bool is_displaced =
        copy->state() == proto::COPY_LIVE && absl::c_linear_search(new_nodes, copy->node_id());
    return std::tuple(!is_displaced, copy->state() != first_state, IsReadable(*copy, topology_),
                      copy->node_id());
  });
  return copies;
}

std::vector<NodeId> StepChooser::ListRetainedNodes(const proto::BlockRecord& block) const {
  std::vector<NodeId> nodes;
  for (const proto::BlockCopy& copy : block.copies()) {
    if (IsRetained(copy)) nodes.push_back(copy.node_id());
  }
  return nodes;
}

std::vector<NodeId> StepChooser::ListExcludedNodes(const proto::BlockRecord& block) const {
  std::vector<NodeId> nodes = context_.excluded_nodes;
  std::vector<NodeId> sources;
  for (const proto::BlockCopy& copy : block.copies()) {
    if (copy.state() == proto::COPY_SPARE || IsRetained(copy)) nodes.push_back(copy.node_id());
    if (IsReadable(copy, topology_)) sources.push_back(copy.node_id());
  }
  // A node that loses a copy with one disk may take its replacement on another, provided that some
  // other node remains as the source.
  sources =
      SelectSources(std::move(sources), 1, context_.suspect_sets, DrawSeed(), context_.slow_nodes);
  const auto can_receive = [&](NodeId node) {
    return topology_.CanStore(node, block.length()) && !absl::c_linear_search(nodes, node);
  };
  if (!sources.empty() && std::ranges::all_of(sources, can_receive))
    nodes.push_back(sources.front());
  return nodes;
}

bool StepChooser::HasReadableCopy(const proto::BlockRecord& block) const {
  return std::ranges::any_of(block.copies(),
                             [&](const auto& copy) { return IsReadable(copy, topology_); });
}

StripePieces StepChooser::GetStripePieces(std::span<const uint8_t> replaced_indexes) const {
  StripePieces pieces;
  for (const proto::BlockRecord& block : group_.blocks) {
    StripePiece& piece = pieces[block.piece_index()];
    piece.length = block.length();
    if (absl::c_linear_search(replaced_indexes, block.piece_index())) continue;
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.state() != proto::COPY_LIVE) continue;
      piece.node = copy.node_id();
      piece.is_source = IsReadable(copy, topology_);
    }
  }
  return pieces;
}

bool StepChooser::AreSourcesSuspect(const proto::BlockRecord& block) const {
  const auto recent_sets = std::span(context_.suspect_sets)
                               .last(std::min(context_.suspect_sets.size(), kRecentFailureCount));
  return std::ranges::all_of(block.copies(), [&](const proto::BlockCopy& copy) {
    const bool is_slow = recent_sets.empty() && context_.slow_nodes != nullptr &&
                         context_.slow_nodes->IsSlowSender(copy.node_id());
    return !IsReadable(copy, topology_) || is_slow ||
           std::ranges::any_of(recent_sets, [&](const SuspectSet& suspects) {
             return absl::c_linear_search(suspects, copy.node_id());
           });
  });
}

// A damaged copy is no evidence of a higher limit: another piece may have taken its rack's slot.
int StepChooser::GetRackLimit() const {
  if (!group_.stripe) return context_.planning.max_pieces_per_rack;
  std::vector<NodeId> nodes;
  for (const StripePiece& piece : GetStripePieces({})) {
    if (piece.node != kNoNode) nodes.push_back(piece.node);
  }
  const int placed_limit = std::max(static_cast<int>(CountMaxNodesInRack(topology_, nodes)),
                                    ComputeMinRackLimit(topology_));
  return std::clamp<int>(placed_limit, context_.planning.max_pieces_per_rack, kParityPieceCount);
}

bool StepChooser::FitsInStripe(uint8_t piece_index, NodeId node, int rack_limit) const {
  int rack_piece_count = 1;
  for (const StripePiece& piece : GetStripePieces({&piece_index, 1})) {
    if (piece.node == kNoNode) continue;
    if (piece.node == node) return false;
    if (topology_.rack_of(piece.node) == topology_.rack_of(node)) ++rack_piece_count;
  }
  return rack_piece_count <= rack_limit;
}

RepairStep StepChooser::MakeStep(RepairStep::Kind kind) const {
  RepairStep step{.kind = kind};
  step.commit.set_attempt_id(GenerateId().ToBytes());
  step.commit.set_max_pieces_per_rack(GetRackLimit());
  return step;
}

void StepChooser::AddRepair(const proto::BlockRecord& block, size_t max_replaced_count,
                            RepairStep& step) const {
  proto::BlockRepair& repair = *step.commit.add_repairs();
  repair.set_block_id(block.block_id());
  repair.set_block_version(block.version());
  std::vector<NodeId> new_nodes;
  if (!IsStriped(block)) {
    for (const PlanOutput& output : step.plan.outputs) new_nodes.push_back(output.node);
  }
  Copies obsolete = ListObsoleteCopies(block, new_nodes);
  obsolete.resize(std::min(obsolete.size(), max_replaced_count));
  for (const proto::BlockCopy* copy : obsolete) {
    *repair.add_replaced() = MakeCopyLocation(copy->node_id(), copy->copy_id());
  }
}

OutputBinding StepChooser::BindOutput(const proto::BlockRecord& block) const {
  const RawId copy_id = GenerateId();
  return {.block_id = *BlockId::FromBytes(block.block_id()),
          .copy_id = CopyId(copy_id.high, copy_id.low),
          .trailer = MakeTrailer(group_, block)};
}

}  // namespace stripeline
