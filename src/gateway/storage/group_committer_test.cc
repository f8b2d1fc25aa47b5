#include "gateway/storage/group_committer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/storage/fake_cluster_test_support.h"

namespace stripeline::gateway {
namespace {

TEST(GroupCommitterTest, SealedBlocksKeepTheirAcknowledgedLengths) {
  proto::CommitAppendsRequest received;
  FakeCluster cluster({}, [&](const proto::MetaRequest& envelope) {
    if (envelope.method() == received.GetDescriptor()->name()) {
      EXPECT_TRUE(received.ParseFromString(envelope.body()));
    }
    return std::string();
  });
  GroupCommitter committer(cluster.loop().executor(), cluster.shared().meta.root());
  Event is_finished;
  for (const uint64_t length : {100, 200}) {
    proto::CommitAppendsRequest request;
    request.add_sealed_block_ids(BlockId::Generate().ToBytes());
    request.add_sealed_lengths(length);
    committer.Submit(request, [&](const auto& /*response*/) { is_finished.Set(); });
  }
  cluster.loop().Run(is_finished.Wait());
  EXPECT_EQ(received.sealed_block_ids_size(), 2);
  EXPECT_THAT(received.sealed_lengths(), testing::ElementsAre(100, 200));
}

}  // namespace
}  // namespace stripeline::gateway
