#include "gateway/storage/in_flight_limiter.h"

#include <cmath>

namespace stripeline::gateway {

bool InFlightLimiter::HasCapacity(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  DecayArrivedBytes(now);
  return *in_flight_bytes_ < min_bytes_ + static_cast<uint64_t>(arrived_bytes_);
}

InFlightLimiter::Permit InFlightLimiter::Acquire(uint64_t byte_count) {
  *in_flight_bytes_ += byte_count;
  return {in_flight_bytes_.get(),
          [total = in_flight_bytes_, byte_count](void*) { *total -= byte_count; }};
}

void InFlightLimiter::RecordArrival(uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  DecayArrivedBytes(now);
  arrived_bytes_ += static_cast<double>(byte_count);
}

void InFlightLimiter::DecayArrivedBytes(TimePoint now) {
  if (now <= decay_time_) return;
  arrived_bytes_ *= std::exp(-ToSeconds(now - decay_time_) / ToSeconds(max_queue_time_));
  decay_time_ = now;
}

}  // namespace stripeline::gateway
