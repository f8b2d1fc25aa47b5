#include "metadata/quarantine.h"

#include "metadata/history.h"
#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

class QuarantineTest : public MetadataTest {
 protected:
  QuarantineTest() { environment_.quarantine_duration = 72h; }

  void ReportUnknownFile(const std::string& copy_id) {
    proto::ReconcileNodeRequest request = MakeReconcile(0);
    request.add_unknown_copy_ids(copy_id);
    Call(request);
  }

  // Returns the number of files that nodes would delete.
  int64_t CountTombstonesAfter(Duration duration) {
    ReportKeptFiles();
    AdvanceTime(duration);
    CollectAllGarbage();
    ReportKeptFiles();
    CollectAllGarbage();
    return std::ranges::count_if(state().List<proto::CopyRecord>(MakeKey(Table::kTombstone)),
                                 MayBeCarriedOut);
  }

  void RestartVoters() { StartBranch(store_, 1, MakeId()); }

  void ReplaceLeader() {
    proto::AcquireLeaseRequest request;
    request.set_holder_id(MakeId());
    request.set_duration_ms(1000);
    request.set_expired_revision(Call(proto::GetLeaseRequest()).revision());
    ASSERT_TRUE(Call(request).acquired());
  }

  // Deletes a new object, and returns a request that purges its copy on node 0.
  proto::PurgeCopiesRequest PreparePurge() {
    proto::PurgeCopiesRequest request;
    request.add_copies()->set_copy_id(PutObject("key").copies(0).copy_id());
    DeleteObject("key");
    return request;
  }

  size_t CountEntries() const {
    return state().List<proto::MetaAck>(MakeKey(Table::kQuarantine)).size() +
           state().List<proto::CopyRecord>(MakeKey(Table::kQuarantineQueue)).size();
  }
};

