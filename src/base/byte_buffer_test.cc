#include "base/byte_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/buffer_pool.h"

namespace stripeline {
namespace {

class ByteBufferTest : public testing::Test {
 protected:
  ByteBufferTest() {
    TrimBufferPool();
    TrimBufferPool();
  }
};

TEST_F(ByteBufferTest, SliceKeepsTheAllocationOutOfThePool) {
  ByteBuffer buffer = ByteBuffer::Allocate(kMiB);
  std::ranges::fill(buffer.span(), 'a');
  buffer.data()[11] = 'b';
  ByteBuffer slice = buffer.Slice(10, 3);
  buffer = {};
  EXPECT_EQ(GetIdlePoolBytes(), 0);
  EXPECT_EQ(slice.view(), "aba");
  EXPECT_EQ(slice.Slice(1).view(), "ba");
  slice = {};
  EXPECT_EQ(GetIdlePoolBytes(), kMiB);
}

TEST_F(ByteBufferTest, ReusesAlignedMemoryOfASimilarSize) {
  for (const size_t size : {kMinPooledBytes + 1, kMiB + 1, (4 * kMiB) + 1}) {
    const auto address = reinterpret_cast<uintptr_t>(ByteBuffer::Allocate(size).data());
    const ByteBuffer buffer = ByteBuffer::Allocate(size + 4000);
    std::ranges::fill(buffer.span(), 'a');
    EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()), address);
    EXPECT_EQ(address % 4096, 0);
  }
}

TEST_F(ByteBufferTest, PoolIsBoundedAndKeepsOnlyWhatIsReused) {
  std::vector<ByteBuffer> buffers(2 * kMaxIdlePoolBytes / kMiB);
  for (ByteBuffer& buffer : buffers) buffer = ByteBuffer::Allocate(kMiB);
  buffers.clear();
  TrimBufferPool();
  EXPECT_EQ(GetIdlePoolBytes(), kMaxIdlePoolBytes);
  ByteBuffer::Allocate(kMiB);
  TrimBufferPool();
  EXPECT_EQ(GetIdlePoolBytes(), kMiB);
  TrimBufferPool();
  EXPECT_EQ(GetIdlePoolBytes(), 0);
}

}  // namespace
}  // namespace stripeline
