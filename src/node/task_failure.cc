#include "node/task_failure.h"

#include <absl/strings/cord.h>

#include <utility>

namespace stripeline {
namespace {

constexpr const char* kCulpritPayload = "stripeline/culprit";

absl::Status AttachCulprit(absl::Status status, const proto::TaskFailure& culprit) {
  status.SetPayload(kCulpritPayload, absl::Cord(ToAbsl(culprit.SerializeAsString())));
  return status;
}

}  // namespace

absl::Status BlameSource(absl::Status status, const std::string& copy_id) {
  if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) return status;
  proto::TaskFailure culprit;
  culprit.set_bad_copy_id(copy_id);
  return AttachCulprit(std::move(status), culprit);
}

absl::Status BlameDisk(absl::Status status) {
  if (!absl::IsResourceExhausted(status)) return status;
  proto::TaskFailure culprit;
  culprit.set_disk_full(true);
  return AttachCulprit(std::move(status), culprit);
}

absl::Status BlamePeer(const absl::Status& status, const proto::TaskFlow& flow) {
  if (!absl::IsUnavailable(status)) return status;
  proto::TaskFailure culprit;
  culprit.set_peer_node_id(flow.peer_node_id());
  return AttachCulprit(AddContext(status, absl::StrFormat("flow_index=%d peer_node_id=%d",
                                                          flow.index(), flow.peer_node_id())),
                       culprit);
}

proto::TaskFailure ToTaskFailure(const absl::Status& status) {
  proto::TaskFailure failure;
  if (const auto culprit = status.GetPayload(kCulpritPayload)) {
    STRIPELINE_CHECK(failure.ParseFromString(std::string(*culprit)));
  }
  failure.set_code(static_cast<int>(status.code()));
  failure.set_message(std::string(status.message()));
  return failure;
}

}  // namespace stripeline
