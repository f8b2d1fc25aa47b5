// The repair transactions, with hand-written commits and with those of the step chooser.

#include "repair/step_chooser.h"

#include "metadata/block_copies.h"
#include "metadata/hot_replicas.h"
#include "metadata/metadata_test_support.h"
#include "pricing/link_prices.h"
#include "repair/repair_step.h"

namespace stripeline::metadata {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Kind = RepairStep::Kind;

class RepairTest : public MetadataTest {
 protected:
  // Returns the commit of an open attempt that replaces the block's first copy by one on `node`.
  proto::CommitRepairRequest PrepareReplacement(const proto::BlockRecord& block, NodeId node) {
    proto::CommitRepairRequest request;
    request.set_epoch(kEpoch);
    request.set_attempt_id(MakeId());
    request.set_max_pieces_per_rack(4);
    proto::BlockRepair& repair = *request.add_repairs();
    repair.set_block_id(block.block_id());
    repair.set_block_version(block.version());
    *repair.add_added() = MakeReport(block, node, MakeId());
    repair.add_replaced()->set_node_id(block.copies(0).node_id());
    repair.mutable_replaced(0)->set_copy_id(block.copies(0).copy_id());
    OpenAttempt(request.attempt_id(), {&repair.added(0), 1});
    return request;
  }

  void LoseNodes(const std::set<NodeId>& nodes) {
    dead_nodes_ = lost_nodes_ = nodes;
    for (const NodeId node : nodes) topology_.SetNodeState(node, {.alive = false});
  }

  // Runs the chosen steps for a block or stripe, with honest nodes, and returns their kinds.
  absl::StatusOr<std::vector<Kind>> RunSteps(const std::string& id) {
    const ReplicaPlacer placer(topology_, {});
    const LinkPrices prices = ComputeIdlePrices(topology_, topology_.GetLinkCaps());
    RepairContext context{.planning = {.topology = &topology_,
                                       .prices = prices,
                                       .max_pieces_per_rack = max_pieces_per_rack_},
                          .placer = &placer,
                          .suspect_sets = suspect_sets_,
                          .is_disk_serving = environment_.is_disk_serving,
                          .are_deletes_frozen = are_deletes_frozen_,
                          .generate_id = [this] { return *RawId::FromBytes(MakeId()); }};
    std::vector<Kind> kinds;
    while (const std::optional<ProtectionGroup> group = FindGroup(id)) {
      context.lost_nodes = ListLostNodes(*group);
      ASSIGN_OR_RETURN(const auto step, ChooseRepairStep(*group, context));
      if (!step || HasFailure()) break;
      kinds.push_back(step->kind);
      last_plan_ = step->plan;
      RunStep(id, *step);
    }
    return kinds;
  }

  // Returns whether there was a step.
  bool AddHotReplicas(const std::string& stripe_id, uint8_t piece_index) {
    const ReplicaPlacer placer(topology_, {});
    const LinkPrices prices = ComputeIdlePrices(topology_, topology_.GetLinkCaps());
    const RepairContext context{.planning = {.topology = &topology_, .prices = prices},
                                .placer = &placer,
                                .generate_id = [this] { return *RawId::FromBytes(MakeId()); }};
    const ProtectionGroup group = *FindGroup(stripe_id);
    const auto step = StepChooser(group, context).AddHotReplicas(piece_index);
    if (step) RunStep(stripe_id, *step);
    return step.has_value();
  }

  proto::ReclaimSparesResponse DropHotReplicas(const proto::BlockRecord& block,
                                               int64_t last_read_before_unix_ms = 0) {
    proto::DropHotReplicasRequest request;
    request.set_epoch(kEpoch);
    request.add_block_ids(block.block_id());
    request.set_last_read_before_unix_ms(last_read_before_unix_ms);
    return Call(request);
  }

  bool IsReadByLastPlan(NodeId node) const {
    return std::ranges::any_of(last_plan_.inputs, [&](const PlanInput& input) {
      return std::ranges::count(input.holders, node) > 0;
    });
  }

