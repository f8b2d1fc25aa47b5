#include "gateway/storage/group_committer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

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

TEST(GroupCommitterTest, OnlyTheAppendsOfOneBlockWaitForEachOther) {
  std::function<void(const std::string&, uint64_t)> submit;
  std::vector<std::string> events;
  FakeCluster cluster({}, [&](const proto::MetaRequest& envelope) {
    proto::CommitAppendsRequest request;
    if (envelope.method() != request.GetDescriptor()->name()) return std::string();
    EXPECT_TRUE(request.ParseFromString(envelope.body()));
    std::string event = "received";
    for (const proto::BlockAppend& append : request.appends()) {
      absl::StrAppend(&event, " ", append.block().block_id(), append.previous_length());
    }
    events.push_back(event);
    if (events.size() == 1) {
      submit("a", 1);
      submit("b", 0);
    }
    return std::string();
  });
  GroupCommitter committer(cluster.loop().executor(), cluster.shared().meta.root());
  Event is_finished;
  int finished_count = 0;
  submit = [&](const std::string& block_id, uint64_t previous_length) {
    proto::CommitAppendsRequest request;
    request.add_appends()->mutable_block()->set_block_id(block_id);
    request.mutable_appends(0)->set_previous_length(previous_length);
    committer.Submit(request, [&](const auto& /*response*/) {
      if (++finished_count == 3) is_finished.Set();
    });
  };
  submit("a", 0);
  cluster.loop().Run(is_finished.Wait());
  EXPECT_THAT(events, testing::ElementsAre("received a0", "received b0", "received a1"));
}

}  // namespace
}  // namespace stripeline::gateway
