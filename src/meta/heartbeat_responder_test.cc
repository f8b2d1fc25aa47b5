#include "meta/heartbeat_responder.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

// Returns a store with node 0, whose topology version and lease epoch equal `incarnation`.
ReadSnapshot MakeSnapshot(uint64_t incarnation) {
  auto store = std::make_shared<MemoryKeyValueStore>();
  proto::ClusterRecord cluster;
  cluster.set_topology_version(incarnation);
  store->Put(std::string(metadata::kClusterKey), cluster.SerializeAsString());
  proto::NodeRecord node;
  node.set_incarnation(incarnation);
  store->Put(MakeKey(metadata::Table::kNode, NodeId{0}), node.SerializeAsString());
  proto::LeaseRecord lease;
  lease.set_epoch(incarnation);
  store->Put(std::string(metadata::kLeaseKey), lease.SerializeAsString());
  return store;
}

TEST(HeartbeatResponderTest, FollowsANewIncarnationAndLeader) {
  HeartbeatResponder responder;
  proto::NodeHeartbeatRequest request;
  request.set_incarnation(1);
  EXPECT_TRUE(responder.Answer(MakeSnapshot(1), request).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(responder.Answer(MakeSnapshot(2), request).status()));

  request.set_incarnation(2);
  const std::string bytes = responder.Answer(MakeSnapshot(2), request).value();
  EXPECT_EQ(metadata::ParseRecord<proto::NodeHeartbeatResponse>(bytes).archiver().epoch(), 2);
  request.set_node_id(1);
  EXPECT_TRUE(absl::IsFailedPrecondition(responder.Answer(MakeSnapshot(2), request).status()));
}

}  // namespace
}  // namespace stripeline
