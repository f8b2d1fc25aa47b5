#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "archival/plan_compiler.h"
#include "archival/plan_result.h"
#include "base/ids.h"
#include "base/status.h"
#include "planning/plan.h"
#include "proto/meta.pb.h"

namespace stripeline {

// The fresh IDs of one attempt.
struct AttemptIds {
  StripeId stripe_id;
  std::array<OutputBinding, kStripeParityCount> parities;

  static AttemptIds Generate(GroupId group = kRootGroup);

  // Returns the entry that opens the attempt before its plan is known.
  proto::OpenAttemptsRequest::Attempt MakeReservation() const;
};

// The commit protocol of one attempt to archive a stripe:
//
//   kOpen -> kRun -> kCommit -> kCommitted
//     |       |       |  \----> kAborted
//     \-------\-------\-------> kAbort -> kAborted or kCommitted
//
// The caller performs step() and reports its result. Only a state that the metadata service has
// recorded ends the attempt: after a commit with an unknown outcome the step is kAbort, whose
// answer may well be "committed". The attempt never names a copy to delete.
class StripeAttempt {
 public:
  enum class Step : uint8_t { kOpen, kRun, kCommit, kAbort, kCommitted, kAborted };

  // `inputs` has a move_copy_id for each replica that `plan` moves.
  StripeAttempt(const AttemptIds& ids, JobId job_id, Plan plan, std::vector<InputBinding> inputs);

  Step step() const { return step_; }

  // Returns whether a reservation lists every file of the plan, so that the tasks may start
  // together with the open request. OnOpenResult still precedes OnRunResult.
  bool IsCoveredByReservation() const;

  proto::OpenAttemptsRequest::Attempt MakeOpenEntry() const;
  void OnOpenResult(const absl::StatusOr<proto::AttemptResult>& result);

  void OnRunResult(PlanResult result);

  // A repair that touched only other replicas since planning does not invalidate the commit.
  proto::StripeCommit MakeCommit() const;

  // Takes the answer to a commit or an abort. After an error the step is kAbort.
  void OnResolution(const absl::StatusOr<proto::AttemptResult>& result);

  StripeId stripe_id() const { return stripe_id_; }
  const Plan& plan() const { return plan_; }
  // Without get_address.
  const PlanBindings& bindings() const { return bindings_; }
  const std::vector<proto::CopyLocation>& bad_copies() const { return result_.bad_copies; }
  // Requires the step kAbort or kAborted.
  PlanFailure GetFailure() const;

 private:
  void Fail(const absl::Status& cause, PlanFailure::Kind kind);
  void AddPiece(NodeId node, BlockId block_id, proto::StripeCommit& commit) const;

  StripeId stripe_id_;
  JobId job_id_;
  Plan plan_;
  PlanBindings bindings_;
  Step step_ = Step::kOpen;
  PlanResult result_;
};

}  // namespace stripeline
