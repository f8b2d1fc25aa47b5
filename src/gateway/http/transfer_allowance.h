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

  // How long the next wait may take before the request gives way at the connection limit.
  Duration time_until_stalled() const { return time_until_stalled_; }

  void RecordReceived(size_t byte_count, Duration elapsed) {
    Record(byte_count, elapsed, 0);
    RecordProgress(byte_count, elapsed);
    // An upload has no receive window to wait for.
    time_until_stalled_ = std::min(time_until_stalled_, kMaxUploadStallTime);
  }
  void RecordSent(size_t byte_count, Duration elapsed) {
    Record(byte_count, elapsed, kMaxClientBufferBytes);
    // The bytes that filled the socket buffers do not show that the client reads.
    has_filled_buffers_ |= elapsed >= time_until_stalled_;
    RecordProgress(has_filled_buffers_ ? byte_count : 0, elapsed);
  }

 private:
  // A client's kernel accepts up to this much unread data, and reopens its window in large steps.
  // Until then, a client that reads steadily is indistinguishable from one that has stopped.
  static constexpr size_t kMaxClientBufferBytes = 6 * kMiB;
  // Twice the largest write, so that a steady client has slack.
  static constexpr size_t kMaxProgressBytes = 512 * kKiB;
  static constexpr Duration kInitialStallTime = 1s;
  // A TLS record takes 4 s at the default minimum rate.
  static constexpr Duration kMaxUploadStallTime = 5s;

  Duration GetTransferTime(size_t byte_count) const {
    return FromSeconds(static_cast<double>(byte_count) / limits_->min_bytes_per_s);
  }

  // The client may still be reading up to `max_buffered_bytes` of the transferred bytes.
  void Record(size_t byte_count, Duration elapsed, size_t max_buffered_bytes) {
    remaining_ = std::min(limits_->transfer_timeout + GetTransferTime(max_buffered_bytes),
                          remaining_ - elapsed + GetTransferTime(byte_count));
  }

  void RecordProgress(size_t byte_count, Duration elapsed) {
    time_until_stalled_ = std::min(std::max(kInitialStallTime, GetTransferTime(kMaxProgressBytes)),
                                   std::max(Duration::zero(), time_until_stalled_ - elapsed) +
                                       GetTransferTime(2 * byte_count));
  }

  const HttpLimits* limits_;
  Duration time_until_stalled_ = kInitialStallTime;
  bool has_filled_buffers_ = false;
  Duration remaining_ = limits_->transfer_timeout;
};

}  // namespace stripeline::gateway