  Topology topology_ =
      *BuildTopology({{.count = 6, .nodes_per_rack = 4, .node_rate = 1e8, .uplink_rate = 1e8}});
  std::set<NodeId> lost_nodes_;
  std::set<std::string> leaving_copy_ids_;  // The copies on draining disks.
  bool are_deletes_frozen_ = false;
  std::vector<SuspectSet> suspect_sets_;
  int max_pieces_per_rack_ = 4;
  Plan last_plan_;

 private:
  // As in OutageTable, a draining disk makes its node lost only while it holds a live copy.
  std::set<NodeId> ListLostNodes(const ProtectionGroup& group) const {
    std::set<NodeId> nodes = lost_nodes_;
    for (const proto::BlockRecord& block : group.blocks) {
      for (const proto::BlockCopy& copy : block.copies()) {
        if (copy.state() == proto::COPY_LIVE && leaving_copy_ids_.contains(copy.copy_id())) {
          nodes.insert(copy.node_id());
        }
      }
    }
    return nodes;
  }

  std::optional<ProtectionGroup> FindGroup(const std::string& id) const {
    if (auto block = state().FindBlock(id)) return ProtectionGroup::FromBlock(*block);
    const auto stripe = state().FindStripe(id);
    if (!stripe) return std::nullopt;
    return ProtectionGroup::FromStripe(state().GetStripeDetail(*stripe));
  }

  void RunStep(const std::string& id, const RepairStep& step) {
    if (step.kind == Kind::kStartCompaction) {
      Call(MakeCompactingRequest(kEpoch, id, true));
    } else if (step.kind == Kind::kRetireStripe) {
      Call(MakeRetireRequest(kEpoch, id));
    } else {
      Call(step.MakeOpenRequest(kEpoch));
      EXPECT_EQ(Call(step.MakeCommit(kEpoch, MakeReports(step))).cause(), "");
    }
  }

  std::vector<proto::VerifiedCopy> MakeReports(const RepairStep& step) const {
    std::vector<proto::VerifiedCopy> reports;
    if (step.kind == Kind::kAdopt) {
      const proto::SourceCopy& source = step.adopted_copy.source;
      reports.push_back(
          MakeReport(state().GetBlock(source.block_id()), step.adopted_node, source.copy_id()));
    }
    for (size_t index = 0; index < step.plan.outputs.size(); ++index) {
      const OutputBinding& output = step.bindings.outputs[index];
      reports.push_back(MakeReport(state().GetBlock(output.block_id.ToBytes()),
                                   step.plan.outputs[index].node, output.copy_id.ToBytes()));
    }
    return reports;
  }
};

TEST_F(RepairTest, OutputMustMatchTheRecordedChecksums) {
  const proto::BlockRecord block = PutObject("key");
  proto::CommitRepairRequest request = PrepareReplacement(block, 20);
  request.mutable_repairs(0)->mutable_added(0)->set_crc32c(0);
  const proto::AttemptResult result = Call(request);
  EXPECT_THAT(result.cause(), HasSubstr("does not match"));
  ASSERT_EQ(result.tombstones_size(), 1);
  EXPECT_EQ(result.tombstones(0).node_id(), 20);
}

TEST_F(RepairTest, ACommitNeverLowersProtection) {
  const proto::BlockRecord block = PutObject("key");
  proto::CommitRepairRequest without_copy = PrepareReplacement(block, 20);
  without_copy.mutable_repairs(0)->clear_added();
  EXPECT_THAT(Call(without_copy).cause(), HasSubstr("would drop 1 copies"));
  EXPECT_THAT(Call(PrepareReplacement(block, 4)).cause(), HasSubstr("two live copies"));

  const proto::BlockRecord parity = GetPiece(CommitStripe(), 13);
  EXPECT_THAT(Call(PrepareReplacement(parity, 16)).cause(), HasSubstr("two pieces"));
  proto::CommitRepairRequest crowded = PrepareReplacement(parity, 11);
  crowded.set_max_pieces_per_rack(3);
  EXPECT_THAT(Call(crowded).cause(), HasSubstr("max_pieces_per_rack"));
}

TEST_F(RepairTest, OfTwoRepairsOfOneVersionOnlyOneCommits) {
  const proto::BlockRecord block = PutObject("key");
  const proto::CommitRepairRequest second = PrepareReplacement(block, 21);
  EXPECT_EQ(Call(PrepareReplacement(block, 20)).state(), proto::OPERATION_COMMITTED);
  EXPECT_THAT(Call(second).stale_block_ids(), ElementsAre(block.block_id()));
}

TEST_F(RepairTest, ANodeThatIsDownButNotLostIsWaitedFor) {
  const std::string block_id = PutObject("key").block_id();
  LoseNodes({0, 4});
  lost_nodes_.clear();
  EXPECT_THAT(*RunSteps(block_id), ElementsAre());
  LoseNodes({0, 4});
  EXPECT_THAT(*RunSteps(block_id), ElementsAre(Kind::kCopy));
  EXPECT_EQ(GetLossMargin(ProtectionGroup::FromBlock(state().GetBlock(block_id)), topology_), 2);
}

TEST_F(RepairTest, ASpareIsAdoptedBeforeAnythingIsDecoded) {
  const std::string stripe_id = CommitStripe(/*reclaim_spares=*/false);
  LoseNodes({9, 20});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kAdopt, Kind::kDecode));
  EXPECT_EQ(GetSpace().spare_copy_count(), 19);
}

