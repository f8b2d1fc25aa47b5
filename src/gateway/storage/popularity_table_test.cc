#include "gateway/storage/popularity_table.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/units.h"

namespace stripeline::gateway {
namespace {

class PopularityTableTest : public testing::Test {
 protected:
  PopularityTable::Request StartRequest(std::string_view key, int second, bool is_archived = false,
                                        uint64_t offset = 0) {
    return {table_, "bucket", key, offset, is_archived, TimePoint() + std::chrono::seconds(second)};
  }

 private:
  PopularityTable table_;
};

TEST_F(PopularityTableTest, OnlyFrequentRequestsMakeAnArchivedObjectPopular) {
  for (int second = 0; second < 60; ++second) {
    StartRequest("popular", second, /*is_archived=*/true);
    EXPECT_EQ(StartRequest("popular", second, /*is_archived=*/true).IsPopular(),
              second >= 3 && second != 4)
        << second;
    if (second % 3 == 0)
      EXPECT_FALSE(StartRequest("rare", second, /*is_archived=*/true).IsPopular());
  }
}

TEST_F(PopularityTableTest, SerialRequestsNeverMakeAReplicatedObjectPopular) {
  for (int index = 0; index < 1000; ++index) EXPECT_FALSE(StartRequest("key", 0).IsPopular());
}

TEST_F(PopularityTableTest, ConcurrentRequestsMakeAnObjectPopularUntilRequestsBecomeRare) {
  std::vector<PopularityTable::Request> requests;
  for (int count = 1; count <= PopularityTable::kPopularConcurrency; ++count) {
    requests.push_back(StartRequest("key", 0));
    EXPECT_EQ(requests[0].IsPopular(), count == PopularityTable::kPopularConcurrency);
  }
  requests.clear();
  for (int index = 0; index < 100; ++index) EXPECT_TRUE(StartRequest("key", index / 4).IsPopular());
  EXPECT_FALSE(StartRequest("key", 60).IsPopular());
}

TEST_F(PopularityTableTest, LongDownloadsStayPopularWithoutNewRequests) {
  std::vector<PopularityTable::Request> requests;
  while (requests.size() < PopularityTable::kPopularConcurrency) {
    requests.push_back(StartRequest("key", 0));
  }
  StartRequest("other", 60);
  EXPECT_TRUE(requests[0].IsPopular());
}

TEST_F(PopularityTableTest, TheRangesOfAParallelDownloadDoNotMakeAnObjectPopular) {
  std::vector<PopularityTable::Request> requests;
  for (uint64_t index = 0; index < 20; ++index) {
    requests.push_back(StartRequest("key", 0, /*is_archived=*/false, index * 8 * kMiB));
    EXPECT_FALSE(requests.back().IsPopular());
  }
}

}  // namespace
}  // namespace stripeline::gateway
