#include "metadata/quarantine.h"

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

  int64_t CountTombstonesAfter(Duration duration) {
    AdvanceTime(duration);
    CollectAllGarbage();
    return GetSpace().tombstoned_copy_count();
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

TEST_F(QuarantineTest, AFreezeExtendsTheQuarantine) {
  ReportUnknownFile(MakeId());
  store_.Put(std::string(kDeletesFrozenKey), "");
  EXPECT_EQ(CountTombstonesAfter(100h), 0);
  Call(proto::UnfreezeDeletesRequest());
  EXPECT_EQ(CountTombstonesAfter(0s), 1);
}

TEST_F(QuarantineTest, AFileThatHasEnteredTheIndexIsKept) {
  proto::CopyRecord file;
  file.set_copy_id(PutObject("key").copies(0).copy_id());
  Transaction transaction(store_, environment_, MakeId());
  QuarantineFile(transaction, file);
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

}  // namespace
}  // namespace stripeline::metadata
