#include "store/disk.h"

#include <algorithm>

namespace stripeline {
namespace {

// A run takes at most this fraction of the free buffers, so runs shrink gradually under a backlog.
constexpr int64_t kBufferDivisor = 8;

}  // namespace

absl::StatusOr<std::shared_ptr<Disk>> Disk::Open(const std::filesystem::path& directory,
                                                 const DiskOptions& options) {
  ASSIGN_OR_RETURN(auto store, PieceStore::Open(directory, options.capacity_bytes));
  return std::make_shared<Disk>(std::move(store), options);
}

Disk::Disk(std::unique_ptr<PieceStore> store, const DiskOptions& options)
    : store_(std::move(store)),
      generation_(options.generation),
      assembler_(*store_),
      free_buffer_bytes_(static_cast<int64_t>(options.buffer_bytes)),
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
  return {new uint64_t(bytes), [disk = shared_from_this()](const uint64_t* size) {
            disk->free_buffer_bytes_ += static_cast<int64_t>(*size);
            delete size;
          }};
}

std::shared_ptr<const void> Disk::AddPlannedBytes(uint64_t bytes) {
  planned_bytes_ += bytes;
  return {this, [disk = shared_from_this(), bytes](const void*) { disk->planned_bytes_ -= bytes; }};
}

}  // namespace stripeline
