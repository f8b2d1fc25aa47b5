#include "repair/scan_cache.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(ScanCacheTest, SpacesTheExpiryTimesOfEachNode) {
  constexpr TimePoint kStart{};
  ScanCache cache;
  cache.Add("first", /*node=*/0, {{.end = 4096}}, 8s, kStart);
  cache.Add("second", /*node=*/0, {}, 8s, kStart);
  cache.Add("absent", /*node=*/0, {}, 1ms, kStart);
  cache.Add("other_node", /*node=*/1, {}, 8s, kStart);
  proto::BlockRecord block;
  for (const char* copy_id : {"first", "second", "absent", "other_node"}) {
    block.add_copies()->set_copy_id(copy_id);
  }
  const ProtectionGroup group = ProtectionGroup::FromBlock(block);
  EXPECT_EQ(SumLengths(cache.FindResults(group, kStart).at("first")), 4096);
  EXPECT_EQ(cache.FindResults(group, kStart + 9s).size(), 4);
  EXPECT_EQ(cache.FindResults(group, kStart + 79s).size(), 3);
  EXPECT_EQ(cache.FindResults(group, kStart + 159s).size(), 1);
  EXPECT_EQ(cache.FindResults(group, kStart + 160s).size(), 0);
  cache.Remove("first");
  EXPECT_FALSE(cache.FindResults(group, kStart).contains("first"));
}

}  // namespace
}  // namespace stripeline
