#include "archival/plan_result.h"

#include <algorithm>
#include <string>
#include <utility>

#include "metadata/copy_messages.h"

namespace stripeline {
namespace {

using Kind = PlanFailure::Kind;

Kind GetKindWithoutOrigin(const absl::Status& status) {
  const bool is_interruption = absl::IsCancelled(status) || absl::IsAborted(status) ||
                               absl::IsFailedPrecondition(status) || absl::IsNotFound(status);
  return is_interruption ? Kind::kInterrupted : Kind::kTaskError;
}

PlanFailure ConvertTaskFailure(NodeId node, const proto::TaskFailure& failure) {
  const auto code = static_cast<absl::StatusCode>(failure.code());
  const absl::Status status(code == absl::StatusCode::kOk ? absl::StatusCode::kUnknown : code,
                            failure.message());
  switch (failure.origin_case()) {
    case proto::TaskFailure::kBadCopyId:
      return {.status = status, .kind = Kind::kBadCopy, .node = node};
    case proto::TaskFailure::kPeerNodeId:
      return {.status = status,
              .kind = Kind::kFlowBroken,
              .node = failure.peer_node_id(),
              .reporting_node = node};
    case proto::TaskFailure::kDiskFull:
      return {.status = status, .kind = Kind::kTaskError, .node = node};
    case proto::TaskFailure::kDiskFault:
      return {.status = status, .kind = Kind::kDiskFault, .node = node};
    case proto::TaskFailure::ORIGIN_NOT_SET:
      break;
  }
  return {.status = status, .kind = GetKindWithoutOrigin(status), .node = node};
}

template <typename Copy>
absl::Status CollectReport(NodeId node, const Copy& copy, const proto::RunTaskResponse& response,
                           PlanResult& result) {
  const std::string& copy_id = copy.copy_id();
  const auto report = std::ranges::find(response.reports(), copy_id, &proto::CopyReport::copy_id);
  if (report == response.reports().end()) {
    return absl::InternalError("RunTask: the response lacks a copy: copy_id=" + EncodeHex(copy_id));
  }
  result.copies.push_back(MakeVerifiedCopy(copy, node, response.incarnation(), *report));
  return absl::OkStatus();
}

absl::Status CollectReports(NodeId node, const proto::NodeTask& task,
                            const proto::RunTaskResponse& response, PlanResult& result) {
  for (const proto::OutputCopy& output : task.outputs()) {
    RETURN_IF_ERROR(CollectReport(node, output, response, result));
  }
  for (const uint32_t index : task.verified_source_indexes()) {
    const proto::SourceCopy& source = task.sources(static_cast<int>(index));
    RETURN_IF_ERROR(CollectReport(node, source, response, result));
  }
  return absl::OkStatus();
}

}  // namespace

NodeId PlanFailure::GetFailedNode() const {
  const bool is_node_at_fault = kind == Kind::kFlowBroken || kind == Kind::kTimeout ||
                                kind == Kind::kTaskError || kind == Kind::kDiskFault ||
                                kind == Kind::kNodeLost;
  return is_node_at_fault ? node : kNoNode;
}

bool PlanFailure::CanRecur() const {
  return kind != Kind::kInterrupted && kind != Kind::kNodeLost && kind != Kind::kCancelled;
}

PlanFailure MakeLostNodeFailure(NodeId node, const absl::Status& cause) {
  return {.status = cause, .kind = Kind::kNodeLost, .node = node};
}

PlanFailure MakeRefusalFailure(NodeId node, const absl::Status& refusal) {
  return {.status = refusal, .kind = GetKindWithoutOrigin(refusal), .node = node};
}

PlanFailure MakeTimeoutFailure(NodeId node) {
  return {.status = absl::DeadlineExceededError("RunTask: the task did not finish in time"),
          .kind = Kind::kTimeout,
          .node = node};
}

void PlanResult::AddFailure(PlanFailure candidate) {
  if (!failure || candidate.kind > failure->kind) failure = std::move(candidate);
}

std::optional<PlanFailure> CollectTaskResponse(NodeId node, const proto::NodeTask& task,
                                               const proto::RunTaskResponse& response,
                                               PlanResult& result) {
  if (response.has_failure()) {
    if (response.failure().has_bad_copy_id()) {
      result.bad_copies.push_back(MakeCopyLocation(node, response.failure().bad_copy_id()));
    }
    return ConvertTaskFailure(node, response.failure());
  }
  const absl::Status status = CollectReports(node, task, response, result);
  if (status.ok()) return std::nullopt;
  return PlanFailure{.status = status, .kind = Kind::kTaskError, .node = node};
}

}  // namespace stripeline
