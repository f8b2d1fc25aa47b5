#include "store/disk.h"

#include <algorithm>

namespace stripeline {
namespace {

// A run takes at most this fraction of the free buffers, so runs shrink gradually under a backlog.
constexpr int64_t kBufferDivisor = 8;
// This fraction of the buffer memory may be kept for reuse, in addition.
constexpr uint64_t kSpareDivisor = 4;
// The allocator reuses smaller buffers well by itself.
constexpr uint64_t kMinSpareBytes = 2 * kMiB;

}  // namespace

absl::StatusOr<std::shared_ptr<Disk>> Disk::Open(const std::filesystem::path& directory,
                                                 const DiskOptions& options) {
  ASSIGN_OR_RETURN(auto store, PieceStore::Open(directory, options.capacity_bytes));
  return std::make_shared<Disk>(std::move(store), options);
}

Disk::Disk(std::unique_ptr<PieceStore> store, const DiskOptions& options)
    : store_(std::move(store)),
      assembler_(*store_),
      free_buffer_bytes_(static_cast<int64_t>(options.buffer_bytes)),
      max_spare_bytes_(options.buffer_bytes / kSpareDivisor),
      queue_(options.queue) {}

Disk::RunReservation Disk::ReserveRun(uint64_t remaining_bytes, uint64_t min_bytes) {
  const uint64_t affordable_bytes = std::max<int64_t>(free_buffer_bytes_ / kBufferDivisor, 0);
  const uint64_t run_bytes = queue_.GetSpeed().GetRunBytes();
  // A short rest is not worth an access of its own.
  const uint64_t bytes =
      remaining_bytes <= std::max(std::min(run_bytes * 3 / 2, affordable_bytes), min_bytes)
          ? remaining_bytes
          : std::max<uint64_t>(std::min(run_bytes, affordable_bytes) / min_bytes, 1) * min_bytes;
  free_buffer_bytes_ -= static_cast<int64_t>(bytes);
  // An unaligned range overlaps one more chunk.
  std::string buffer = TakeBuffer(AlignUpToChunk(bytes) + kChunkBytes);
  return {new RunBuffer{.size = bytes, .chunks = {.payload = std::move(buffer)}},
          [disk = shared_from_this()](RunBuffer* run) {
            disk->free_buffer_bytes_ += static_cast<int64_t>(run->size);
            disk->ReturnBuffer(std::move(run->chunks.payload));
            delete run;
          }};
}

std::string Disk::TakeBuffer(uint64_t capacity) {
  std::string buffer;
  const std::scoped_lock lock(spare_mutex_);
  const auto spare = spare_buffers_.lower_bound(capacity);
  if (spare != spare_buffers_.end() && spare->first <= capacity * 3 / 2) {
    spare_bytes_ -= spare->first;
    buffer = std::move(spare_buffers_.extract(spare).mapped());
  }
  buffer.clear();
  buffer.reserve(capacity);
  return buffer;
}

void Disk::ReturnBuffer(std::string buffer) {
  const std::scoped_lock lock(spare_mutex_);
  const uint64_t capacity = buffer.capacity();
  if (capacity < kMinSpareBytes) return;
  spare_buffers_.emplace(capacity, std::move(buffer));
  spare_bytes_ += capacity;
  while (spare_bytes_ > max_spare_bytes_) {
    // The size that differs most is the least likely to be needed again.
    const auto first = spare_buffers_.begin();
    const auto last = std::prev(spare_buffers_.end());
    const bool is_large = 2 * capacity > first->first + last->first;
    spare_bytes_ -= spare_buffers_.extract(is_large ? first : last).key();
  }
}

}  // namespace stripeline
