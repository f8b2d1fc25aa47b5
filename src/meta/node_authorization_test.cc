#include "meta/node_authorization.h"

#include <gtest/gtest.h>

#include "metadata/keys.h"

namespace stripeline {
namespace {

constexpr NodeId kOwnNodeId = 7;

template <typename Request>
absl::StatusCode Authorize(const Request& request, const std::string& node_name = "r0n0") {
  MemoryKeyValueStore store;
  std::string encoded_id;
  metadata::AppendKeyPart(encoded_id, kOwnNodeId);
  store.Put(metadata::MakeKey(metadata::Table::kNodeName, std::string("r0n0")), encoded_id);
  proto::MetaRequest envelope;
  envelope.set_method(Request::descriptor()->name());
  envelope.set_body(request.SerializeAsString());
  return AuthorizeNodeRequest(store, node_name, envelope).code();
}

template <typename Request>
void ExpectOnlyOwnNodeId() {
  Request request;
  request.set_node_id(kOwnNodeId);
  EXPECT_EQ(Authorize(request), absl::StatusCode::kOk);
  EXPECT_EQ(Authorize(request, "unregistered"), absl::StatusCode::kFailedPrecondition);
  request.set_node_id(kOwnNodeId + 1);
  EXPECT_EQ(Authorize(request), absl::StatusCode::kFailedPrecondition);
}

TEST(NodeAuthorizationTest, PermitsOnlyTheOwnNodeId) {
  ExpectOnlyOwnNodeId<proto::NodeHeartbeatRequest>();
  ExpectOnlyOwnNodeId<proto::ListNodeCopiesRequest>();
  ExpectOnlyOwnNodeId<proto::ReconcileNodeRequest>();
}

TEST(NodeAuthorizationTest, PermitsOnlyTheOwnRegistration) {
  proto::RegisterNodeRequest request;
  request.mutable_declaration()->set_name("r0n1");
  EXPECT_EQ(Authorize(request, "r0n1"), absl::StatusCode::kOk);
  EXPECT_EQ(Authorize(request, "r0n0"), absl::StatusCode::kPermissionDenied);
}

TEST(NodeAuthorizationTest, DeniesOtherMethods) {
  EXPECT_EQ(Authorize(proto::DeleteObjectsRequest()), absl::StatusCode::kPermissionDenied);
  EXPECT_EQ(Authorize(proto::ListObjectsRequest()), absl::StatusCode::kPermissionDenied);
  EXPECT_EQ(Authorize(proto::ReportBadCopiesRequest()), absl::StatusCode::kPermissionDenied);
}

}  // namespace
}  // namespace stripeline