TEST_F(RepairTest, ASpareThatWouldBreakThePlacementIsCopiedInstead) {
  const std::string stripe_id = CommitStripe(/*reclaim_spares=*/false);
  LoseNodes({0});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kCopy));
}

TEST_F(RepairTest, FourLostPiecesAreDecodedTogetherAndFiveAreNot) {
  const std::string stripe_id = CommitStripe();
  LoseNodes({0, 1, 2, 3, 4});
  EXPECT_TRUE(absl::IsUnavailable(RunSteps(stripe_id).status()));
  topology_.SetNodeState(4, {});
  LoseNodes({0, 1, 2, 3});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kDecode));
}

TEST_F(RepairTest, AnUndecodableStripeIsRetiredOnceItsLostObjectIsDeleted) {
  const std::string stripe_id = CommitStripe();
  LoseNodes({0, 10, 12, 16, 20});
  EXPECT_TRUE(absl::IsUnavailable(RunSteps(stripe_id).status()));
  DeleteObject("0");
  EXPECT_EQ(RunSteps(stripe_id)->back(), Kind::kRetireStripe);
  EXPECT_EQ(GetSpace().replicated_block_count(), 9);
}

TEST_F(RepairTest, DecodeAvoidsUnavailableDisksAndSuspectNodes) {
  const std::string stripe_id = CommitStripe();
  LoseNodes({20});
  topology_.SetNodeState(0, {.unavailable_disks = ~DiskMask()});
  suspect_sets_ = {{1}, {2}};
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kDecode));
  for (const NodeId node : {0, 1, 2}) EXPECT_FALSE(IsReadByLastPlan(node)) << node;
}

TEST_F(RepairTest, CopyReadsTheLeastSuspectHolder) {
  const std::string block_id = PutObject("key").block_id();
  LoseNodes({8});
  suspect_sets_ = {{0}, {0}, {4}};
  EXPECT_THAT(*RunSteps(block_id), ElementsAre(Kind::kCopy));
  EXPECT_FALSE(IsReadByLastPlan(0));
}

TEST_F(RepairTest, SurvivorsOfFiveLostNodesAreReplicated) {
  const std::string stripe_id = CommitStripe();
  LoseNodes({0, 10, 12, 16, 20});
  EXPECT_TRUE(absl::IsUnavailable(RunSteps(stripe_id).status()));
  EXPECT_EQ(GetSpace().spare_copy_count(), 18);
}

