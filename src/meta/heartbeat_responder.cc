#include "meta/heartbeat_responder.h"

#include "metadata/disk_state.h"

namespace stripeline {

absl::StatusOr<const proto::NodeRecord*> HeartbeatResponder::GetNode(const ReadSnapshot& snapshot,
                                                                     NodeId node_id) {
  const metadata::Reader state(*snapshot);
  if (snapshot_.lock() != snapshot) {
    snapshot_ = snapshot;
    const uint64_t topology_version = cluster_.topology_version();
    cluster_ = state.GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey);
    nodes_.Validate(cluster_);
    if (cluster_.topology_version() != topology_version) record_checksums_.clear();
    *response_.mutable_archiver() = state.GetOrDefault<proto::LeaseRecord>(metadata::kLeaseKey);
  }
  return nodes_.GetNode(state, node_id);
}

absl::StatusOr<std::string> HeartbeatResponder::Answer(const ReadSnapshot& snapshot,
                                                       const proto::NodeHeartbeatRequest& request) {
  const absl::StatusOr<const proto::NodeRecord*> node = GetNode(snapshot, request.node_id());
  if (node.ok() && (*node)->incarnation() == request.incarnation()) {
    const auto [checksum, is_new] = record_checksums_.try_emplace(request.node_id());
    if (is_new) checksum->second = ComputeRecordChecksum(**node);
    response_.set_record_checksum(checksum->second);
    response_.set_reconcile_request_count(CountReconcileRequests(cluster_, **node));
    return response_.SerializeAsString();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("NodeHeartbeatRequest: node_id=", request.node_id(), " has incarnation=",
                   node.ok() ? (*node)->incarnation() : 0, ", not ", request.incarnation()));
}

}  // namespace stripeline
