#include "base/byte_buffer.h"

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/status.h"

namespace stripeline {

ByteBuffer::ByteBuffer(std::string bytes) : size_(bytes.size()) {
  const auto owner = std::make_shared<std::string>(std::move(bytes));
  data_ = {owner, owner->data()};
}

ByteBuffer ByteBuffer::Allocate(size_t size) {
  if (size == 0) return {};
  return {{AllocatePooled(size), [size](char* memory) { FreePooled(memory, size); }}, size};
}

ByteBuffer ByteBuffer::Slice(size_t offset, size_t length) const {
  STRIPELINE_CHECK(offset <= size_);
  return {{data_, data() + offset}, std::min(length, size_ - offset)};
}

}  // namespace stripeline
