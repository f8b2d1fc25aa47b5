#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "metadata/metadata_test_support.h"
#include "metadata/recovery.h"

namespace stripeline::metadata {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DisksTest : public MetadataTest {
 protected:
  DisksTest() {
    registration_ = MakeRegistration(0);
    registration_.mutable_declaration()->set_name("server");
    disks_ = {MakeEmptyDisk("/srv/a"), MakeEmptyDisk("/srv/b")};
    EXPECT_THAT(Register(disks_), ElementsAre("0", "1"));
    for (proto::FoundDisk& disk : disks_) {
      disk.set_cluster_id(ReadClusterView(store_, 0).cluster().cluster_id());
      disk.set_node_id(node_.node_id());
      disk.set_incarnation(node_.incarnation());
    }
    dead_nodes_.insert(node_.node_id());
    environment_.is_disk_serving = [](NodeId node, DiskIndex) { return node == 0; };
  }

  proto::FoundDisk MakeEmptyDisk(const std::string& path) {
    proto::FoundDisk disk;
    disk.set_disk_id(MakeId());
    return MoveDisk(disk, path);
  }

  static proto::FoundDisk MoveDisk(proto::FoundDisk disk, const std::string& path) {
    disk.set_path(path);
    disk.set_mount_path(path);
    return disk;
  }

  // Returns each disk's index or refusal, or the error.
  std::vector<std::string> Register(const std::vector<proto::FoundDisk>& disks) {
    registration_.mutable_disks()->Assign(disks.begin(), disks.end());
    const auto response = Try(registration_);
    if (!response.ok()) return {response.status().ToString()};
    node_ = response->node();
    std::vector<std::string> results;
    for (const proto::DiskDecision& decision : response->decisions()) {
      results.push_back(decision.refusal().empty() ? std::to_string(decision.disk_index())
                                                   : decision.refusal());
    }
    return results;
  }

  void ReplaceDisk(DiskIndex index) {
    proto::ChangeDisksRequest request;
    request.set_node_id(node_.node_id());
    request.add_disk_indexes(index);
    request.set_mode(proto::DISK_RETIRED);
    request.add_expected_disks()->set_path(node_.disks(static_cast<int>(index)).path());
    request.mutable_expected_disks(0)->set_is_replacement(true);
    Call(request);
  }

  void AddDisk(const std::string& path) {
    proto::ChangeDisksRequest request;
    request.set_node_id(node_.node_id());
    request.add_expected_disks()->set_path(path);
    Call(request);
  }

