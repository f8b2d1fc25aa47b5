#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/clock.h"

namespace stripeline::gateway {

// Bounds the bytes in flight of optional reads by the rate at which bytes arrive from the nodes,
// since the rate of the gateway's own link is not declared. The limit is `min_bytes` plus what
// arrives in `max_queue_time`. See journal/bugs/saturated-gateway-link-fails-reads.md.
//
// Thread-safe, so that all event loops share one limit. It never reads the clock.
class InFlightLimiter {
 public:
  // Counts as in flight until its last copy is destroyed. It may outlive the limiter.
  using Permit = std::shared_ptr<void>;

  InFlightLimiter(uint64_t min_bytes, Duration max_queue_time)
      : min_bytes_(min_bytes), max_queue_time_(max_queue_time) {}

  bool HasCapacity(TimePoint now);
  // As HasCapacity, but slow nodes that hold all permits cannot block it. Beyond the limit it
  // admits one read after 2 s without an admission, and one for each credit.
  bool TryAdmit(TimePoint now);
  // Grants two credits for 1 s. An admitted read that completes fast shows that the link has room.
  void RecordFastCompletion(TimePoint now);
  // Always succeeds, so the last permits may exceed the limit.
  Permit Acquire(uint64_t byte_count);
  void RecordArrival(uint64_t byte_count, TimePoint now);

 private:
  void DecayArrivedBytes(TimePoint now);

  const uint64_t min_bytes_;
  const Duration max_queue_time_;
  const std::shared_ptr<std::atomic<uint64_t>> in_flight_bytes_ =
      std::make_shared<std::atomic<uint64_t>>(0);
  std::mutex mutex_;
  double arrived_bytes_ = 0;  // Decays with the time constant `max_queue_time_`.
  TimePoint decay_time_;
  TimePoint admission_time_;
  int credit_count_ = 0;
  TimePoint credit_expiry_time_;
};

}  // namespace stripeline::gateway
