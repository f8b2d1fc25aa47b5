#include "base/buffer_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <map>
#include <memory>
#include <mutex>
#include <new>
#include <utility>
#include <vector>

namespace stripeline {
namespace {

constexpr std::align_val_t kPageAlignment{4 * kKiB};
constexpr size_t kHugePageBytes = 2 * kMiB;
constexpr size_t kSizesPerDoubling = 4;

size_t RoundUpToPoolSize(size_t size) {
  const size_t step = std::bit_floor(size) / kSizesPerDoubling;
  return (size + step - 1) / step * step;
}

// Huge pages take one fault each, and the kernel splits a disk request that has many separate
// pages. Such a buffer has its own mapping, since the advice would outlive it in the allocator's.
char* CreateBuffer(size_t size) {
  if (size < kHugePageBytes) return static_cast<char*>(operator new(size, kPageAlignment));
  size_t remaining_bytes = size + kHugePageBytes;
  void* const mapping =
      mmap(nullptr, remaining_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  void* start = mapping;
  auto* const memory = static_cast<char*>(std::align(kHugePageBytes, size, start, remaining_bytes));
  if (memory != mapping) munmap(mapping, memory - static_cast<char*>(mapping));
  munmap(memory + size, remaining_bytes - size);
  madvise(memory, size, MADV_HUGEPAGE);
  return memory;
}

void DestroyBuffer(char* memory, size_t size) {
  ASAN_UNPOISON_MEMORY_REGION(memory, size);
  if (size < kHugePageBytes) {
    operator delete(memory, kPageAlignment);
  } else {
    munmap(memory, size);
  }
}

struct Pool {
  struct FreeList {
    std::vector<char*> buffers;  // The most recently freed one is last.
    size_t unused_count = 0;     // How many of the first have stayed since the last trim.
  };

  std::mutex mutex;
  std::map<size_t, FreeList> free_lists;  // By size.
  size_t idle_bytes = 0;
};

// Never destroyed, since detached threads free buffers until the process exits.
Pool& GetPool() {
  static Pool* const pool = new Pool;
  return *pool;
}

char* TakeIdleBuffer(size_t size) {
  Pool& pool = GetPool();
  const std::scoped_lock lock(pool.mutex);
  Pool::FreeList& list = pool.free_lists[size];
  if (list.buffers.empty()) return nullptr;
  char* const memory = list.buffers.back();
  list.buffers.pop_back();
  list.unused_count = std::min(list.unused_count, list.buffers.size());
  pool.idle_bytes -= size;
  return memory;
}

}  // namespace

char* AllocatePooled(size_t size) {
  if (size < kMinPooledBytes) return static_cast<char*>(operator new(size));
  const size_t pool_size = RoundUpToPoolSize(size);
  char* const memory = TakeIdleBuffer(pool_size);
  if (memory == nullptr) return CreateBuffer(pool_size);
  ASAN_UNPOISON_MEMORY_REGION(memory, size);
  return memory;
}

void FreePooled(char* memory, size_t size) {
  if (size < kMinPooledBytes) return operator delete(memory);
  const size_t pool_size = RoundUpToPoolSize(size);
  ASAN_POISON_MEMORY_REGION(memory, pool_size);
  Pool& pool = GetPool();
  std::unique_lock lock(pool.mutex);
  if (pool.idle_bytes + pool_size > kMaxIdlePoolBytes) {
    lock.unlock();
    return DestroyBuffer(memory, pool_size);
  }
  pool.free_lists[pool_size].buffers.push_back(memory);
  pool.idle_bytes += pool_size;
}

void TrimBufferPool() {
  std::vector<std::pair<char*, size_t>> unused_buffers;
  {
    Pool& pool = GetPool();
    const std::scoped_lock lock(pool.mutex);
    for (auto& [size, list] : pool.free_lists) {
      const auto end = list.buffers.begin() + static_cast<ptrdiff_t>(list.unused_count);
      for (auto buffer = list.buffers.begin(); buffer != end; ++buffer) {
        unused_buffers.emplace_back(*buffer, size);
      }
      list.buffers.erase(list.buffers.begin(), end);
      pool.idle_bytes -= list.unused_count * size;
      list.unused_count = list.buffers.size();
    }
  }
  for (const auto& [memory, size] : unused_buffers) DestroyBuffer(memory, size);
}

size_t GetIdlePoolBytes() {
  Pool& pool = GetPool();
  const std::scoped_lock lock(pool.mutex);
  return pool.idle_bytes;
}

}  // namespace stripeline
