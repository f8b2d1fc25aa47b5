#include "repair/outage_table.h"

#include <gmock/gmock.h>

namespace stripeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One block, with a replica on disk 1 of each of three nodes.
class OutageTableTest : public testing::Test {
 protected:
  OutageTableTest() {
    proto::BlockRecord block;
    for (NodeId node = 0; node < 3; ++node) {
      proto::BlockCopy& copy = *block.add_copies();
      copy.set_node_id(node);
      copy.set_disk_index(1);
      copy.set_state(proto::COPY_LIVE);
      proto::NodeRecord& record = *view_.add_nodes();
      proto::NodeStatus& status = *view_.add_statuses();
      status.set_alive(true);
      for (int disk = 0; disk < 2; ++disk) {
        record.add_disks();
        status.mutable_load()->add_disks();
      }
    }
    group_ = ProtectionGroup::FromBlock(block);
  }

  void StopNode(int node) {
    view_.mutable_statuses(node)->set_alive(false);
    topology_.SetNodeState(node, {.alive = false});
  }

  void SetDiskState(int node, int disk, proto::DiskState state) {
    view_.mutable_statuses(node)->mutable_load()->mutable_disks(disk)->set_state(state);
    topology_.SetNodeState(node, {.unavailable_disks = DiskMask().set(disk)});
  }

  std::set<NodeId> ListLeavingNodesAfter(Duration duration) {
    table_.Update(view_, topology_, now_);
    table_.Update(view_, topology_, now_ += duration);
    return table_.ListLeavingNodes(group_, topology_);
  }

  Topology topology_ =
      BuildTopology({{.count = 3, .nodes_per_rack = 1, .node_rate = 1, .uplink_rate = 1}}).value();
  proto::ClusterView view_;
  ProtectionGroup group_;
  OutageTable table_{{30s, 2min, 10min}};
  TimePoint now_;
};

TEST_F(OutageTableTest, ASecondOutageShortensTheDelay) {
  StopNode(0);
  EXPECT_THAT(ListLeavingNodesAfter(1min), IsEmpty());
  SetDiskState(1, 1, proto::DISK_STALLED);
  EXPECT_THAT(ListLeavingNodesAfter(1s), ElementsAre(0));
  EXPECT_THAT(ListLeavingNodesAfter(30s), ElementsAre(0, 1));
}

TEST_F(OutageTableTest, AStalledNodeIsDownOnceItsHeartbeatsEnd) {
  topology_.SetNodeState(0, {.is_stalled = true});
  EXPECT_THAT(ListLeavingNodesAfter(1h), IsEmpty());
  view_.mutable_statuses(0)->set_alive(false);
  EXPECT_THAT(ListLeavingNodesAfter(1h), ElementsAre(0));
}

TEST_F(OutageTableTest, OneDecodeReplacesAllPiecesThatAreDownInALostRack) {
  topology_ =
      BuildTopology({{.count = 7, .nodes_per_rack = 2, .node_rate = 1, .uplink_rate = 1}}).value();
  view_.Clear();
  group_ = {.stripe = proto::StripeRecord()};
  for (NodeId node = 0; node < 14; ++node) {
    proto::BlockCopy& copy = *group_.blocks.emplace_back().add_copies();
    copy.set_node_id(node);
    copy.set_state(proto::COPY_LIVE);
    view_.add_nodes();
    view_.add_statuses()->set_alive(true);
  }
  StopNode(0);
  EXPECT_THAT(ListLeavingNodesAfter(1h), ElementsAre(0));
  StopNode(1);
  StopNode(2);
  EXPECT_THAT(ListLeavingNodesAfter(1s), ElementsAre(0, 1));
}

TEST_F(OutageTableTest, OnlyTheCopiesOfAFailedDiskLeave) {
  SetDiskState(0, 0, proto::DISK_FAILED);
  SetDiskState(1, 1, proto::DISK_FAILED);
  EXPECT_THAT(ListLeavingNodesAfter(0s), ElementsAre(1));
  EXPECT_EQ(table_.GetLostDisks(0), DiskMask().set(0));
}

TEST_F(OutageTableTest, TheCopiesOfARetiredDiskLeaveBeforeItsNodeReportsThem) {
  proto::DiskRecord& disk = *view_.mutable_nodes(2)->mutable_disks(1);
  disk.set_mode(proto::DISK_RETIRED);
  disk.set_awaits_reconcile(true);
  EXPECT_THAT(ListLeavingNodesAfter(0s), ElementsAre(2));
  disk.set_awaits_reconcile(false);
  EXPECT_THAT(ListLeavingNodesAfter(0s), IsEmpty());
}

TEST_F(OutageTableTest, MaintenanceDefersRepairUnlessSparesWait) {
  StopNode(0);
  view_.mutable_statuses(0)->set_maintenance_remaining_ms(1);
  EXPECT_THAT(ListLeavingNodesAfter(1h), IsEmpty());
  group_.blocks[0].mutable_copies(2)->set_state(proto::COPY_SPARE);
  EXPECT_THAT(ListLeavingNodesAfter(0s), ElementsAre(0));
}

TEST_F(OutageTableTest, MaintenanceDoesNotDeferRepairOfALastReplica) {
  StopNode(0);
  StopNode(1);
  view_.mutable_statuses(0)->set_maintenance_remaining_ms(1);
  EXPECT_THAT(ListLeavingNodesAfter(1h), ElementsAre(1));
  view_.mutable_statuses(1)->set_maintenance_remaining_ms(1);
  EXPECT_THAT(ListLeavingNodesAfter(0s), testing::SizeIs(1));
}

TEST_F(OutageTableTest, MaintenanceDefersAtMostThreePiecesOfAStripe) {
  topology_ =
      BuildTopology({{.count = 14, .nodes_per_rack = 1, .node_rate = 1, .uplink_rate = 1}}).value();
  view_.Clear();
  group_ = {.stripe = proto::StripeRecord()};
  for (NodeId node = 0; node < 14; ++node) {
    proto::BlockCopy& copy = *group_.blocks.emplace_back().add_copies();
    copy.set_node_id(node);
    copy.set_state(proto::COPY_LIVE);
    view_.add_nodes();
    view_.add_statuses()->set_maintenance_remaining_ms(1);
  }
  for (int node = 0; node < 3; ++node) StopNode(node);
  EXPECT_THAT(ListLeavingNodesAfter(1h), IsEmpty());
  StopNode(3);
  EXPECT_THAT(ListLeavingNodesAfter(30s), ElementsAre(3));
}

}  // namespace
}  // namespace stripeline
