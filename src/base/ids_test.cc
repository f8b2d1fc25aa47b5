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

TEST(IdTest, NamesItsOwnerGroup) {
  for (const GroupId group : {0U, 1U, 7U, kMaxGroupCount - 1}) {
    const CopyId id = CopyId::Generate(group);
    EXPECT_EQ(id.GetOwnerGroup(), group);
    EXPECT_EQ(GetOwnerGroup(id.ToBytes()), group);
    EXPECT_NE(id, CopyId::Generate(group));
  }
  EXPECT_EQ(GetOwnerGroup(RawId::Generate().ToBytes()), kRootGroup);
  EXPECT_EQ(RawId().WithOwnerGroup(3).WithOwnerGroup(kRootGroup).GetOwnerGroup(), kRootGroup);
}

TEST(IdTest, KeepsTheStoredEncodingOfTheOwnerGroup) {
  EXPECT_EQ(BlockId::FromHex("0123456789abcdef9e3779b97f4a05ff")->GetOwnerGroup(), 5);
  EXPECT_EQ(BlockId::FromHex("0123456789abcdef9e3779b97f4b05ff")->GetOwnerGroup(), kRootGroup);
}

}  // namespace
}  // namespace stripeline
