#include "gateway/storage/object_writer.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

TEST(ObjectWriterTest, AWriteOfUnknownSizeIsLimitedTo4GiB) {
  EXPECT_EQ(ComputeMaxWriteSize(64 * kMiB, /*is_size_known=*/false), 4 * kGiB);
  EXPECT_EQ(ComputeMaxWriteSize(256 * kKiB, /*is_size_known=*/false), kGiB);
  EXPECT_EQ(ComputeMaxWriteSize(64 * kMiB, /*is_size_known=*/true), 256 * kGiB);
}

}  // namespace
}  // namespace stripeline::gateway
