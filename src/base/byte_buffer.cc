#include "base/byte_buffer.h"

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/status.h"

namespace stripeline {

ByteBuffer::ByteBuffer(std::string bytes)
    : ByteBuffer(std::make_shared<const std::string>(std::move(bytes))) {}

ByteBuffer::ByteBuffer(const std::shared_ptr<const std::string>& bytes) {
  if (bytes) *this = {{bytes, const_cast<char*>(bytes->data())}, bytes->size()};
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
