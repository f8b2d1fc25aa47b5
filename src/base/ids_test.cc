#include "base/ids.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(IdTest, EncodingsRoundTripAndAreBigEndian) {
  const BlockId id = BlockId::Generate();
  EXPECT_NE(id, BlockId::Generate());
  EXPECT_EQ(BlockId::FromBytes(id.ToBytes()).value(), id);
  EXPECT_EQ(BlockId::FromHex(id.ToHex()).value(), id);
  EXPECT_EQ(BlockId(1, 0xff).ToHex(), "000000000000000100000000000000ff");
}

TEST(IdTest, RejectsWrongLengthAndDigits) {
  EXPECT_FALSE(BlockId::FromBytes("short").ok());
  EXPECT_FALSE(BlockId::FromHex("abc").ok());
  EXPECT_FALSE(BlockId::FromHex(std::string(32, 'g')).ok());
}

}  // namespace
}  // namespace stripeline
