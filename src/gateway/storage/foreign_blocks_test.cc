#include "gateway/storage/foreign_blocks.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

class ForeignBlockCacheTest : public testing::Test {
 protected:
  ForeignBlockCacheTest() {
    block_.set_block_id(BlockId::Generate().ToBytes());
    block_.set_length(1000);
    cache_.AddBlock(block_, now_);
    extent_.set_block_id(block_.block_id());
    extent_.set_offset(900);
    extent_.set_length(100);
  }

  const TimePoint now_ = Clock::now();
  ForeignBlockCache cache_;
  proto::BlockRecord block_;
  proto::Extent extent_;
};

TEST_F(ForeignBlockCacheTest, ARecordServesOnlyTheBytesThatItsBlockHad) {
  EXPECT_TRUE(cache_.FindBlock(extent_, now_));
  extent_.set_length(101);
  EXPECT_FALSE(cache_.FindBlock(extent_, now_));
  extent_.set_length(1);
  extent_.set_block_id(BlockId::Generate().ToBytes());
  EXPECT_FALSE(cache_.FindBlock(extent_, now_));
}

TEST_F(ForeignBlockCacheTest, ARecordExpires) {
  EXPECT_TRUE(cache_.FindBlock(extent_, now_ + ForeignBlockCache::kMaxAge));
  EXPECT_FALSE(cache_.FindBlock(extent_, now_ + ForeignBlockCache::kMaxAge + 1ms));
}

TEST_F(ForeignBlockCacheTest, OnlyAnOlderRecordIsErased) {
  EXPECT_FALSE(cache_.EraseIfOlder(block_.block_id(), now_));
  EXPECT_TRUE(cache_.EraseIfOlder(block_.block_id(), now_ + 1ms));
  EXPECT_FALSE(cache_.FindBlock(extent_, now_));
}

}  // namespace
}  // namespace stripeline::gateway