TEST_F(RepairTest, StripeIsRepairedAfterTheRackLimitIsLowered) {
  const std::string stripe_id = CommitStripe();
  max_pieces_per_rack_ = 2;
  LoseNodes({0});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kDecode));
  EXPECT_GE(topology_.rack_of(last_plan_.outputs.front().node), 3);
  max_pieces_per_rack_ = 1;  // Every rack is at or above it.
  LoseNodes({0, 4});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kDecode));
}

TEST_F(RepairTest, DamagedCopyDoesNotRaiseTheRackLimit) {
  const std::string stripe_id = CommitStripe();  // Racks 0 and 1 have four pieces each.
  max_pieces_per_rack_ = 3;
  for (const int index : {0, 4}) {
    ReportBadCopy(index, GetPiece(stripe_id, index).copies(0).copy_id());
  }
  for (NodeId node = 8; node < topology_.node_count(); ++node) {
    topology_.SetNodeState(node, {.free_bytes = 0});
  }
  EXPECT_TRUE(absl::IsResourceExhausted(RunSteps(stripe_id).status()));
}

TEST_F(RepairTest, DamagedPiecesAreRepairedUnderARackLimitThatNoStripeCanMeet) {
  const std::string stripe_id = CommitStripe();
  max_pieces_per_rack_ = 1;
  for (const int index : {0, 1, 4, 5}) {
    ReportBadCopy(index, GetPiece(stripe_id, index).copies(0).copy_id());
  }
  EXPECT_TRUE(RunSteps(stripe_id).ok());
  EXPECT_EQ(GetSpace().damaged_copy_count(), 0);
}

TEST_F(RepairTest, PieceOfASuspectHolderIsDecoded) {
  const std::string stripe_id = CommitStripe();
  topology_.SetNodeState(0, {.draining = true});
  suspect_sets_ = {{0, 23}};
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kDecode));
  EXPECT_FALSE(IsReadByLastPlan(0));
}

TEST_F(RepairTest, PieceOfASuspectHolderIsCopiedIfDecodesFail) {
  const std::string stripe_id = CommitStripe();
  topology_.SetNodeState(0, {.draining = true});
  suspect_sets_.assign(7, {1, 2});
  suspect_sets_.front() = {0, 23};
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kCopy));
}

TEST_F(RepairTest, PieceOfASuspectHolderIsCopiedWithoutTenOtherSources) {
  const std::string stripe_id = CommitStripe();
  for (const NodeId node : {1, 2, 3, 4}) topology_.SetNodeState(node, {.alive = false});
  topology_.SetNodeState(0, {.draining = true});
  suspect_sets_ = {{0, 23}};
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kCopy));
}

TEST_F(RepairTest, CompactionCountsNoCopyOnAReadOnlyDisk) {
  const std::string stripe_id = CommitStripe();
  for (int index = 0; index < 9; ++index) DeleteObject(std::to_string(index));
  environment_.is_disk_serving = [](NodeId node, DiskIndex) { return node != 9; };
  Call(MakeCompactingRequest(kEpoch, stripe_id, true));
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kCopy, Kind::kRetireStripe));
  EXPECT_EQ(LookUp("9").blocks(0).copies_size(), 3);
}

TEST_F(RepairTest, PieceLeavesItsDiskWithoutAnotherNode) {
  const std::string stripe_id = CommitStripe();
  for (NodeId node = 1; node < topology_.node_count(); ++node) {
    topology_.SetNodeState(node, {.free_bytes = 0});
  }
  leaving_copy_ids_ = {GetPiece(stripe_id, 0).copies(0).copy_id()};
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kDecode));
  EXPECT_EQ(last_plan_.outputs.front().node, 0);
}

TEST_F(RepairTest, AllReplicasLeaveTheirDisksWithoutAnotherNode) {
  const proto::BlockRecord block = PutObject("key");
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    topology_.SetNodeState(node, {.free_bytes = 0});
  }
  for (const proto::BlockCopy& copy : block.copies()) {
    leaving_copy_ids_.insert(copy.copy_id());
    topology_.SetNodeState(copy.node_id(), {});
  }
  EXPECT_THAT(*RunSteps(block.block_id()), ElementsAre(Kind::kCopy, Kind::kCopy));
  const proto::BlockRecord repaired = state().GetBlock(block.block_id());
  EXPECT_EQ(repaired.copies_size(), 3);
  for (const proto::BlockCopy& copy : repaired.copies()) {
    EXPECT_FALSE(leaving_copy_ids_.contains(copy.copy_id())) << copy.node_id();
  }
}

