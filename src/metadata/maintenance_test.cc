#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

using testing::HasSubstr;

class MaintenanceTest : public MetadataTest {
 protected:
  void StartMaintenance(const std::vector<NodeId>& nodes) {
    proto::SetMaintenanceRequest request;
    request.mutable_node_ids()->Assign(nodes.begin(), nodes.end());
    request.set_duration_ms(ToMilliseconds(1min));
    Call(request);
  }

  // Returns the commit that makes `copy` a live copy of `block`.
  proto::CommitRepairRequest OpenRepair(const proto::BlockRecord& block,
                                        const proto::VerifiedCopy& copy) {
    proto::CommitRepairRequest request;
    request.set_epoch(kEpoch);
    request.set_attempt_id(MakeId());
    request.set_max_pieces_per_rack(4);
    proto::BlockRepair& repair = *request.add_repairs();
    repair.set_block_id(block.block_id());
    repair.set_block_version(state().GetBlock(block.block_id()).version());
    *repair.add_added() = copy;
    if (!state().FindCopy(copy.node_id(), copy.copy_id())) {
      OpenAttempt(request.attempt_id(), {&copy, 1});
    }
    return request;
  }

  // Imitates a writer that has just taken over.
  void ClearHeartbeats() {
    environment_.is_node_alive = [](NodeId) { return false; };
    environment_.is_disk_serving = [](NodeId, DiskIndex) { return false; };
    environment_.get_node_status = [this](NodeId node) {
      proto::NodeStatus status;
      status.set_alive(!dead_nodes_.contains(node));
      return status;
    };
  }
};

TEST_F(MaintenanceTest, AStripeDoesNotCommitWithAParityInMaintenance) {
  const proto::CommitStripesRequest request = PrepareStripe();
  StartMaintenance({20});
  EXPECT_THAT(Call(request).results(0).cause(), HasSubstr("r5n0 is in maintenance"));
  EXPECT_EQ(GetSpace().stripe_count(), 0);
}

TEST_F(MaintenanceTest, AStripeDoesNotKeepAReplicaInMaintenance) {
  const proto::CommitStripesRequest request = PrepareStripe();
  StartMaintenance({0});
  EXPECT_THAT(Call(request).results(0).cause(), HasSubstr("r0n0 is in maintenance"));
}

TEST_F(MaintenanceTest, AStripeCommitsIfOnlyASpareIsInMaintenance) {
  const proto::CommitStripesRequest request = PrepareStripe();
  StartMaintenance({13});
  EXPECT_EQ(Call(request).results(0).state(), proto::OPERATION_COMMITTED);
}

TEST_F(MaintenanceTest, SparesStayWhileAPieceIsInMaintenance) {
  proto::ReclaimSparesRequest request;
  request.set_epoch(kEpoch);
  request.add_stripe_ids(CommitStripe(/*reclaim_spares=*/false));
  StartMaintenance({0});
  EXPECT_EQ(Call(request).tombstones_size(), 0);
  AdvanceTime(1min);
  EXPECT_EQ(Call(request).tombstones_size(), 20);
}

TEST_F(MaintenanceTest, ARepairAddsNoCopyInMaintenance) {
  const proto::BlockRecord block = PutObject("key");
  const proto::CommitRepairRequest request = OpenRepair(block, MakeReport(block, 20, MakeId()));
  StartMaintenance({20});
  EXPECT_THAT(Call(request).cause(), HasSubstr("is in maintenance"));
}

TEST_F(MaintenanceTest, AnIntactCopyInMaintenanceIsTakenBack) {
  const proto::BlockRecord block = PutObject("key");
  const proto::BlockCopy& copy = block.copies(0);
  ReportBadCopy(copy.node_id(), copy.copy_id());
  StartMaintenance({copy.node_id()});
  EXPECT_EQ(Call(OpenRepair(block, MakeReport(block, copy.node_id(), copy.copy_id()))).state(),
            proto::OPERATION_COMMITTED);
}

TEST_F(MaintenanceTest, AWriteNeedsACopyOutsideMaintenance) {
  const proto::CommitWriteRequest first = OpenObject("first", {"payload"});
  const proto::CommitWriteRequest second = OpenObject("second", {"payload"});
  StartMaintenance({0, 4});
  EXPECT_TRUE(Try(first).ok());
  StartMaintenance({8});
  EXPECT_TRUE(absl::IsAborted(Try(second).status()));
}

TEST_F(MaintenanceTest, ADiskIsNotRetiredWhileItsNodeMayBeAlive) {
  PutObject("key");
  ClearHeartbeats();
  proto::ChangeDisksRequest request;
  request.add_disk_indexes(0);
  request.set_mode(proto::DISK_RETIRED);
  EXPECT_TRUE(absl::IsUnavailable(Try(request).status()));
  dead_nodes_.insert(0);
  EXPECT_TRUE(Try(request).ok());
}

}  // namespace
}  // namespace stripeline::metadata
