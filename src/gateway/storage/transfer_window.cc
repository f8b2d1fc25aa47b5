#include "gateway/storage/transfer_window.h"

#include <optional>
#include <utility>

namespace stripeline::gateway {

TransferWindow::Slot TransferWindow::TryAcquire(uint64_t byte_count) {
  if (usage_->slice_count >= kMaxSliceCount) return nullptr;
  std::optional<Semaphore::Permit> permit =
      usage_->slice_count == 0 ? Semaphore::Permit() : budget_bytes_.TryAcquire(byte_count);
  if (!permit) return nullptr;
  ++usage_->slice_count;
  return {usage_.get(), [usage = usage_, permit = *std::move(permit)](void*) mutable {
            permit.Release();
            --usage->slice_count;
            usage->released.NotifyAll();
          }};
}

Task<TransferWindow::Slot> TransferWindow::Acquire(uint64_t byte_count) {
  while (true) {
    if (Slot slot = TryAcquire(byte_count)) co_return slot;
    co_await usage_->released.Wait();
  }
}

}  // namespace stripeline::gateway
