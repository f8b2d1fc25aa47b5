#include "meta/heartbeat_responder.h"

#include "metadata/disk_state.h"

namespace stripeline {

const HeartbeatResponder::CachedNode* HeartbeatResponder::FindNode(const ReadSnapshot& snapshot,
                                                                   NodeId node_id) {
  const metadata::Reader state(*snapshot);
  if (snapshot_.lock() != snapshot) {
    snapshot_ = snapshot;
    cluster_ = state.GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey);
    response_.set_group_count(cluster_.group_count());
    *response_.mutable_archiver() = state.GetOrDefault<proto::LeaseRecord>(metadata::kLeaseKey);
  }
  const auto entry = nodes_.find(node_id);
  if (entry != nodes_.end() && entry->second.topology_version == cluster_.topology_version()) {
    return &entry->second;
  }
  // While many nodes restart, the version changes all the time and most records do not.
  std::optional<std::string> bytes = snapshot->Get(MakeKey(metadata::Table::kNode, node_id));
  if (!bytes) return nullptr;
  CachedNode& node = nodes_[node_id];
  if (node.record_bytes.empty() || node.record_bytes != *bytes) {
    node.record_bytes = *std::move(bytes);
    node.record = state.GetNode(node_id).value();
    node.checksum = ComputeRecordChecksum(node.record);
  }
  node.topology_version = cluster_.topology_version();
  return &node;
}

absl::StatusOr<std::string> HeartbeatResponder::Answer(const ReadSnapshot& snapshot,
                                                       const proto::NodeHeartbeatRequest& request) {
  const CachedNode* node = FindNode(snapshot, request.node_id());
  if (node != nullptr && node->record.incarnation() == request.incarnation()) {
    response_.set_record_checksum(node->checksum);
    response_.set_reconcile_request_count(CountReconcileRequests(cluster_, node->record));
    return response_.SerializeAsString();
  }
  return absl::FailedPreconditionError(absl::StrCat(
      "NodeHeartbeatRequest: node_id=", request.node_id(), " has incarnation=",
      node != nullptr ? node->record.incarnation() : 0, ", not ", request.incarnation()));
}

}  // namespace stripeline
