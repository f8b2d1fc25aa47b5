#include <gtest/gtest.h>

#include "node/node_cluster_test_support.h"

namespace stripeline {
namespace {

constexpr CopyId kCopy(1, 2);
constexpr BlockId kBlock(3, 4);

class AppendServiceTest : public testing::Test {
 protected:
  using Result = absl::StatusOr<proto::AppendPieceResponse>;

  proto::AppendPieceRequest MakeRequest(uint64_t offset, uint64_t size) const {
    proto::AppendPieceRequest request;
    request.set_copy_id(kCopy.ToBytes());
    request.set_block_id(kBlock.ToBytes());
    request.set_offset(offset);
    request.set_crc32c(ComputeCrc32c(contents_.substr(offset, size)));
    return request;
  }

  Task<Result> Send(const proto::AppendPieceRequest& request, uint64_t size) {
    const auto payload = ByteBuffer(contents_.substr(request.offset(), size));
    return client_.Call<proto::AppendPieceResponse>(cluster_.GetAddress(0), request,
                                                    {.timeout = 60s, .payload = payload});
  }

  absl::Status Append(uint64_t offset, uint64_t size) {
    return cluster_.Run(Send(MakeRequest(offset, size), size)).status();
  }

  const std::string contents_ = MakeRandomBytes(kMiB, 1);
  NodeCluster cluster_{1, {}};
  RpcClient client_{cluster_.context(0).executors.customer, cluster_.context(0).tls};
};

TEST_F(AppendServiceTest, ConcurrentAppendsShareOneSync) {
  constexpr uint64_t kSize = 300'001;
  std::vector<Task<Result>> appends;
  for (uint64_t index = 0; index < 3; ++index) {
    proto::AppendPieceRequest request = MakeRequest(index * kSize, kSize);
    request.set_defer_sync(true);
    request.set_is_last(index == 2);
    appends.push_back(Send(request, kSize));
  }
  std::vector<uint64_t> synced_lengths;
  for (const Result& result : cluster_.Run(WhenAll(std::move(appends)))) {
    synced_lengths.push_back(result.value().synced_length());
  }
  EXPECT_EQ(synced_lengths, (std::vector{kSize, kSize, 3 * kSize}));
  EXPECT_EQ(cluster_.ReadCopy(0, kCopy, kBlock, kSize + 5).value(), contents_.substr(0, kSize + 5));
  EXPECT_TRUE(absl::IsFailedPrecondition(Append(3 * kSize, 1)));
}

TEST_F(AppendServiceTest, AnyErrorClosesTheCopyAndKeepsItsBytes) {
  EXPECT_TRUE(absl::IsFailedPrecondition(Append(10, 10)));
  ASSERT_TRUE(Append(0, 10).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(Append(5, 10)));
  EXPECT_TRUE(absl::IsFailedPrecondition(Append(10, 10)));
  EXPECT_TRUE(absl::IsAlreadyExists(Append(0, 20)));
  EXPECT_EQ(cluster_.ReadCopy(0, kCopy, kBlock, 10).value(), contents_.substr(0, 10));
}

TEST_F(AppendServiceTest, RejectsADamagedOrEmptyPayload) {
  EXPECT_TRUE(absl::IsDataLoss(cluster_.Run(Send(MakeRequest(0, 10), 11)).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(Append(0, 0)));
  EXPECT_TRUE(absl::IsNotFound(cluster_.ReadCopy(0, kCopy, kBlock, 1).status()));
}

TEST_F(AppendServiceTest, VerificationCoversTheRecordedPrefix) {
  ASSERT_TRUE(Append(0, 5000).ok() && Append(5000, 100).ok() && Append(5100, 5000).ok());
  proto::VerifyCopiesRequest request;
  for (const uint64_t length : {5100, 5100, 10'101}) {
    proto::SourceCopy& copy = *request.add_copies();
    copy.set_copy_id(kCopy.ToBytes());
    copy.set_block_id(kBlock.ToBytes());
    copy.set_length(length);
    copy.set_crc32c(ComputeCrc32c(contents_.substr(0, length)));
  }
  request.mutable_copies(1)->set_crc32c(1);
  const auto response = cluster_.Run(cluster_.Call<proto::VerifyCopiesResponse>(0, request));
  EXPECT_EQ(response->results(0).report().fingerprint(),
            ComputeFingerprint(contents_.substr(0, 5100)));
  EXPECT_TRUE(response->results(1).failure().has_bad_copy_id());
  EXPECT_TRUE(response->results(2).failure().has_bad_copy_id());
}

}  // namespace
}  // namespace stripeline
