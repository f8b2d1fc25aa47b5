#include "gateway/storage/in_flight_limiter.h"

#include <algorithm>
#include <cmath>

namespace stripeline::gateway {
namespace {

constexpr Duration kMaxAdmissionInterval = 2s;
constexpr Duration kCreditLifetime = 1s;
// More than one, so that concurrency grows while reads complete fast.
constexpr int kCreditsPerCompletion = 2;
constexpr int kMaxCreditCount = 8;

}  // namespace

bool InFlightLimiter::HasCapacity(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  DecayArrivedBytes(now);
  return *in_flight_bytes_ < min_bytes_ + static_cast<uint64_t>(arrived_bytes_);
}

bool InFlightLimiter::TryAdmit(TimePoint now) {
  const bool has_capacity = HasCapacity(now);
  const std::scoped_lock lock(mutex_);
  if (!has_capacity && now < admission_time_ + kMaxAdmissionInterval) {
    if (credit_count_ == 0 || now >= credit_expiry_time_) return false;
    --credit_count_;
  }
  admission_time_ = now;
  return true;
}

void InFlightLimiter::RecordFastCompletion(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now >= credit_expiry_time_) credit_count_ = 0;
  credit_count_ = std::min(credit_count_ + kCreditsPerCompletion, kMaxCreditCount);
  credit_expiry_time_ = now + kCreditLifetime;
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
