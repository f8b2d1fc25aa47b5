#include "gateway/storage/slice_cache.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

TEST(SliceCacheTest, EvictsTheLeastRecentlyUsedSliceAndMatchesExactRanges) {
  constexpr uint64_t kLength = 10'000;
  SliceCache cache(kLength * 5 / 2);
  cache.Insert({"a", 0, kLength}, std::string(kLength, 'a'));
  cache.Insert({"b", 0, kLength}, std::string(kLength, 'b'));
  ASSERT_NE(cache.Find({"a", 0, kLength}), nullptr);
  cache.Insert({"c", 0, kLength}, std::string(kLength, 'c'));
  EXPECT_EQ(cache.Find({"b", 0, kLength}), nullptr);
  EXPECT_EQ(cache.Find({"a", 1, kLength}), nullptr);
  ASSERT_NE(cache.Find({"a", 0, kLength}), nullptr);
  EXPECT_EQ(*cache.Find({"a", 0, kLength}), std::string(kLength, 'a'));
}

}  // namespace
}  // namespace stripeline::gateway
