#include "gateway/storage/lookup_batcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <string>
#include <vector>

#include "gateway/storage/fake_cluster_test_support.h"

namespace stripeline::gateway {
namespace {

class LookupBatcherTest : public testing::Test {
 protected:
  LookupBatcherTest() {
    cluster_.AddRack(/*uplink_rate=*/1);
    cluster_.AddNode(/*link_rate=*/1);
  }

  // Looks `count` keys up at once, and checks that each caller gets its own.
  void LookUpKeys(int count, uint32_t cluster_version, size_t key_bytes = 8) {
    cluster_.view().mutable_cluster()->set_format_version(cluster_version);
    Backend& backend = cluster_.StartBackend();
    const auto make_key = [&](int index) {
      return std::string(key_bytes, 'k') + std::to_string(index % key_count_);
    };
    std::vector<Task<absl::StatusOr<proto::LookupObjectResponse>>> lookups;
    for (int index = 0; index < count; ++index) {
      proto::LookupObjectRequest request;
      request.set_key(make_key(index));
      lookups.push_back(backend.LookUpObject(request));
    }
    const auto results = cluster_.loop().Run(WhenAll(std::move(lookups)));
    for (int index = 0; index < count; ++index) {
      EXPECT_EQ(results[index].value().object().key(), make_key(index));
    }
  }

  std::string ServeMeta(const proto::MetaRequest& envelope) {
    EXPECT_FALSE(IsLongQuery(MetaMethodKind::kQuery, envelope.body().size()));
    proto::LookupObjectsRequest request;
    const bool is_batch = envelope.method() == request.GetDescriptor()->name();
    EXPECT_TRUE(is_batch ? request.ParseFromString(envelope.body())
                         : request.add_lookups()->ParseFromString(envelope.body()));
    request_sizes_.push_back(request.lookups_size());
    proto::LookupObjectsResponse response;
    for (int index = 0; index < std::min(request.lookups_size(), max_result_count_); ++index) {
      response.add_results()->mutable_object()->set_key(request.lookups(index).key());
    }
    return is_batch ? response.SerializeAsString() : response.results(0).SerializeAsString();
  }

  // How the lookups are divided depends on the time between their arrivals.
  void ExpectBatches(int lookup_count, int max_batch_size) const {
    EXPECT_EQ(std::reduce(request_sizes_.begin(), request_sizes_.end()), lookup_count);
    EXPECT_THAT(request_sizes_, testing::Each(testing::Le(max_batch_size)));
    EXPECT_THAT(request_sizes_, testing::Contains(testing::Gt(1)));
  }

  int max_result_count_ = 1000;
  int key_count_ = 1000;
  std::vector<int> request_sizes_;
  FakeCluster cluster_{{}, std::bind_front(&LookupBatcherTest::ServeMeta, this)};
};

TEST_F(LookupBatcherTest, LookupsThatArriveDuringOneShareALaterRequest) {
  LookUpKeys(/*count=*/1000, /*cluster_version=*/3);
  ExpectBatches(/*lookup_count=*/1000, /*max_batch_size=*/32);
}

TEST_F(LookupBatcherTest, BatchesOfLongKeysStayShortQueries) {
  LookUpKeys(/*count=*/100, /*cluster_version=*/3, /*key_bytes=*/600);
  ExpectBatches(/*lookup_count=*/100, /*max_batch_size=*/3);
}

TEST_F(LookupBatcherTest, LookupsBeyondTheEndOfAResponseAreRepeatedAlone) {
  max_result_count_ = 2;
  LookUpKeys(/*count=*/100, /*cluster_version=*/3);
  EXPECT_THAT(request_sizes_, testing::Contains(testing::Gt(2)));
  const auto add_answered = [](int sum, int size) { return sum + std::min(size, 2); };
  EXPECT_EQ(std::accumulate(request_sizes_.begin(), request_sizes_.end(), 0, add_answered), 100);
}

TEST_F(LookupBatcherTest, EqualLookupsOfABatchAreSentOnce) {
  key_count_ = 3;
  LookUpKeys(/*count=*/1000, /*cluster_version=*/3);
  EXPECT_THAT(request_sizes_, testing::Each(testing::Le(key_count_)));
  EXPECT_LT(std::reduce(request_sizes_.begin(), request_sizes_.end()), 1000);
}

TEST_F(LookupBatcherTest, NothingIsBatchedUntilTheClusterIsUpgraded) {
  LookUpKeys(/*count=*/3, /*cluster_version=*/2);
  EXPECT_THAT(request_sizes_, testing::ElementsAre(1, 1, 1));
}

}  // namespace
}  // namespace stripeline::gateway
