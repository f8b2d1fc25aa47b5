#include "meta/peer_versions.h"

#include <gtest/gtest.h>

#include "base/version.h"
#include "metadata/keys.h"

namespace stripeline {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;

TEST(PeerVersionTableTest, WaitsForEachExpectedProcessUntilTheTimeout) {
  PeerVersionTable table;
  table.RecordPeer("a", kProtocolVersion, kStartTime);
  EXPECT_EQ(table.GetLowestVersion({"a"}, kStartTime, kStartTime), kProtocolVersion);
  EXPECT_EQ(table.GetLowestVersion({"a", "b"}, kStartTime, kStartTime + 599s),
            kPreviousProtocolVersion);
  EXPECT_EQ(table.GetLowestVersion({"a", "b"}, kStartTime, kStartTime + 601s), kProtocolVersion);
}

TEST(PeerVersionTableTest, CountsSilentProcessUntilItsUpgradeOrTimeout) {
  PeerVersionTable table;
  table.RecordPeer("unconfigured", kPreviousProtocolVersion, kStartTime);
  EXPECT_EQ(table.GetLowestVersion({}, kStartTime, kStartTime + 9min), kPreviousProtocolVersion);
  EXPECT_EQ(table.GetLowestVersion({}, kStartTime, kStartTime + 11min), kProtocolVersion);
  table.RecordPeer("unconfigured", kProtocolVersion, kStartTime + 1s);
  EXPECT_EQ(table.GetLowestVersion({}, kStartTime, kStartTime + 1s), kProtocolVersion);
}

TEST(PeerVersionTableTest, MergeKeepsTheLatestRequestOfEachProcess) {
  const TimePoint now = kStartTime + 10s;
  PeerVersionTable earlier;
  earlier.RecordPeer("a", kPreviousProtocolVersion, kStartTime);
  PeerVersionTable later;
  later.RecordPeer("a", kProtocolVersion, kStartTime + 1s);
  later.MergePeers(earlier.ListPeers(now), now);
  EXPECT_EQ(later.GetLowestVersion({"a"}, kStartTime, now), kProtocolVersion);
  earlier.MergePeers(later.ListPeers(now), now);
  EXPECT_EQ(earlier.GetLowestVersion({"a"}, kStartTime, now), kProtocolVersion);
}

class ReleaseFilterTest : public testing::Test {
 protected:
  bool IsAccepted(const std::string& peer_name, const google::protobuf::Message& body) {
    proto::MetaRequest request;
    request.set_method(body.GetDescriptor()->name());
    request.set_body(body.SerializeAsString());
    return filter_.CheckRequest(store_, peer_name, request).ok();
  }

  MemoryKeyValueStore store_;
  ReleaseFilter filter_;
};

TEST_F(ReleaseFilterTest, RefusesGatewayFromItsUnpagedPollUntilAPagedOne) {
  proto::GetClusterViewRequest poll;
  EXPECT_FALSE(IsAccepted("gateway0", poll));
  EXPECT_FALSE(IsAccepted("gateway0", proto::CommitWriteRequest()));
  EXPECT_TRUE(IsAccepted("gateway1", proto::CommitWriteRequest()));
  poll.set_is_paged(true);
  EXPECT_TRUE(IsAccepted("gateway0", poll));
  EXPECT_TRUE(IsAccepted("gateway0", proto::CommitWriteRequest()));
}

TEST_F(ReleaseFilterTest, RefusesNodeByItsDeclaredRelease) {
  for (const std::string release : {"", "0.2.0", "0.2.1"}) {
    proto::RegisterNodeRequest registration;
    registration.mutable_declaration()->set_version(release);
    EXPECT_EQ(IsAccepted("starting", registration), release == "0.2.1");

    proto::NodeRecord node;
    *node.mutable_declaration() = registration.declaration();
    store_.Put(metadata::MakeKey(metadata::Table::kNode, uint32_t{0}), node.SerializeAsString());
    EXPECT_EQ(IsAccepted("running", proto::NodeHeartbeatRequest()), release == "0.2.1");
  }
}

}  // namespace
}  // namespace stripeline