TEST_F(QuarantineTest, AnUnknownFileIsTombstonedOnlyAfterTheQuarantine) {
  const std::string copy_id = MakeId();
  ReportUnknownFile(copy_id);
  EXPECT_EQ(CountTombstonesAfter(71h), 0);
  EXPECT_FALSE(state().FindCopy(0, copy_id).has_value());
  ReportUnknownFile(copy_id);  // Does not restart the quarantine.
  EXPECT_EQ(CountTombstonesAfter(2h), 1);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_F(QuarantineTest, TheEndOfAFreezeRestartsTheQuarantine) {
  ReportUnknownFile(MakeId());
  store_.Put(std::string(kDeletesFrozenKey), "");
  EXPECT_EQ(CountTombstonesAfter(100h), 0);
  Call(proto::UnfreezeDeletesRequest());
  EXPECT_EQ(CountTombstonesAfter(71h), 0);
  EXPECT_EQ(CountTombstonesAfter(2h), 1);
}

TEST_F(QuarantineTest, TheQuarantineOfAnExpiredWriteDoesNotRunDuringAFreeze) {
  OpenObject("key", {"payload"});
  RestartVoters();
  store_.Put(std::string(kDeletesFrozenKey), "");
  EXPECT_EQ(CountTombstonesAfter(11min), 0);
  EXPECT_EQ(CountTombstonesAfter(100h), 0);
  Call(proto::UnfreezeDeletesRequest());
  EXPECT_EQ(CountTombstonesAfter(71h), 0);
  EXPECT_EQ(CountTombstonesAfter(2h), 3);
}

TEST_F(QuarantineTest, AFileThatHasEnteredTheIndexIsKept) {
  proto::CopyRecord file;
  file.set_copy_id(PutObject("key").copies(0).copy_id());
  Transaction transaction(store_, environment_, MakeId());
  AddQuarantineEntry(transaction, file);
  EXPECT_EQ(CountEntries(), 2);
  EXPECT_EQ(CountTombstonesAfter(73h), 0);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_F(QuarantineTest, TheFileOfAnAbortedAttemptNeedsNoQuarantine) {
  proto::OpenAttemptsRequest open;
  open.set_epoch(kEpoch);
  auto& attempt = *open.add_attempts();
  attempt.set_attempt_id(MakeId());
  attempt.add_reserved_copy_ids(MakeId());
  attempt.add_reserved_copy_ids(MakeId());
  Call(open);
  proto::AbortAttemptsRequest abort;
  abort.add_attempt_ids(attempt.attempt_id());
  Call(abort);

  ReportUnknownFile(attempt.reserved_copy_ids(0));
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 1);
  EXPECT_EQ(CountTombstonesAfter(73h), 1);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_F(QuarantineTest, AnExpiredWriteNeedsNoQuarantineUnlessTheVotersRestarted) {
  OpenObject("before", {"payload"});
  RestartVoters();
  OpenObject("after", {"payload"});
  EXPECT_EQ(CountTombstonesAfter(11min), 3);
  EXPECT_EQ(GetSpace().pending_copy_count(), 0);
  EXPECT_EQ(CountTombstonesAfter(71h), 3);
  EXPECT_EQ(CountTombstonesAfter(2h), 6);
}

TEST_F(QuarantineTest, AWriteThatItsGatewayAbortsNeedsNoQuarantine) {
  proto::AbortWriteRequest abort;
  abort.set_write_id(OpenObject("key", {"payload"}).write_id());
  RestartVoters();
  Call(abort);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 3);
}

TEST_F(QuarantineTest, TheOutputsOfAnAttemptStayUntilEveryNodeHasConfirmedItsCopies) {
  PrepareStripe();
  RestartVoters();
  RestartNode(0);
  ReplaceLeader();
  EXPECT_EQ(CountTombstonesAfter(1h), 0);
  proto::ReconcileNodeRequest reconcile = MakeReconcile(0);
  reconcile.set_finished(true);
  Call(reconcile);
  EXPECT_EQ(CountTombstonesAfter(1s), 4);
}

TEST_F(QuarantineTest, TheOutputsOfAnAttemptStayWhileABlockLacksCopies) {
  const proto::BlockRecord block = PutObject("key");
  proto::OpenAttemptsRequest open;
  open.set_epoch(kEpoch);
  auto& attempt = *open.add_attempts();
  attempt.set_attempt_id(MakeId());
  attempt.add_reserved_copy_ids(MakeId());
  Call(open);
  RestartVoters();
  ReportBadCopy(0, block.copies(0).copy_id());
  ReplaceLeader();
  CollectAllGarbage();
  ReportUnknownFile(attempt.reserved_copy_ids(0));
  EXPECT_EQ(CountTombstonesAfter(71h), 0);
  EXPECT_EQ(CountTombstonesAfter(2h), 1);
  EXPECT_TRUE(state().List<proto::MetaAck>(MakeKey(Table::kAttemptOutput)).empty());
}

TEST_F(QuarantineTest, AReservedOutputThatVersion021QuarantinedStaysWhileABlockLacksCopies) {
  ReportBadCopy(0, PutObject("key").copies(0).copy_id());
  const proto::CopyRecord reserved = MakeUnownedCopy(UINT32_MAX, MakeId());
  Transaction transaction(store_, environment_, MakeId());
  AddQuarantineEntry(transaction, reserved);
  SetAttemptOutput(transaction, reserved, true);
  ReportUnknownFile(reserved.copy_id());
  EXPECT_EQ(CountTombstonesAfter(71h), 0);
  EXPECT_EQ(CountTombstonesAfter(2h), 1);
}

TEST_F(QuarantineTest, OnlyItsOwnerCallsAFileUnknown) {
  environment_.group_id = 1;
  proto::ReconcileNodeRequest request = MakeReconcile(0);
  request.add_unknown_copy_ids(MakeId());
  EXPECT_TRUE(absl::IsInvalidArgument(Try(request).status()));
  EXPECT_EQ(CountTombstonesAfter(73h), 0);
  request.set_owner_group_id(1);
  Call(request);
  EXPECT_EQ(CountTombstonesAfter(73h), 1);
}

TEST_F(QuarantineTest, TheFileOfAnUnconfirmedDeleteNeedsNoQuarantine) {
  proto::PurgeCopiesRequest purge = PreparePurge();
  purge.add_unconfirmed_copy_ids(purge.copies(0).copy_id());
  Call(purge);
  EXPECT_EQ(CountTombstonesAfter(30 * 24h), 2);
  ReportUnknownFile(purge.copies(0).copy_id());
  EXPECT_EQ(CountTombstonesAfter(0s), 3);
  CountTombstonesAfter(73h);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_F(QuarantineTest, AConfirmedDeleteLeavesNoRecord) {
  Call(PreparePurge());
  EXPECT_EQ(CountEntries(), 0);
}

TEST_F(QuarantineTest, APurgeForANodeThatIsDownRequestsAReconcile) {
  proto::PurgeCopiesRequest purge = PreparePurge();
  purge.set_is_node_down(true);
  Call(purge);
  EXPECT_EQ(state().GetNode(0)->reconcile_request_count(), 1);
  ReportUnknownFile(purge.copies(0).copy_id());
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 3);
}

}  // namespace
}  // namespace stripeline::metadata
