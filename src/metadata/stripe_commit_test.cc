#include "metadata/metadata_test_support.h"

namespace stripeline::metadata {
namespace {

using testing::HasSubstr;

class StripeCommitTest : public MetadataTest {
 protected:
  static proto::VerifiedCopy& GetReport(proto::CommitStripesRequest& request, int piece_index) {
    return *request.mutable_stripes(0)->mutable_pieces(piece_index);
  }

  // Also checks that every replica stays and that only the four parities are tombstoned.
  void ExpectAborted(const proto::CommitStripesRequest& request, const std::string& cause) {
    const int64_t live_copy_bytes = GetSpace().live_copy_bytes();
    const proto::AttemptResult result = Call(request).results(0);
    EXPECT_EQ(result.state(), proto::OPERATION_ABORTED);
    EXPECT_THAT(result.cause(), HasSubstr(cause));
    EXPECT_EQ(result.tombstones_size(), 4);
    EXPECT_EQ(GetSpace().stripe_count(), 0);
    EXPECT_EQ(GetSpace().live_copy_bytes(), live_copy_bytes);
  }

  proto::ReclaimSparesResponse Reclaim(const std::string& stripe_id) {
    proto::ReclaimSparesRequest request;
    request.set_epoch(kEpoch);
    request.add_stripe_ids(stripe_id);
    return Call(request);
  }
};

TEST_F(StripeCommitTest, CommitMakesSparesAndTheJobCountsThemUntilPurged) {
  proto::PutJobRequest job;
  job.set_epoch(kEpoch);
  job.set_job_id(MakeId());
  Call(job);
  proto::CommitStripesRequest request = PrepareStripe();
  request.mutable_stripes(0)->set_job_id(job.job_id());
  EXPECT_EQ(Call(request).results(0).state(), proto::OPERATION_COMMITTED);
  EXPECT_TRUE(LookUp("3").archived());
  EXPECT_EQ(LookUp("3").stripes(0).pieces_size(), 14);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);

  EXPECT_EQ(Reclaim(request.stripes(0).stripe_id()).tombstones_size(), 20);
  EXPECT_EQ(Call(job).counters().unreclaimed_copy_count(), 20);
  PurgeAllTombstones();
  const proto::JobCounters counters = Call(job).counters();
  EXPECT_EQ(counters.unreclaimed_copy_count(), 0);
  EXPECT_EQ(counters.archived_bytes(), 1045);
  EXPECT_EQ(counters.freed_bytes(), (2 * 1045) - (4 * 109));
  EXPECT_EQ(Call(proto::ListSpareStripesRequest()).stripe_ids_size(), 0);
}

TEST_F(StripeCommitTest, ARepeatedCommitOrALateAbortReportsCommitted) {
  const proto::CommitStripesRequest request = PrepareStripe();
  proto::AbortAttemptsRequest abort;
  abort.add_attempt_ids(request.stripes(0).stripe_id());
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(Call(request).results(0).state(), proto::OPERATION_COMMITTED);
    EXPECT_EQ(Call(abort).results(0).state(), proto::OPERATION_COMMITTED);
    AdvanceTime(2 * kResultRetention);
    CollectAllGarbage();
  }
  EXPECT_EQ(GetSpace().stripe_count(), 1);
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
}

TEST_F(StripeCommitTest, ACommitAfterTheAbortFailsEvenOnceTheAttemptIsForgotten) {
  const proto::CommitStripesRequest request = PrepareStripe();
  proto::AbortAttemptsRequest abort;
  abort.add_attempt_ids(request.stripes(0).stripe_id());
  EXPECT_EQ(Call(abort).results(0).tombstones_size(), 4);
  EXPECT_EQ(Call(request).results(0).state(), proto::OPERATION_ABORTED);
  PurgeAllTombstones();
  AdvanceTime(2 * kResultRetention);
  CollectAllGarbage();
  EXPECT_THAT(Call(request).results(0).cause(), HasSubstr("was not listed"));
}

TEST_F(StripeCommitTest, ANewLeaderFencesAndAbortsOldAttempts) {
  proto::CommitStripesRequest request = PrepareStripe();
  proto::AcquireLeaseRequest takeover;
  takeover.set_holder_id(MakeId());
  takeover.set_duration_ms(4000);
  takeover.set_expired_revision(Call(proto::GetLeaseRequest()).revision());
  Call(takeover);
  EXPECT_TRUE(absl::IsPermissionDenied(Try(request).status()));
  CollectAllGarbage();
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 4);
}

TEST_F(StripeCommitTest, OfTwoAttemptsOnTheSameBlocksOnlyOneCommits) {
  proto::CommitStripesRequest request = PrepareStripe();
  proto::StripeCommit& second = *request.add_stripes() = request.stripes(0);
  second.set_stripe_id(MakeId());
  std::vector<proto::VerifiedCopy> parities;
  for (int index = 10; index < 14; ++index) {
    second.mutable_pieces(index)->set_block_id(MakeId());
    second.mutable_pieces(index)->set_copy_id(MakeId());
    parities.push_back(second.pieces(index));
  }
  OpenAttempt(second.stripe_id(), parities);
  const proto::AttemptResults response = Call(request);
  EXPECT_EQ(response.results(0).state(), proto::OPERATION_COMMITTED);
  EXPECT_EQ(response.results(1).stale_block_ids_size(), 10);
  ASSERT_EQ(response.results(1).tombstones_size(), 4);
  EXPECT_EQ(response.results(1).tombstones(0).copy_id(), parities[0].copy_id());
}

