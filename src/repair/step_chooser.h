#pragma once

#include <optional>
#include <vector>

#include "planning/repair_planner.h"
#include "repair/repair_step.h"

namespace stripeline {

// The implementation of ChooseRepairStep, for one call.
class StepChooser {
 public:
  using Choice = absl::StatusOr<std::optional<RepairStep>>;

  StepChooser(const ProtectionGroup& group, const RepairContext& context)
      : group_(group), context_(context), topology_(*context.planning.topology) {}

  Choice Choose() const;

  // Returns the step that moves the group's copy on `source` to `destination`, unless the group is
  // not intact or would then be placed worse.
  std::optional<RepairStep> MoveCopy(NodeId source, NodeId destination) const;

  // Returns the step that adds the hot replicas that a piece lacks, unless the stripe needs repair.
  std::optional<RepairStep> AddHotReplicas(uint8_t piece_index) const;

 private:
  using Copies = std::vector<const proto::BlockCopy*>;

  // True for a node that is lost or draining.
  bool IsLeaving(NodeId node) const;
  bool IsLeavingSpare(const proto::BlockCopy& copy) const;
  // True for a live copy on a node that is not leaving. The node may be down.
  bool IsRetained(const proto::BlockCopy& copy) const;
  // True if `meta` counts the copy toward those that allow a deletion.
  bool IsCopyAvailable(const proto::BlockCopy& copy) const;
  // The damaged copies, and the live or hot ones that leave, in the order of replacement. While
  // the retained copies and those on `new_nodes` are misplaced, a lost node's copy in another rack
  // is not obsolete: if the node returns, it is the one to keep.
  Copies ListObsoleteCopies(const proto::BlockRecord& block,
                            std::span<const NodeId> new_nodes = {}) const;
  std::vector<NodeId> ListRetainedNodes(const proto::BlockRecord& block) const;
  // The context's excluded nodes and those with a retained or spare copy of `block`.
  std::vector<NodeId> ListExcludedNodes(const proto::BlockRecord& block) const;
  bool HasReadableCopy(const proto::BlockRecord& block) const;
  // The nodes of the live copies, without those of the pieces `replaced_indexes`.
  StripePieces GetStripePieces(std::span<const uint8_t> replaced_indexes) const;
  // True if the latest failed transfers implicate every node with a readable copy of `block`.
  // Before the group's first failure, those of other groups count.
  bool AreSourcesSuspect(const proto::BlockRecord& block) const;
  // Returns max_pieces_per_rack, or a higher limit that the stripe must have been placed under.
  int GetRackLimit() const;
  // Calls `plan` with a PlanningContext, under the lowest rack limit that leaves a destination.
  template <typename Function>
  auto PlanWithinRackLimit(Function plan) const;
  bool FitsInStripe(uint8_t piece_index, NodeId node, int rack_limit) const;
  bool KeepsSpread(const proto::BlockRecord& block, NodeId source, NodeId destination) const;

  Choice ChoosePreferredStep() const;
  Choice RepairReplicas(const proto::BlockRecord& block) const;
  Choice SpreadReplicas(const proto::BlockRecord& block, std::vector<NodeId> holders) const;
  Choice RepairStripe(const std::vector<uint8_t>& missing_indexes) const;
  // Returns a step toward a salvage that omits a source of `transfer` that is a suspect in each of
  // the latest failed transfers, if there is such a source and such a step.
  std::optional<RepairStep> AvoidFailingSource(const RepairStep& transfer) const;
  // True if the stripe is sparse or undecodable, and every block that is not deleted is readable.
  bool CanCompactInsteadOfRepair() const;
  // True if more than four pieces have no copy that is readable or waited for.
  bool IsUndecodable() const;
  Choice Compact() const;
  // Adds spares to one readable data block that is on fewer than three nodes, if there is one.
  Choice ReplicateBlocks() const;
  // Returns the nodes whose copies count toward those three.
  std::vector<NodeId> ListReplicaHolders(const proto::BlockRecord& piece) const;
  // Drops one spare on a leaving node, of a block that is on three other nodes.
  std::optional<RepairStep> DropLeavingSpares() const;

  // The last resort for the blocks `indexes` of the group, which have no copy that can be sent.
  // Returns `cause` if the group has no damaged copy that can be read.
  Choice UseDamagedCopies(std::span<const uint8_t> indexes, const absl::Status& cause) const;
  absl::StatusOr<RepairStep> SalvageBlock(const proto::BlockRecord& block) const;
  absl::StatusOr<NodeId> ChooseNodeForPiece(uint8_t piece_index) const;

  std::optional<RepairStep> AdoptCopy(const proto::BlockRecord& block,
                                      proto::CopyState state) const;
  std::optional<RepairStep> DropObsoleteCopies() const;
  absl::StatusOr<RepairStep> AddReplicas(const proto::BlockRecord& block,
                                         std::vector<NodeId> holders) const;
  // Returns a decode of up to four of `missing_indexes`, if the piece of `copy` is on a draining
  // node and the decode costs less for each byte at the links' current prices.
  std::optional<RepairStep> FindCheaperDecode(const RepairStep& copy,
                                              std::vector<uint8_t> missing_indexes) const;
  absl::StatusOr<RepairStep> MovePiece(uint8_t piece_index) const;
  absl::StatusOr<RepairStep> CopyBlock(const proto::BlockRecord& block,
                                       std::span<const NodeId> destinations) const;
  absl::StatusOr<RepairStep> DecodePieces(std::span<const uint8_t> piece_indexes) const;

  RepairStep MakeStep(RepairStep::Kind kind) const;
  // Adds `block` to the step's commit, replacing up to `max_replaced_count` obsolete copies.
  void AddRepair(const proto::BlockRecord& block, size_t max_replaced_count,
                 RepairStep& step) const;
  OutputBinding BindOutput(const proto::BlockRecord& block) const;
  RawId GenerateId() const {
    return context_.generate_id().WithOwnerGroup(GetOwnerGroup(group_.id()));
  }
  uint64_t DrawSeed() const { return context_.generate_id().low; }

  const ProtectionGroup& group_;
  const RepairContext& context_;
  const Topology& topology_;
};

}  // namespace stripeline
