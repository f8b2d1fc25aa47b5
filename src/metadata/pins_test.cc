#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

using testing::HasSubstr;

class PinTest : public MetadataTest {
 protected:
  const proto::StripeCommit& commit() const { return request_.stripes(0); }

  proto::AttemptResult PinInputs(const std::string& attempt_id) {
    proto::OpenAttemptsRequest open;
    open.set_epoch(kEpoch);
    proto::OpenAttemptsRequest::Attempt& attempt = *open.add_attempts();
    attempt.set_attempt_id(attempt_id);
    for (int index = 0; index < 10; ++index) {
      attempt.add_input_block_ids(commit().pieces(index).block_id());
    }
    return Call(open).results(0);
  }

  proto::AttemptResult CommitStripe() {
    request_.set_reclaim_spares(true);
    return Call(request_).results(0);
  }

  proto::AttemptResult AbortAttempt(const std::string& attempt_id) {
    proto::AbortAttemptsRequest abort;
    abort.add_attempt_ids(attempt_id);
    return Call(abort).results(0);
  }

  proto::CommitStripesRequest request_ = PrepareStripe();
};

TEST_F(PinTest, AnAttemptCommitsAfterADeleteAndAnOverwriteOfItsInputs) {
  PinInputs(commit().stripe_id());
  DeleteObject("3");
  PutObject("4");
  EXPECT_FALSE(LookUp("3").has_object());
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  EXPECT_EQ(Call(proto::SelectColdBlocksRequest()).blocks_size(), 9);
  EXPECT_EQ(PinInputs(commit().stripe_id()).state(), proto::OPERATION_OPEN);

  const proto::AttemptResult result = CommitStripe();

  EXPECT_EQ(result.state(), proto::OPERATION_COMMITTED) << result.cause();
  EXPECT_EQ(result.tombstones_size(), 20);
  EXPECT_FALSE(LookUp("4").archived());
  EXPECT_EQ(Call(proto::ListSparseStripesRequest()).stripes(0).stripe().deleted_bytes(), 103 + 104);
  for (int index = 0; index < 10; ++index) DeleteObject(std::to_string(index));
  PurgeAllTombstones();
  EXPECT_EQ(GetSpace().ByteSizeLong(), 0);
}

TEST_F(PinTest, AnAbortErasesTheDeletedInputs) {
  PinInputs(commit().stripe_id());
  DeleteObject("3");
  EXPECT_EQ(AbortAttempt(commit().stripe_id()).tombstones_size(), 4 + 3);
  EXPECT_EQ(GetSpace().replicated_block_count(), 9);
  DeleteObject("5");
  EXPECT_EQ(GetSpace().replicated_block_count(), 8);
}

TEST_F(PinTest, AStripeOfOnlyDeletedBlocksIsNotCommitted) {
  PinInputs(commit().stripe_id());
  for (int index = 0; index < 10; ++index) DeleteObject(std::to_string(index));
  EXPECT_THAT(CommitStripe().cause(), HasSubstr("all ten blocks were deleted"));
  PurgeAllTombstones();
  EXPECT_EQ(GetSpace().ByteSizeLong(), 0);
}

TEST_F(PinTest, AnInputThatIsAlreadyDeletedAbortsTheAttemptWhenItOpens) {
  DeleteObject("9");
  const proto::AttemptResult result = PinInputs(commit().stripe_id());
  EXPECT_EQ(result.state(), proto::OPERATION_ABORTED);
  EXPECT_THAT(result.cause(), HasSubstr("was deleted or archived"));
  EXPECT_EQ(result.tombstones_size(), 4);
}

TEST_F(PinTest, TheEndOfAnEarlierAttemptLeavesTheLaterPins) {
  const std::string earlier_id = MakeId();
  PinInputs(earlier_id);
  PinInputs(commit().stripe_id());
  DeleteObject("3");
  EXPECT_EQ(AbortAttempt(earlier_id).tombstones_size(), 0);
  EXPECT_EQ(CommitStripe().state(), proto::OPERATION_COMMITTED);
}

TEST_F(PinTest, ALateReadReportOfADeletedInputIsDropped) {
  PinInputs(commit().stripe_id());
  DeleteObject("3");
  proto::ReportReadsRequest report;
  report.add_reads()->set_block_id(commit().pieces(3).block_id());
  Call(report);
  EXPECT_FALSE(state().Contains(MakeKey(Table::kBlockReads, commit().pieces(3).block_id())));
}

}  // namespace
}  // namespace stripeline::metadata