TEST_F(RepairTest, DamagedReplicaIsVerifiedOnceTheOnlySourceKeepsFailing) {
  const proto::BlockRecord block = PutObject("key");
  for (const int index : {1, 2}) {
    ReportBadCopy(block.copies(index).node_id(), block.copies(index).copy_id());
  }
  suspect_sets_ = {{0, 12}, {0, 16}, {0, 20}};
  EXPECT_THAT(*RunSteps(block.block_id()), ElementsAre(Kind::kAdopt, Kind::kCopy));
  EXPECT_FALSE(IsReadByLastPlan(0));
}

TEST_F(RepairTest, FailingSourceIsCopiedAgainAfterAFailureWithoutSuspects) {
  const proto::BlockRecord block = PutObject("key");
  for (const int index : {1, 2}) {
    ReportBadCopy(block.copies(index).node_id(), block.copies(index).copy_id());
  }
  suspect_sets_ = {{0, 12}, {0, 16}, {0, 20}, {}};
  EXPECT_THAT(*RunSteps(block.block_id()), ElementsAre(Kind::kCopy));
}

TEST_F(RepairTest, FailingSourceIsCopiedWithoutADamagedReplica) {
  const std::string block_id = PutObject("key").block_id();
  LoseNodes({4, 8});
  suspect_sets_ = {{0, 12}, {0, 16}, {0, 20}};
  EXPECT_THAT(*RunSteps(block_id), ElementsAre(Kind::kCopy));
}

TEST_F(RepairTest, SurplusReplicaIsListedUntilItCanBeDropped) {
  const proto::BlockRecord block = PutObject("key");
  proto::ListColocatedBlocksRequest surplus;
  surplus.set_replicas_in_rack(kSurplusReplicaCount);
  EXPECT_EQ(Call(surplus).blocks_size(), 0);
  proto::CommitRepairRequest addition = PrepareReplacement(block, 20);
  addition.mutable_repairs(0)->clear_replaced();
  ASSERT_EQ(Call(addition).cause(), "");
  EXPECT_EQ(Call(surplus).blocks_size(), 1);
  EXPECT_EQ(GetSpace().three_in_rack_block_count(), 0);

  are_deletes_frozen_ = true;
  EXPECT_THAT(*RunSteps(block.block_id()), ElementsAre());
  are_deletes_frozen_ = false;
  for (const NodeId node : {4, 8}) topology_.SetNodeState(node, {.alive = false});
  EXPECT_THAT(*RunSteps(block.block_id()), ElementsAre());
  topology_.SetNodeState(4, {});
  EXPECT_THAT(*RunSteps(block.block_id()), ElementsAre(Kind::kDrop));
  const proto::BlockRecord repaired = state().GetBlock(block.block_id());
  for (const proto::BlockCopy& copy : repaired.copies()) EXPECT_NE(copy.node_id(), 8);
  EXPECT_EQ(Call(surplus).blocks_size(), 0);
}

TEST_F(RepairTest, AParitySharesARackWithAnotherIfOnlyThatHasRoom) {
  const std::string stripe_id = CommitStripe();
  LoseNodes({20, 21, 22, 23});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kDecode));
}

TEST_F(RepairTest, WronglyReportedCopiesAreTakenBackAsALastResort) {
  const proto::BlockRecord block = PutObject("key");
  for (const auto& copy : block.copies()) ReportBadCopy(copy.node_id(), copy.copy_id());
  EXPECT_THAT(*RunSteps(block.block_id()), ElementsAre(Kind::kAdopt, Kind::kCopy));
  EXPECT_EQ(GetSpace().damaged_copy_count(), 0);
}

