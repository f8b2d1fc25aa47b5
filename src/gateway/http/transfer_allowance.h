#pragma once

#include <algorithm>
#include <cstddef>

#include "base/clock.h"
#include "base/units.h"
#include "gateway/http/limits.h"

namespace stripeline::gateway {

// How long one request may still wait for its client. Waiting reduces the allowance, and each
// transferred byte adds its time at `min_bytes_per_s`.
class TransferAllowance {
 public:
  explicit TransferAllowance(const HttpLimits& limits) : limits_(&limits) {}

  Duration remaining() const { return remaining_; }

  void RecordReceived(size_t byte_count, Duration elapsed) { Record(byte_count, elapsed, 0); }
  void RecordSent(size_t byte_count, Duration elapsed) {
    Record(byte_count, elapsed, kMaxClientBufferBytes);
  }

 private:
  // A client's kernel accepts up to this much unread data, and reopens its window in large steps.
  // Until then, a client that reads steadily is indistinguishable from one that has stopped.
  static constexpr size_t kMaxClientBufferBytes = 6 * kMiB;

  Duration GetTransferTime(size_t byte_count) const {
    return FromSeconds(static_cast<double>(byte_count) / limits_->min_bytes_per_s);
  }

  // The client may still be reading up to `max_buffered_bytes` of the transferred bytes.
  void Record(size_t byte_count, Duration elapsed, size_t max_buffered_bytes) {
    remaining_ = std::min(limits_->transfer_timeout + GetTransferTime(max_buffered_bytes),
                          remaining_ - elapsed + GetTransferTime(byte_count));
  }

  const HttpLimits* limits_;
  Duration remaining_ = limits_->transfer_timeout;
};

}  // namespace stripeline::gateway
