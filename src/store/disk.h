#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <utility>

#include "base/status.h"
#include "base/units.h"
#include "store/disk_queue.h"
#include "store/piece_assembler.h"
#include "store/piece_store.h"

namespace stripeline {

struct DiskOptions {
  std::optional<uint64_t> capacity_bytes;
  DiskQueueOptions queue;
  // For background work that reads ahead or writes behind.
  uint64_t buffer_bytes = 256 * kMiB;
  uint32_t generation = 0;  // See DiskRecord.generation.
};

// One disk: its pieces, and the queue through which they are reached. It shares no thread and no
// lock with another disk. Thread-safe. The destructor waits for the disk.
class Disk : public std::enable_shared_from_this<Disk> {
 public:
  // Blocks. See PieceStore::Open.
  static absl::StatusOr<std::shared_ptr<Disk>> Open(const std::filesystem::path& directory,
                                                    const DiskOptions& options);

  Disk(std::unique_ptr<PieceStore> store, const DiskOptions& options);

  // Call these two only in a job of the queue, except for PieceStore::GetUsage.
  PieceStore& store() { return *store_; }
  PieceAssembler& assembler() { return assembler_; }
  DiskQueue& queue() { return queue_; }
  uint32_t generation() const { return generation_; }

  template <std::invocable Function>
  auto Run(JobPriority priority, Function function) {
    return queue_.Run(priority, std::move(function));
  }

  // Returns an object that keeps the disk alive and is destroyed in a job of `io_class`, since even
  // closing a file may hang. The object must not own the disk.
  template <typename Object, typename... Arguments>
  std::shared_ptr<Object> MakeResident(IoClass io_class, Arguments&&... arguments) {
    return {new Object(std::forward<Arguments>(arguments)...),
            [disk = shared_from_this(), io_class](Object* object) {
              disk->queue_.Post(io_class, [object] { delete object; });
            }};
  }

  // Permission to hold a buffer of this many bytes.
  using RunReservation = std::shared_ptr<const uint64_t>;

  // Chooses how many of the `remaining_bytes` of a file to transfer in the next job: a whole run if
  // the disk's buffers allow it. The caller accounts for `min_bytes` itself. Unless the result is
  // all that remains, it is `min_bytes` times a whole number.
  RunReservation ReserveRun(uint64_t remaining_bytes, uint64_t min_bytes);

  // Adds `bytes` to planned_bytes() for as long as the result lives.
  std::shared_ptr<const void> AddPlannedBytes(uint64_t bytes);
  // What the running background tasks transfer on this disk. The queue holds only their next runs.
  uint64_t planned_bytes() const { return planned_bytes_; }

 private:
  const std::unique_ptr<PieceStore> store_;
  const uint32_t generation_;
  PieceAssembler assembler_;
  std::atomic<int64_t> free_buffer_bytes_;
  std::atomic<uint64_t> planned_bytes_ = 0;
  DiskQueue queue_;  // Last, so that its jobs end first.
};

}  // namespace stripeline