TEST_F(RepairTest, WronglyReportedReplicasAreAdoptedOnAFullCluster) {
  const proto::BlockRecord block = PutObject("key");
  for (const int index : {0, 1}) {
    ReportBadCopy(block.copies(index).node_id(), block.copies(index).copy_id());
  }
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    topology_.SetNodeState(node, {.free_bytes = 0});
  }
  EXPECT_THAT(RunSteps(block.block_id()).value_or(std::vector<Kind>()),
              ElementsAre(Kind::kAdopt, Kind::kAdopt));
  EXPECT_EQ(GetSpace().damaged_copy_count(), 0);
}

TEST_F(RepairTest, WronglyReportedPiecesAreAdoptedOnAFullCluster) {
  const std::string stripe_id = CommitStripe();
  for (int index = 0; index < 6; ++index) {
    ReportBadCopy(index, GetPiece(stripe_id, index).copies(0).copy_id());
  }
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    topology_.SetNodeState(node, {.free_bytes = 0});
  }
  EXPECT_TRUE(RunSteps(stripe_id).ok());
  EXPECT_EQ(GetSpace().damaged_copy_count(), 0);
}

TEST_F(RepairTest, WronglyReportedPieceOfASparseStripeIsAdoptedOnAFullCluster) {
  const std::string stripe_id = CommitStripe();
  for (int index = 0; index < 9; ++index) DeleteObject(std::to_string(index));
  const proto::BlockCopy copy = GetPiece(stripe_id, 13).copies(0);
  ReportBadCopy(copy.node_id(), copy.copy_id());
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    topology_.SetNodeState(node, {.free_bytes = 0});
  }
  // The compaction still has no room.
  EXPECT_TRUE(absl::IsResourceExhausted(RunSteps(stripe_id).status()));
  EXPECT_EQ(GetSpace().damaged_copy_count(), 0);
}

TEST_F(RepairTest, ADrainingNodeIsCopiedFromAndADamagedSpareIsDropped) {
  const std::string stripe_id = CommitStripe(/*reclaim_spares=*/false);
  ReportBadCopy(4, GetPiece(stripe_id, 0).copies(1).copy_id());
  topology_.SetNodeState(20, {.draining = true});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kCopy, Kind::kDrop));
}

TEST_F(RepairTest, ASlowDrainingRackIsDecodedWithoutItsUplink) {
  const std::string stripe_id = CommitStripe();
  topology_.LimitUplinkRate(0, 1e6);
  for (const NodeId node : topology_.nodes_in_rack(0))
    topology_.SetNodeState(node, {.draining = true});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kDecode));
  EXPECT_EQ(last_plan_.outputs.size(), 4);
  for (const NodeId node : topology_.nodes_in_rack(0)) EXPECT_FALSE(IsReadByLastPlan(node));
}

TEST_F(RepairTest, ASlowDrainingRackIsCopiedIfADecodeLacksSources) {
  const std::string stripe_id = CommitStripe();
  topology_.LimitUplinkRate(5, 1e6);
  topology_.SetNodeState(20, {.draining = true});
  for (NodeId node = 0; node < 4; ++node) topology_.SetNodeState(node, {.alive = false});
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kCopy));
}

TEST_F(RepairTest, HotReplicasStayUntilTheirBlockIsCold) {
  const std::string stripe_id = CommitStripe();
  ASSERT_TRUE(AddHotReplicas(stripe_id, 3));
  EXPECT_FALSE(AddHotReplicas(stripe_id, 3));
  EXPECT_FALSE(LookUp("3").archived());
  EXPECT_EQ(GetSpace().hot_copy_bytes(), 2 * GetPiece(stripe_id, 3).length());
  EXPECT_EQ(GetSpace().spare_copy_count(), 0);
  EXPECT_EQ(Call(proto::ListSpareStripesRequest()).stripe_ids_size(), 0);
  const proto::BlockRecord block = Call(proto::ListHotBlocksRequest()).blocks(0);

  AdvanceTime(1h);
  proto::ReportReadsRequest report;
  report.add_reads()->set_block_id(block.block_id());
  Call(report);
  EXPECT_EQ(DropHotReplicas(block, environment_.now_unix_ms - 1).tombstones_size(), 0);
  AdvanceTime(1h);
  EXPECT_EQ(DropHotReplicas(block, environment_.now_unix_ms - 1).tombstones_size(), 2);
  EXPECT_TRUE(LookUp("3").archived());
  EXPECT_EQ(Call(proto::ListHotBlocksRequest()).blocks_size(), 0);
}