  proto::RegisterNodeRequest registration_;
  proto::NodeRecord node_;
  std::vector<proto::FoundDisk> disks_;
};

TEST_F(DisksTest, ADiskWithAnotherNodeIdNeedsTheNodeNameAndNoOtherRecord) {
  proto::FoundDisk disk = MakeEmptyDisk("/srv/c");
  disk.set_cluster_id(disks_[0].cluster_id());
  disk.set_node_id(0);
  for (const char* name : {"", "other"}) {
    disk.set_node_name(name);
    EXPECT_THAT(Register({disks_[0], disk}), ElementsAre("0", HasSubstr("belongs to node_id=0")));
  }
  disk.set_node_name("server");
  EXPECT_THAT(Register({disks_[0], disk}), ElementsAre("0", "2"));

  registration_.mutable_declaration()->set_name("other");
  disk.set_node_name("other");
  EXPECT_THAT(Register({disk}), ElementsAre(HasSubstr("belongs to node_id=0")));
}

TEST_F(DisksTest, SwappedDisksKeepTheirIndexes) {
  EXPECT_THAT(Register({MoveDisk(disks_[1], "/srv/a"), MoveDisk(disks_[0], "/srv/b")}),
              ElementsAre("1", "0"));
  EXPECT_EQ(node_.disks(0).path(), "/srv/b");
}

TEST_F(DisksTest, ADisplacedDiskIsExpectedAtTheVacatedPath) {
  EXPECT_THAT(Register({MoveDisk(disks_[1], "/srv/a")}), ElementsAre("1"));
  EXPECT_EQ(node_.disks(0).path(), "/srv/b");
  EXPECT_THAT(Register({MoveDisk(disks_[1], "/srv/a"), MakeEmptyDisk("/srv/b")}),
              ElementsAre("1", HasSubstr("disk replace server /srv/b")));
  ReplaceDisk(0);
  EXPECT_THAT(Register({MoveDisk(disks_[1], "/srv/a"), MakeEmptyDisk("/srv/b")}),
              ElementsAre("1", "2"));
}

TEST_F(DisksTest, AMissingDiskKeepsAPathThatNoOtherHasTaken) {
  EXPECT_THAT(Register({MoveDisk(disks_[1], "/srv/c")}), ElementsAre("1"));
  EXPECT_EQ(node_.disks(0).path(), "/srv/a");
}

TEST_F(DisksTest, AnAdditionIsWithdrawnOnlyBeforeItsDiskIsAccepted) {
  AddDisk("/srv/c");
  AddDisk("/srv/d");
  EXPECT_THAT(Register({disks_[0], MakeEmptyDisk("/srv/c")}), ElementsAre("0", "2"));
  proto::ChangeDisksRequest request;
  request.set_node_id(node_.node_id());
  request.add_withdrawn_paths("/srv/c");
  EXPECT_TRUE(absl::IsNotFound(Try(request).status()));
  request.set_withdrawn_paths(0, "/srv/d");
  Call(request);
  EXPECT_THAT(Register({disks_[0], MakeEmptyDisk("/srv/d")}),
              ElementsAre("0", HasSubstr("disk add")));
}

TEST_F(DisksTest, FrozenClusterTellsDisksWithoutIdByTheirOwners) {
  BeginRecovery(store_, "freeze");
  const auto register_node = [&](const std::string& name, NodeId stored_node_id,
                                 uint64_t incarnation) {
    proto::FoundDisk disk = disks_[0];
    disk.clear_disk_id();
    disk.set_node_id(stored_node_id);
    disk.set_incarnation(incarnation);
    registration_.mutable_declaration()->set_name(name);
    return Register({disk}).front();
  };
  EXPECT_THAT(register_node("other", 0, 0), HasSubstr("belongs to node_id=0"));

  // Two nodes that the backup predates register in the opposite order, and so swap their IDs.
  const NodeId next_id = node_.node_id() + 1;
  EXPECT_EQ(register_node("second", next_id + 1, 1), "0");
  EXPECT_THAT(register_node("other", next_id, node_.incarnation()), HasSubstr("belongs to"));
  EXPECT_EQ(register_node("first", next_id, 1), "0");
}

TEST_F(DisksTest, RefusesDuplicateAndForeignDisks) {
  proto::FoundDisk foreign = MakeEmptyDisk("/srv/c");
  foreign.set_cluster_id(disks_[0].cluster_id());
  foreign.set_node_id(0);
  EXPECT_THAT(Register({MoveDisk(disks_[1], "/srv/a"), disks_[1], foreign}),
              ElementsAre(HasSubstr("duplicate"), "1", HasSubstr("belongs to node_id=0")));
}

TEST_F(DisksTest, RefusesEmptyDirectoriesWhileADiskIsMissing) {
  EXPECT_THAT(Register({MakeEmptyDisk("/srv/a"), disks_[1], MakeEmptyDisk("/srv/c")}),
              ElementsAre(HasSubstr("disk replace server /srv/a"), "1", HasSubstr("disk add")));
  EXPECT_THAT(Register({MakeEmptyDisk("/srv/x"), MakeEmptyDisk("/srv/y")}),
              ElementsAre(HasSubstr("FAILED_PRECONDITION")));
  EXPECT_THAT(Register({MakeEmptyDisk("/srv/c"), disks_[0], disks_[1]}),
              ElementsAre("2", "0", "1"));
}

TEST_F(DisksTest, AReplacementIsAcceptedOnceAndOnlyIfMounted) {
  ReplaceDisk(0);
  proto::FoundDisk replacement = MakeEmptyDisk("/srv/a");
  replacement.set_mount_path("/");
  EXPECT_THAT(Register({replacement}), ElementsAre(HasSubstr("is on the file system of /;")));
  replacement.set_mount_path("/srv/a");
  EXPECT_THAT(Register({replacement}), ElementsAre("2"));
  // The node crashed before it wrote the cluster's ID.
  EXPECT_THAT(Register({replacement}), ElementsAre("2"));
  EXPECT_THAT(Register({MakeEmptyDisk("/srv/a")}), ElementsAre(HasSubstr("disk replace")));
}

TEST_F(DisksTest, ARetiredDiskReturnsOnlyWhenItIsAdded) {
  ReplaceDisk(0);
  EXPECT_THAT(Register({disks_[0]}), ElementsAre(HasSubstr("was replaced")));
  AddDisk("/srv/a");
  EXPECT_THAT(Register({disks_[0]}), ElementsAre("0"));
  EXPECT_EQ(node_.disks(0).mode(), proto::DISK_ACTIVE);
}

TEST_F(DisksTest, ADiskOfAForgottenReplacementRetiresItsPredecessorUnlessThatIsFound) {
  proto::FoundDisk replacement = disks_[0];
  replacement.set_disk_id(MakeId());
  EXPECT_THAT(Register({replacement, MoveDisk(disks_[0], "/srv/c")}), ElementsAre("2", "0"));
  EXPECT_EQ(node_.disks(0).mode(), proto::DISK_ACTIVE);
  EXPECT_EQ(node_.disks(1).mode(), proto::DISK_ACTIVE);

  replacement.set_disk_id(MakeId());
  EXPECT_THAT(Register({MoveDisk(replacement, "/srv/b")}), ElementsAre("3"));
  EXPECT_EQ(node_.disks(1).mode(), proto::DISK_RETIRED);
}

TEST_F(DisksTest, AnUnrecordedDiskDoesNotRetireOneThatRegisteredSinceTheRestore) {
  BeginRecovery(store_, "freeze");
  EXPECT_THAT(Register(disks_), ElementsAre("0", "1"));
  BeginRecovery(store_, "rollback");  // The history mark on the unrecorded disk causes this.
  proto::FoundDisk unrecorded = disks_[0];
  unrecorded.set_disk_id(MakeId());
  EXPECT_THAT(Register({unrecorded}), ElementsAre("2"));
  EXPECT_THAT(Register(disks_), ElementsAre("0", "1"));

  store_.Delete(std::string(kDeletesFrozenKey));
  unrecorded.set_disk_id(MakeId());
  EXPECT_THAT(Register({MoveDisk(unrecorded, "/srv/c")}), ElementsAre(HasSubstr("disk add")));
  EXPECT_THAT(Register({MoveDisk(unrecorded, "/srv/b")}), ElementsAre(HasSubstr("disk replace")));
  ReplaceDisk(1);
  EXPECT_THAT(Register({MoveDisk(unrecorded, "/srv/b")}), ElementsAre("3"));
}

TEST_F(DisksTest, ALargerIncarnationFromAnotherRestoreIsOlderThanACurrentOne) {
  BeginRecovery(store_, "freeze");
  EXPECT_THAT(Register(disks_), ElementsAre("0", "1"));
  dead_nodes_.clear();
  proto::FoundDisk clone = disks_[0];
  clone.set_incarnation(node_.incarnation() + (uint64_t{1} << 32U));
  EXPECT_THAT(Register({clone}), ElementsAre(HasSubstr("another process")));
  disks_[1].set_incarnation(node_.incarnation());
  EXPECT_THAT(Register({clone, disks_[1]}), ElementsAre("0", "1"));
  disks_[0].set_incarnation(node_.incarnation());
  EXPECT_THAT(Register({clone, MoveDisk(disks_[0], "/srv/c")}),
              ElementsAre(HasSubstr("duplicate"), "0"));
}

TEST_F(DisksTest, OlderDisksWaitUntilTheCurrentProcessIsSilent) {
  dead_nodes_.clear();
  EXPECT_THAT(Register(disks_), ElementsAre("0", "1"));
  EXPECT_THAT(Register(disks_), ElementsAre(HasSubstr("another process")));
  dead_nodes_.insert(node_.node_id());
  EXPECT_THAT(Register(disks_), ElementsAre("0", "1"));
}

TEST_F(DisksTest, IndexesAreReusedOnlyAfterAllWereUsed) {
  DiskIndex index = 1;
  for (DiskIndex expected = 2; expected <= kAnyDisk; ++expected) {
    ReplaceDisk(index);
    index = expected == kAnyDisk ? 1 : expected;
    ASSERT_THAT(Register({MakeEmptyDisk("/srv/b")}), ElementsAre(std::to_string(index)));
  }
}

TEST_F(DisksTest, AServingDiskCannotBeRetired) {
  proto::ChangeDisksRequest request;
  request.add_disk_indexes(0);
  request.set_mode(proto::DISK_RETIRED);
  EXPECT_TRUE(absl::IsAborted(Try(request).status()));
}

TEST_F(DisksTest, ADiskOfARunningNodeIsRetiredOnlyAfterAReportedFault) {
  dead_nodes_.clear();
  proto::NodeStatus status = environment_.get_node_status(0);
  environment_.get_node_status = [&](NodeId) { return status; };
  proto::ChangeDisksRequest request;
  request.set_node_id(node_.node_id());
  request.add_disk_indexes(1);
  request.set_mode(proto::DISK_RETIRED);
  // No heartbeat lists disk 1, first with a healthy disk 0 and then with a failed one.
  EXPECT_THAT(Try(request).status().ToString(), HasSubstr("is opening"));
  status.mutable_load()->add_disks()->set_state(proto::DISK_FAILED);
  EXPECT_THAT(Try(request).status().ToString(), HasSubstr("is opening"));
  status.mutable_load()->add_disks()->set_state(proto::DISK_OPENING);
  EXPECT_THAT(Try(request).status().ToString(), HasSubstr("is opening"));
  status.mutable_load()->mutable_disks(1)->set_state(proto::DISK_STALLED);
  EXPECT_TRUE(Try(request).ok());
}

TEST_F(DisksTest, AnOpeningDiskCanBeRetiredAfterADrain) {
  dead_nodes_.clear();
  proto::ChangeDisksRequest request;
  request.set_node_id(node_.node_id());
  request.add_disk_indexes(1);
  for (const auto mode : {proto::DISK_DRAINING, proto::DISK_DRAINED, proto::DISK_RETIRED}) {
    request.set_mode(mode);
    EXPECT_TRUE(Try(request).ok()) << mode;
  }
}

TEST_F(DisksTest, OlderDisksDoNotDisplaceANodeThatMayBeAlive) {
  EXPECT_THAT(Register(disks_), ElementsAre("0", "1"));
  environment_.get_node_status = [](NodeId) {
    proto::NodeStatus status;
    status.set_alive(true);
    return status;
  };
  EXPECT_THAT(Register(disks_), ElementsAre(testing::HasSubstr("UNAVAILABLE")));
}

}  // namespace
}  // namespace stripeline::metadata
