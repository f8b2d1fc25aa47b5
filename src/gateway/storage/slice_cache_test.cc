#include "gateway/storage/slice_cache.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

TEST(SliceCacheTest, EvictsTheLeastRecentlyUsedRange) {
  constexpr uint64_t kLength = 10'000;
  SliceCache cache(kLength * 5 / 2);
  cache.Insert("a", 0, std::string(kLength, 'a'));
  cache.Insert("b", 0, std::string(kLength, 'b'));
  ASSERT_TRUE(cache.Find("a", 0, kLength));
  cache.Insert("c", 0, std::string(kLength, 'c'));
  EXPECT_FALSE(cache.Find("b", 0, kLength));
  EXPECT_FALSE(cache.Find("a", 1, kLength));
  EXPECT_EQ(cache.Find("a", 0, kLength).value().view(), std::string(kLength, 'a'));
}

TEST(SliceCacheTest, JoinsOverlappingRangesAndMissesOnAGap) {
  SliceCache cache(10'000);
  cache.Insert("a", 2, "cd");
  cache.Insert("a", 6, "gh");
  EXPECT_FALSE(cache.Find("a", 3, 4));
  cache.Insert("a", 1, "bcdefg");
  EXPECT_EQ(cache.Find("a", 3, 4).value().view(), "defg");
  EXPECT_EQ(cache.Find("a", 1, 7).value().view(), "bcdefgh");
  EXPECT_FALSE(cache.Find("a", 0, 2));
  EXPECT_FALSE(cache.Find("a", 7, 2));
}

}  // namespace
}  // namespace stripeline::gateway