TEST_F(RepairTest, HotReplicasOfADegradedStripeStayAsSpares) {
  const std::string stripe_id = CommitStripe();
  ASSERT_TRUE(AddHotReplicas(stripe_id, 3));
  LoseNodes({GetPiece(stripe_id, 3).copies(0).node_id()});
  EXPECT_FALSE(AddHotReplicas(stripe_id, 4));
  EXPECT_EQ(DropHotReplicas(GetPiece(stripe_id, 3)).tombstones_size(), 0);
  EXPECT_EQ(GetSpace().spare_copy_count(), 2);
  ASSERT_TRUE(RunSteps(stripe_id).ok());
  EXPECT_THAT(last_plan_.kind, testing::Ne(PlanKind::kDecode));
}

TEST_F(RepairTest, HotReplicasEndWithTheirObjectOrTheirNode) {
  const std::string stripe_id = CommitStripe();
  ASSERT_TRUE(AddHotReplicas(stripe_id, 3));
  const NodeId node = GetPiece(stripe_id, 3).copies(1).node_id();
  topology_.SetNodeState(node, {.draining = true});
  EXPECT_THAT(*RunSteps(stripe_id), testing::Contains(Kind::kDrop));
  EXPECT_EQ(CountHotReplicas(GetPiece(stripe_id, 3)), 1);
  ASSERT_TRUE(AddHotReplicas(stripe_id, 3));
  EXPECT_EQ(GetSpace().hot_copy_count(), 2);
  DeleteObject("3");
  EXPECT_EQ(GetSpace().hot_copy_count(), 0);
  EXPECT_THAT(Call(proto::ListSpareStripesRequest()).stripe_ids(), ElementsAre(stripe_id));
}

TEST_F(RepairTest, CompactionCountsNoCopyInMaintenance) {
  const std::string stripe_id = CommitStripe();
  for (int index = 0; index < 9; ++index) DeleteObject(std::to_string(index));
  proto::SetMaintenanceRequest maintenance;
  maintenance.add_node_ids(9);
  maintenance.set_duration_ms(ToMilliseconds(1h));
  Call(maintenance);
  topology_.SetNodeState(9, {.draining = true, .in_maintenance = true});
  Call(MakeCompactingRequest(kEpoch, stripe_id, true));
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kCopy, Kind::kRetireStripe));
  const proto::BlockRecord block = LookUp("9").blocks(0);
  EXPECT_EQ(block.copies_size(), 3);
  for (const proto::BlockCopy& copy : block.copies()) EXPECT_NE(copy.node_id(), 9);
}

TEST_F(RepairTest, CompactionRetiresAStripeOnlyOnceItsBlocksAreReplicated) {
  const std::string stripe_id = CommitStripe();
  for (int index = 0; index < 4; ++index) DeleteObject(std::to_string(index));
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre());
  for (int index = 4; index < 8; ++index) DeleteObject(std::to_string(index));
  EXPECT_TRUE(absl::IsFailedPrecondition(Try(MakeRetireRequest(kEpoch, stripe_id)).status()));
  Call(MakeCompactingRequest(kEpoch, stripe_id, true));
  EXPECT_THAT(*RunSteps(stripe_id), ElementsAre(Kind::kCopy, Kind::kCopy, Kind::kRetireStripe));
  EXPECT_EQ(CountBlockCopies(LookUp("8").blocks(0), proto::COPY_LIVE), 3);
  EXPECT_EQ(Call(proto::SelectColdBlocksRequest()).blocks_size(), 2);
}

}  // namespace
}  // namespace stripeline::metadata