TEST_F(StripeCommitTest, AMoveTurnsAllThreeReplicasIntoSpares) {
  proto::CommitStripesRequest request = PrepareStripe();
  GetReport(request, 0) = MakeReport(LookUp("0").blocks(0), 23, MakeId());
  OpenAttempt(request.stripes(0).stripe_id(), {&GetReport(request, 0), 1});
  EXPECT_EQ(Call(request).results(0).state(), proto::OPERATION_COMMITTED);
  EXPECT_EQ(GetSpace().spare_copy_count(), 21);
}

TEST_F(StripeCommitTest, RejectsAnOverwrittenBlock) {
  const proto::CommitStripesRequest request = PrepareStripe();
  PutObject("4");
  ExpectAborted(request, "changed or was deleted");
}

TEST_F(StripeCommitTest, RejectsADamagedKeptReplica) {
  proto::CommitStripesRequest request = PrepareStripe();
  ReportBadCopy(2, GetReport(request, 2).copy_id());
  ExpectAborted(request, "is not live");
}

TEST_F(StripeCommitTest, RejectsAKeptReplicaWithOtherContents) {
  proto::CommitStripesRequest request = PrepareStripe();
  GetReport(request, 7).set_crc32c(1);
  ExpectAborted(request, "expected_crc32c");
}

TEST_F(StripeCommitTest, RejectsAWrongParity) {
  proto::CommitStripesRequest request = PrepareStripe();
  GetReport(request, 12).mutable_fingerprint()->front() ^= 1;
  ExpectAborted(request, "fingerprint");
}

TEST_F(StripeCommitTest, RejectsAShortParity) {
  proto::CommitStripesRequest request = PrepareStripe();
  GetReport(request, 13).set_length(108);
  ExpectAborted(request, "expected_length=109");
}

TEST_F(StripeCommitTest, RejectsAMissingReport) {
  proto::CommitStripesRequest request = PrepareStripe();
  request.mutable_stripes(0)->mutable_pieces()->RemoveLast();
  ExpectAborted(request, "13 pieces");
}

TEST_F(StripeCommitTest, RejectsTheReportOfAnEarlierIncarnation) {
  const proto::CommitStripesRequest request = PrepareStripe();
  RestartNode(16);
  Call(MakeReconcile(16));
  ExpectAborted(request, "r4n0 restarted");
}

TEST_F(StripeCommitTest, RejectsTwoPiecesOnOneNode) {
  ExpectAborted(PrepareStripe({9, 12, 16, 20}), "r2n1 would hold two pieces");
}

TEST_F(StripeCommitTest, RejectsTwoParitiesInOneRack) {
  ExpectAborted(PrepareStripe({12, 13, 16, 20}), "r3 would hold two parities");
}

TEST_F(StripeCommitTest, RejectsTooManyPiecesInOneRack) {
  proto::CommitStripesRequest request = PrepareStripe();
  request.set_max_pieces_per_rack(5);
  EXPECT_TRUE(absl::IsInvalidArgument(Try(request).status()));
  request.set_max_pieces_per_rack(3);
  ExpectAborted(request, "max_pieces_per_rack=3");
}

TEST_F(StripeCommitTest, SparesStayWhileAnyPieceIsInDoubt) {
  const std::string stripe_id = CommitStripe(/*reclaim_spares=*/false);
  dead_nodes_ = {20};
  EXPECT_EQ(Reclaim(stripe_id).deferred_stripe_ids_size(), 1);
  dead_nodes_.clear();
  RestartNode(20);
  EXPECT_EQ(Reclaim(stripe_id).deferred_stripe_ids_size(), 1);
  Call(MakeReconcile(20));
  ReportBadCopy(3, GetPiece(stripe_id, 3).copies(0).copy_id());
  EXPECT_EQ(Reclaim(stripe_id).deferred_stripe_ids_size(), 1);
  EXPECT_EQ(GetSpace().spare_copy_count(), 20);
}

TEST_F(StripeCommitTest, DeletedBlocksStayPinnedUntilAllTenAreGone) {
  CommitStripe();
  PurgeAllTombstones();
  for (int index = 0; index < 9; ++index) DeleteObject(std::to_string(index));
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 0);
  EXPECT_EQ(Call(proto::ListSparseStripesRequest()).stripes(0).stripe().deleted_bytes(), 936);
  DeleteObject("9");
  EXPECT_EQ(GetSpace().tombstoned_copy_count(), 14);
  PurgeAllTombstones();
  EXPECT_EQ(GetSpace().ByteSizeLong(), 0);
}

}  // namespace
}  // namespace stripeline::metadata
