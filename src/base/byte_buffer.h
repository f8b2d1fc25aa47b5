#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace stripeline {

// A range of reference-counted memory. Copies and slices share the bytes, and may live on different
// threads. Only the code that allocated a buffer writes to it, before it shares it.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): it takes over the string without a copy.
  ByteBuffer(std::string bytes);
  ByteBuffer(const ByteBuffer&) = default;
  ByteBuffer& operator=(const ByteBuffer&) = default;
  ByteBuffer(ByteBuffer&& other) noexcept { *this = std::move(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }
  ~ByteBuffer() = default;

  // Returns `size` uninitialized bytes from the buffer pool.
  static ByteBuffer Allocate(size_t size);

  // As std::string_view::substr. The slice keeps the whole allocation alive.
  ByteBuffer Slice(size_t offset, size_t length = std::string_view::npos) const;

  char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<char> span() const { return {data(), size_}; }
  std::string_view view() const { return {data(), size_}; }
  operator std::string_view() const { return view(); }  // NOLINT(google-explicit-constructor)

 private:
  ByteBuffer(std::shared_ptr<char> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

}  // namespace stripeline
