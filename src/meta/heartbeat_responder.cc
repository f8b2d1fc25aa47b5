#include "meta/heartbeat_responder.h"

namespace stripeline {

absl::StatusOr<std::string> HeartbeatResponder::Answer(const ReadSnapshot& snapshot,
                                                       const proto::NodeHeartbeatRequest& request) {
  const metadata::Reader state(*snapshot);
  if (snapshot_.lock() != snapshot) {
    snapshot_ = snapshot;
    nodes_.Validate(state);
    proto::NodeHeartbeatResponse response;
    *response.mutable_archiver() = state.GetOrDefault<proto::LeaseRecord>(metadata::kLeaseKey);
    response_ = response.SerializeAsString();
  }
  const absl::StatusOr<const proto::NodeRecord*> node = nodes_.GetNode(state, request.node_id());
  if (node.ok() && (*node)->incarnation() == request.incarnation()) return response_;
  return absl::FailedPreconditionError(
      absl::StrCat("NodeHeartbeatRequest: node_id=", request.node_id(), " has incarnation=",
                   node.ok() ? (*node)->incarnation() : 0, ", not ", request.incarnation()));
}

}  // namespace stripeline
