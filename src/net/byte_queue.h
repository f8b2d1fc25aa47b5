#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <string_view>

#include "base/buffer_pool.h"

namespace stripeline {

// A contiguous FIFO of bytes.
using ByteQueue = boost::beast::basic_flat_buffer<PoolAllocator<char>>;

inline std::string_view ViewBytes(const ByteQueue& queue) {
  return {static_cast<const char*>(queue.data().data()), queue.size()};
}

inline void AppendBytes(ByteQueue& queue, std::string_view bytes) {
  queue.commit(bytes.copy(static_cast<char*>(queue.prepare(bytes.size()).data()), bytes.size()));
}

}  // namespace stripeline
