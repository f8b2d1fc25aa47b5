#include "node/task_failure.h"

#include <absl/strings/cord.h>

#include <utility>

#include "store/piece_store.h"

namespace stripeline {
namespace {

constexpr const char* kOriginPayload = "stripeline/origin";

absl::Status AttachOrigin(absl::Status status, const proto::TaskFailure& origin) {
  status.SetPayload(kOriginPayload, absl::Cord(ToAbsl(origin.SerializeAsString())));
  return status;
}

}  // namespace

absl::Status AttributeToSource(absl::Status status, const std::string& copy_id) {
  if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) return status;
  proto::TaskFailure origin;
  origin.set_bad_copy_id(copy_id);
  return AttachOrigin(std::move(status), origin);
}

absl::Status AttributeToDisk(absl::Status status) {
  if (status.ok() || IsDeletedCopy(status)) return status;
  proto::TaskFailure origin;
  if (absl::IsResourceExhausted(status)) {
    origin.set_disk_full(true);
  } else {
    origin.set_disk_fault(true);
  }
  return AttachOrigin(std::move(status), origin);
}

absl::Status AttributeToPeer(const absl::Status& status, const proto::TaskFlow& flow) {
  if (!absl::IsUnavailable(status)) return status;
  proto::TaskFailure origin;
  origin.set_peer_node_id(flow.peer_node_id());
  return AttachOrigin(AddContext(status, absl::StrFormat("flow_index=%d peer_node_id=%d",
                                                         flow.index(), flow.peer_node_id())),
                      origin);
}

proto::TaskFailure ToTaskFailure(const absl::Status& status) {
  proto::TaskFailure failure;
  if (const auto origin = status.GetPayload(kOriginPayload)) {
    STRIPELINE_CHECK(failure.ParseFromString(std::string(*origin)));
  }
  failure.set_code(static_cast<int>(status.code()));
  failure.set_message(std::string(status.message()));
  return failure;
}

}  // namespace stripeline
