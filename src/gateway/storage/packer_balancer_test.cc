#include "gateway/storage/packer_balancer.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

constexpr uint64_t kFullLoadBytes = PackerBalancer::kFullLoadBytes;

TEST(PackerBalancerTest, BucketUsesFurtherPackersOnlyWhileItsFirstIsFull) {
  PackerBalancer balancer(8);
  const auto small = balancer.AssignWrite("photos", "", 1);
  {
    const auto large = balancer.AssignWrite("photos", "", kFullLoadBytes);
    EXPECT_EQ(large.packer_index(), small.packer_index());
    const auto spilled = balancer.AssignWrite("photos", "", 1);
    EXPECT_NE(spilled.packer_index(), small.packer_index());
    EXPECT_EQ(balancer.AssignWrite("photos", "", 1).packer_index(), spilled.packer_index());
  }
  EXPECT_EQ(balancer.AssignWrite("photos", "", 1).packer_index(), small.packer_index());
}

TEST(PackerBalancerTest, LeastLoadedPackerIsChosenWhenAllAreFull) {
  PackerBalancer balancer(2);
  const auto first = balancer.AssignWrite("photos", "", 3 * kFullLoadBytes);
  const auto second = balancer.AssignWrite("photos", "", 2 * kFullLoadBytes);
  const auto third = balancer.AssignWrite("photos", "", 2 * kFullLoadBytes);
  EXPECT_EQ(third.packer_index(), second.packer_index());
  EXPECT_EQ(balancer.AssignWrite("photos", "", 1).packer_index(), first.packer_index());
}

TEST(PackerBalancerTest, PartsOfAnUploadStayOnAFullPacker) {
  PackerBalancer balancer(8);
  const auto first = balancer.AssignWrite("videos", "upload", 8 * kFullLoadBytes);
  EXPECT_EQ(balancer.AssignWrite("videos", "upload", 1).packer_index(), first.packer_index());
}

}  // namespace
}  // namespace stripeline::gateway
