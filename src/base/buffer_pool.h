#pragma once

// The process's pool of large buffers. It hands out the most recently freed buffer of a size, on
// any thread, so bulk transfers reuse memory that is mapped and often still in the CPU's cache. See
// journal/buffers.md.

#include <cstddef>

#include "base/units.h"

namespace stripeline {

// Smaller requests go to the allocator.
inline constexpr size_t kMinPooledBytes = 32 * kKiB;
inline constexpr size_t kMaxIdlePoolBytes = 64 * kMiB;

// Returns uninitialized memory. It is page-aligned if `size` is at least kMinPooledBytes.
char* AllocatePooled(size_t size);
// `size` is that of the allocation.
void FreePooled(char* memory, size_t size);

// Frees the buffers that have been idle since the previous call.
void TrimBufferPool();
size_t GetIdlePoolBytes();

// Gives a container of bytes the pool's memory.
template <typename Value>
struct PoolAllocator {
  // NOLINTBEGIN(readability-identifier-naming): the standard chose the names.
  using value_type = Value;

  Value* allocate(size_t count) {
    return reinterpret_cast<Value*>(AllocatePooled(count * sizeof(Value)));
  }
  void deallocate(Value* memory, size_t count) {
    FreePooled(reinterpret_cast<char*>(memory), count * sizeof(Value));
  }
  // NOLINTEND(readability-identifier-naming)

  bool operator==(const PoolAllocator&) const = default;
};

}  // namespace stripeline
