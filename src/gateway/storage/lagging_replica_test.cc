// Writes while nodes are late but do not fail.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coding/checksum.h"
#include "gateway/storage/fake_cluster_test_support.h"
#include "gateway/storage/object_writer.h"
#include "gateway/storage/packer.h"
#include "tests/support/test_data.h"

namespace stripeline::gateway {
namespace {

constexpr int kNodeCount = 6;
constexpr double kLinkRate = 1e12;

class LaggingReplicaTest : public testing::Test {
 protected:
  LaggingReplicaTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      cluster_.AddRack(kLinkRate);
      RpcServer& server = cluster_.AddNode(kLinkRate);
      server.Register<proto::AppendPieceRequest>(
          std::bind_front(&LaggingReplicaTest::ServeAppend, this));
      server.Register<proto::ReadPieceRequest>(
          std::bind_front(&LaggingReplicaTest::ServeRead, this));
    }
  }

  void Start(uint64_t stored_bytes) {
    cluster_.view().mutable_space()->set_replicated_bytes(stored_bytes);
    cluster_.StartBackend();
    packer_.emplace(cluster_.shared());
  }

  Task<absl::Status> PutObject(std::string bytes) {
    proto::CommitWriteRequest destination;
    destination.set_bucket("bucket");
    destination.set_key("key");
    ObjectWriter writer(cluster_.StartBackend(), destination, bytes.size());
    while (!writer.is_finished()) {
      const auto slice = co_await writer.AllocateSlice();
      bytes.copy(slice.bytes.data(), slice.bytes.size(), writer.written_bytes());
      CO_RETURN_IF_ERROR(co_await writer.AppendSlice(slice));
    }
    co_return (co_await writer.Commit(std::string(16, 0), {})).status();
  }

  // Returns the block that holds the new object.
  std::string PutSmallObject() {
    EXPECT_EQ(cluster_.loop().Run(PutObject("small")), absl::OkStatus());
    return last_write_.frames(0).block_id();
  }

  std::string ServeMeta(const proto::MetaRequest& envelope) {
    if (envelope.method() == proto::CommitWriteRequest::descriptor()->name()) {
      EXPECT_TRUE(last_write_.ParseFromString(envelope.body()));
    }
    // Every other response is empty; to LookupBlocks that means that the block does not exist.
    if (envelope.method() != proto::CommitAppendsRequest::descriptor()->name()) return "";
    proto::CommitAppendsRequest request;
    EXPECT_TRUE(request.ParseFromString(envelope.body()));
    for (const proto::BlockAppend& append : request.appends()) {
      EXPECT_FALSE(sealed_block_ids_.contains(append.block().block_id()));
      EXPECT_EQ(
          std::exchange(committed_lengths_[append.block().block_id()], append.block().length()),
          append.previous_length());
      for (const proto::SyncedCopy& copy : append.block().copies()) {
        EXPECT_GE(files_[copy.copy_id()].size(), append.block().length());
      }
    }
    sealed_block_ids_.insert(request.sealed_block_ids().begin(), request.sealed_block_ids().end());
    proto::CommitAppendsResponse response;
    for (const proto::CommitWriteRequest& write : request.writes()) {
      last_write_ = write;
      response.add_results()->mutable_change();
    }
    return response.SerializeAsString();
  }

  // The first copy to reach `lag_offset_` holds its appends back until `is_lag_over_` is set.
  Task<absl::StatusOr<proto::AppendPieceResponse>> ServeAppend(proto::AppendPieceRequest request,
                                                               ServerCall& call) {
    if (lagging_copy_id_.empty() && request.offset() >= lag_offset_) {
      lagging_copy_id_ = request.copy_id();
    }
    if (request.copy_id() == lagging_copy_id_) co_await is_lag_over_.Wait();
    std::string& file = files_[request.copy_id()];
    EXPECT_EQ(file.size(), request.offset());
    file += call.request_payload.view();
    proto::AppendPieceResponse response;
    response.set_synced_length(file.size());
    co_return response;
  }

  // Every copy is late: the answers come long after the gateway has asked all three.
  Task<absl::StatusOr<proto::ReadPieceResponse>> ServeRead(proto::ReadPieceRequest request,
                                                           ServerCall& call) {
    co_await Sleep(300ms);
    const std::string bytes =
        files_.at(request.copy_id()).substr(request.offset(), request.length());
    proto::ReadPieceResponse response;
    response.set_chunk_checksums(ComputeChunkChecksums(
        BlockId::FromBytes(request.block_id()).value(), request.offset(), bytes));
    call.response_payload = bytes;
    co_return response;
  }

  uint64_t lag_offset_ = UINT64_MAX;
  std::string lagging_copy_id_;
  Event is_lag_over_;
  std::map<std::string, std::string> files_;  // By copy ID.
  std::map<std::string, uint64_t> committed_lengths_;
  std::set<std::string> sealed_block_ids_;
  proto::CommitWriteRequest last_write_;
  FakeCluster cluster_{{}, std::bind_front(&LaggingReplicaTest::ServeMeta, this)};
  std::optional<Packer> packer_;
};

TEST_F(LaggingReplicaTest, DedicatedBlockStaysWholeAlthoughAllCopiesOfItsPrefixAreLate) {
  Start(/*stored_bytes=*/kGiB);
  lag_offset_ = 4 * kMiB;
  const std::string bytes = MakeRandomBytes(5 * kMiB, 1);
  ASSERT_EQ(cluster_.loop().Run(PutObject(bytes)), absl::OkStatus());
  ASSERT_EQ(last_write_.blocks_size(), 1);
  for (const proto::SyncedCopy& copy : last_write_.blocks(0).copies()) {
    EXPECT_NE(copy.copy_id(), lagging_copy_id_);
    EXPECT_TRUE(files_[copy.copy_id()] == bytes);
  }
}

TEST_F(LaggingReplicaTest, PackedBlockTakesObjectsAgainOnceItsReplicaHasCaughtUp) {
  Start(/*stored_bytes=*/kGiB);
  const std::string first_block_id = PutSmallObject();
  lag_offset_ = 1;
  EXPECT_NE(PutSmallObject(), first_block_id);
  is_lag_over_.Set();
  while (PutSmallObject() != first_block_id) {
    ASSERT_THAT(sealed_block_ids_, testing::Not(testing::Contains(first_block_id)));
    cluster_.loop().Run(Sleep(100ms));
  }
}

TEST_F(LaggingReplicaTest, FirstLoadThroughManyGatewaysWritesLargeBlocks) {
  cluster_.config().gateways.resize(256);
  Start(/*stored_bytes=*/0);
  ASSERT_EQ(cluster_.loop().Run(PutObject(MakeRandomBytes(4 * kMiB, 1))), absl::OkStatus());
  EXPECT_EQ(last_write_.blocks_size(), 1);
  cluster_.config().gateways.resize(1);
  ASSERT_EQ(cluster_.loop().Run(PutObject(MakeRandomBytes(4 * kMiB, 1))), absl::OkStatus());
  EXPECT_EQ(last_write_.blocks_size(), 4);
}

}  // namespace
}  // namespace stripeline::gateway
