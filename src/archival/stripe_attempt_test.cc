#include "archival/stripe_attempt.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

using Kind = PlanFailure::Kind;
using Step = StripeAttempt::Step;

proto::AttemptResult MakeResult(proto::OperationState state) {
  proto::AttemptResult result;
  result.set_state(state);
  return result;
}

// Piece i is on node i. With `has_move`, input 0 is moved there.
StripeAttempt MakeAttempt(bool has_move = false) {
  Plan plan;
  std::vector<InputBinding> inputs;
  for (NodeId node = 0; node < kStripeBlockCount; ++node) {
    plan.kept.push_back({.node = node});
    inputs.push_back({.block_id = BlockId(1, node), .move_copy_id = CopyId(2, node)});
  }
  for (NodeId row = 0; row < kStripeParityCount; ++row) {
    plan.outputs.push_back({.node = static_cast<NodeId>(kStripeBlockCount + row)});
  }
  if (has_move) plan.kept[0].move_source = 99;
  return {AttemptIds::Generate(), JobId(3, 3), plan, inputs};
}

StripeAttempt MakeCommittingAttempt() {
  StripeAttempt attempt = MakeAttempt();
  attempt.OnOpenResult(MakeResult(proto::OPERATION_OPEN));
  attempt.OnRunResult({});
  EXPECT_EQ(attempt.step(), Step::kCommit);
  return attempt;
}

TEST(StripeAttemptTest, MoveIsListedAndWaitsForTheOpenRequest) {
  EXPECT_TRUE(MakeAttempt().IsCoveredByReservation());
  EXPECT_EQ(MakeAttempt().MakeOpenEntry().copies_size(), 4);
  EXPECT_FALSE(MakeAttempt(true).IsCoveredByReservation());
  EXPECT_EQ(MakeAttempt(true).MakeOpenEntry().copies(4).copy_id(), CopyId(2, 0).ToBytes());
}

TEST(StripeAttemptTest, OpenRequestPinsTheInputs) {
  const proto::OpenAttemptsRequest::Attempt entry = MakeAttempt().MakeOpenEntry();
  ASSERT_EQ(entry.input_block_ids_size(), 10);
  EXPECT_EQ(entry.input_block_ids(7), BlockId(1, 7).ToBytes());
}

TEST(StripeAttemptTest, UnknownCommitOutcomeIsDecidedByTheRecordedState) {
  for (const bool has_committed : {false, true}) {
    StripeAttempt attempt = MakeCommittingAttempt();
    attempt.OnResolution(absl::DeadlineExceededError("commit"));
    attempt.OnResolution(absl::DeadlineExceededError("abort"));
    attempt.OnResolution(MakeResult(proto::OPERATION_OPEN));
    EXPECT_EQ(attempt.step(), Step::kAbort);
    attempt.OnResolution(
        MakeResult(has_committed ? proto::OPERATION_COMMITTED : proto::OPERATION_ABORTED));
    EXPECT_EQ(attempt.step(), has_committed ? Step::kCommitted : Step::kAborted);
  }
}

TEST(StripeAttemptTest, SuccessfulRunIsNotCommittedAfterAFailedOpen) {
  StripeAttempt attempt = MakeAttempt();
  attempt.OnOpenResult(MakeResult(proto::OPERATION_ABORTED));
  attempt.OnRunResult({});
  EXPECT_EQ(attempt.step(), Step::kAbort);
}

TEST(StripeAttemptTest, CommitHasThePiecesInOrder) {
  StripeAttempt attempt = MakeAttempt();
  attempt.OnOpenResult(MakeResult(proto::OPERATION_OPEN));
  PlanResult result;
  for (NodeId node = kStripeBlockCount + kStripeParityCount; node-- > 0;) {
    proto::VerifiedCopy& copy = result.copies.emplace_back();
    copy.set_node_id(node);
    copy.set_block_id(
        node < kStripeBlockCount
            ? BlockId(1, node).ToBytes()
            : attempt.bindings().outputs[node - kStripeBlockCount].block_id.ToBytes());
  }
  attempt.OnRunResult(result);

  const proto::StripeCommit commit = attempt.MakeCommit();

  ASSERT_EQ(commit.pieces_size(), 14);
  for (int index = 0; index < 14; ++index) EXPECT_EQ(commit.pieces(index).node_id(), index);
}

TEST(PlanResultTest, NodesOwnFailureOutranksTheBrokenFlowsThatItCauses) {
  PlanResult result;
  result.AddFailure({.kind = Kind::kFlowBroken, .node = 1});
  result.AddFailure({.kind = Kind::kTaskError, .node = 2});
  result.AddFailure({.kind = Kind::kInterrupted, .node = 3});
  result.AddFailure({.kind = Kind::kTaskError, .node = 4});
  EXPECT_EQ(result.failure.value_or(PlanFailure()).GetFailedNode(), 2);
}

TEST(PlanResultTest, DiskFaultIsRecognizedByItsOriginWhateverItsCode) {
  proto::RunTaskResponse response;
  response.mutable_failure()->set_code(static_cast<int>(absl::StatusCode::kFailedPrecondition));
  const auto collect_failure = [&] {
    PlanResult result;
    return CollectTaskResponse(1, {}, response, result).value_or(PlanFailure());
  };
  EXPECT_EQ(collect_failure().GetFailedNode(), kNoNode);
  response.mutable_failure()->set_disk_fault(true);
  EXPECT_EQ(collect_failure().kind, Kind::kDiskFault);
  EXPECT_EQ(collect_failure().GetFailedNode(), 1);
  EXPECT_TRUE(collect_failure().CanRecur());
}

TEST(PlanResultTest, ResponseThatLacksACopyIsAFailure) {
  proto::NodeTask task;
  task.add_outputs()->set_copy_id("parity");
  proto::RunTaskResponse response;
  response.add_reports()->set_copy_id("other");
  PlanResult result;
  EXPECT_TRUE(CollectTaskResponse(1, task, response, result).has_value());
  response.add_reports()->set_copy_id("parity");
  EXPECT_FALSE(CollectTaskResponse(1, task, response, result).has_value());
  EXPECT_EQ(result.copies.size(), 1);
}

}  // namespace
}  // namespace stripeline
