#include "meta/node_authorization.h"

#include "base/ids.h"
#include "metadata/keys.h"
#include "metadata/state_machine.h"

namespace stripeline {
namespace {

template <typename Request>
absl::Status CheckNodeId(const KeyValueReader& store, const std::string& node_name,
                         const proto::MetaRequest& envelope) {
  ASSIGN_OR_RETURN(const auto request, metadata::ParseRequestBody<Request>(envelope));
  const std::optional<std::string> node_id =
      store.Get(metadata::MakeKey(metadata::Table::kNodeName, node_name));
  if (node_id && metadata::DecodeKeyInteger<NodeId>(*node_id) == request.node_id()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrCat(
      envelope.method(), ": node_id=", request.node_id(), " is not the ID of ", node_name));
}

}  // namespace

absl::Status AuthorizeNodeRequest(const KeyValueReader& store, const std::string& node_name,
                                  const proto::MetaRequest& request) {
  using metadata::IsMethod;
  if (IsMethod<proto::NodeHeartbeatRequest>(request)) {
    return CheckNodeId<proto::NodeHeartbeatRequest>(store, node_name, request);
  }
  if (IsMethod<proto::ListNodeCopiesRequest>(request)) {
    return CheckNodeId<proto::ListNodeCopiesRequest>(store, node_name, request);
  }
  if (IsMethod<proto::GetCopyDigestsRequest>(request)) {
    return CheckNodeId<proto::GetCopyDigestsRequest>(store, node_name, request);
  }
  if (IsMethod<proto::ReconcileNodeRequest>(request)) {
    return CheckNodeId<proto::ReconcileNodeRequest>(store, node_name, request);
  }
  if (IsMethod<proto::OfferFilesRequest>(request)) {
    return CheckNodeId<proto::OfferFilesRequest>(store, node_name, request);
  }
  if (IsMethod<proto::AttachDisksRequest>(request)) {
    return CheckNodeId<proto::AttachDisksRequest>(store, node_name, request);
  }
  if (IsMethod<proto::GetNodeRequest>(request)) {
    ASSIGN_OR_RETURN(const auto query, metadata::ParseRequestBody<proto::GetNodeRequest>(request));
    if (query.name() == node_name) return absl::OkStatus();
  }
  if (IsMethod<proto::RegisterNodeRequest>(request)) {
    ASSIGN_OR_RETURN(const auto registration,
                     metadata::ParseRequestBody<proto::RegisterNodeRequest>(request));
    if (registration.declaration().name() == node_name) return absl::OkStatus();
  }
  // MetaClient probes a member with this query.
  if (IsMethod<proto::GetLeaseRequest>(request)) return absl::OkStatus();
  if (IsMethod<proto::GetGroupDirectoryRequest>(request)) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrCat(request.method(), ": the certificate of ", node_name,
                   " permits only that node's registration, heartbeats and reconciliation"));
}

}  // namespace stripeline
