#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/byte_buffer.h"
#include "base/units.h"
#include "net/async.h"

namespace stripeline::gateway {

// Objects move between clients and nodes in slices of at most this size.
inline constexpr uint64_t kSliceBytes = kMiB;

// Bounds the slices that one transfer holds in memory. It may always hold one, so slow clients
// cannot stall others. Further slices, which only add throughput, come out of a shared budget.
class TransferWindow {
 public:
  static constexpr size_t kMaxSliceCount = 8;

  // Counts as one slice until its last copy is destroyed, which must be on the event loop. It may
  // outlive the window.
  using Slot = std::shared_ptr<void>;

  explicit TransferWindow(Semaphore& budget_bytes) : budget_bytes_(budget_bytes) {}

  // Returns null if the window is full.
  Slot TryAcquire(uint64_t byte_count);
  Task<Slot> Acquire(uint64_t byte_count);

 private:
  struct Usage {
    size_t slice_count = 0;
    Condition released;
  };

  Semaphore& budget_bytes_;
  std::shared_ptr<Usage> usage_ = std::make_shared<Usage>();
};

// Bytes of an upload, which occupy its window for as long as `slot` exists. A request to a node
// holds only `bytes`, because it may long outlive the attempt.
struct UploadSlice {
  ByteBuffer bytes;
  TransferWindow::Slot slot;
};

}  // namespace stripeline::gateway
