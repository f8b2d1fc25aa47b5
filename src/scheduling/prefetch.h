#pragma once

#include <cstddef>
#include <span>

namespace stripeline {

// Starts loading every cache line of `values`. The plans and links of a large cluster exceed the
// CPU's caches, and loads that are started together overlap. See journal/model.md.
template <typename Range>
void PrefetchRange(const Range& values) {
  constexpr size_t kCacheLineBytes = 64;
  const std::span<const std::byte> bytes = std::as_bytes(std::span(values));
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset]);
  }
}

}  // namespace stripeline
