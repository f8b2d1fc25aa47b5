#include "archival/stripe_attempt.h"

#include <algorithm>
#include <utility>

#include "metadata/copy_messages.h"

namespace stripeline {
namespace {

void AddCopy(CopyId copy_id, NodeId node, proto::OpenAttemptsRequest::Attempt& entry) {
  *entry.add_copies() = MakeCopyLocation(node, copy_id.ToBytes());
}

}  // namespace

AttemptIds AttemptIds::Generate(GroupId group) {
  AttemptIds ids{.stripe_id = StripeId::Generate(group)};
  for (OutputBinding& parity : ids.parities) {
    parity = {.block_id = BlockId::Generate(group), .copy_id = CopyId::Generate(group)};
  }
  return ids;
}

proto::OpenAttemptsRequest::Attempt AttemptIds::MakeReservation() const {
  proto::OpenAttemptsRequest::Attempt entry;
  entry.set_attempt_id(stripe_id.ToBytes());
  for (const OutputBinding& parity : parities)
    entry.add_reserved_copy_ids(parity.copy_id.ToBytes());
  return entry;
}

StripeAttempt::StripeAttempt(const AttemptIds& ids, JobId job_id, Plan plan,
                             std::vector<InputBinding> inputs)
    : stripe_id_(ids.stripe_id),
      job_id_(job_id),
      plan_(std::move(plan)),
      bindings_{.inputs = std::move(inputs),
                .outputs = {ids.parities.begin(), ids.parities.end()}} {}

bool StripeAttempt::IsCoveredByReservation() const {
  return std::ranges::none_of(plan_.kept, &KeptReplica::is_move);
}

proto::OpenAttemptsRequest::Attempt StripeAttempt::MakeOpenEntry() const {
  proto::OpenAttemptsRequest::Attempt entry;
  entry.set_attempt_id(stripe_id_.ToBytes());
  for (size_t index = 0; index < plan_.outputs.size(); ++index) {
    AddCopy(bindings_.outputs[index].copy_id, plan_.outputs[index].node, entry);
  }
  for (size_t index = 0; index < plan_.kept.size(); ++index) {
    const KeptReplica& kept = plan_.kept[index];
    if (kept.is_move()) AddCopy(bindings_.inputs[index].move_copy_id, kept.node, entry);
    entry.add_input_block_ids(bindings_.inputs[index].block_id.ToBytes());
  }
  return entry;
}

void StripeAttempt::OnOpenResult(const absl::StatusOr<proto::AttemptResult>& result) {
  STRIPELINE_CHECK(step_ == Step::kOpen);
  if (!result.ok()) {
    Fail(AddContext(result.status(), "OpenAttempts"), PlanFailure::Kind::kInterrupted);
  } else if (result->state() != proto::OPERATION_OPEN) {
    Fail(absl::AbortedError("OpenAttempts: the attempt is not open: " + result->cause()),
         PlanFailure::Kind::kRejected);
  } else {
    step_ = Step::kRun;
  }
}

void StripeAttempt::OnRunResult(PlanResult result) {
  // Tasks that started together with a failed open request are of no use.
  if (step_ == Step::kAbort) return;
  STRIPELINE_CHECK(step_ == Step::kRun);
  result_ = std::move(result);
  step_ = result_.failure ? Step::kAbort : Step::kCommit;
}

proto::StripeCommit StripeAttempt::MakeCommit() const {
  STRIPELINE_CHECK(step_ == Step::kCommit);
  proto::StripeCommit commit;
  commit.set_stripe_id(stripe_id_.ToBytes());
  if (job_id_ != JobId()) commit.set_job_id(job_id_.ToBytes());
  for (size_t index = 0; index < plan_.kept.size(); ++index) {
    AddPiece(plan_.kept[index].node, bindings_.inputs[index].block_id, commit);
  }
  for (size_t index = 0; index < plan_.outputs.size(); ++index) {
    AddPiece(plan_.outputs[index].node, bindings_.outputs[index].block_id, commit);
  }
  return commit;
}

void StripeAttempt::OnResolution(const absl::StatusOr<proto::AttemptResult>& result) {
  STRIPELINE_CHECK(step_ == Step::kCommit || step_ == Step::kAbort);
  if (!result.ok()) {
    Fail(AddContext(result.status(), "CommitStripes"), PlanFailure::Kind::kRejected);
  } else if (result->state() == proto::OPERATION_COMMITTED) {
    step_ = Step::kCommitted;
  } else {
    if (step_ == Step::kCommit) {
      Fail(absl::AbortedError("CommitStripes: " + result->cause()), PlanFailure::Kind::kRejected);
    }
    if (result->state() == proto::OPERATION_ABORTED) step_ = Step::kAborted;
  }
}

PlanFailure StripeAttempt::GetFailure() const {
  return result_.failure.value_or(PlanFailure{.status = absl::AbortedError("no cause recorded")});
}

void StripeAttempt::Fail(const absl::Status& cause, PlanFailure::Kind kind) {
  if (!result_.failure) result_.failure = {.status = cause, .kind = kind};
  step_ = Step::kAbort;
}

// A piece without a report is left out, and the metadata service rejects the commit.
void StripeAttempt::AddPiece(NodeId node, BlockId block_id, proto::StripeCommit& commit) const {
  const std::string block_id_bytes = block_id.ToBytes();
  const auto copy = std::ranges::find_if(result_.copies, [&](const proto::VerifiedCopy& verified) {
    return verified.node_id() == node && verified.block_id() == block_id_bytes;
  });
  if (copy != result_.copies.end()) *commit.add_pieces() = *copy;
}

}  // namespace stripeline
