#include "store/disk_backoff.h"

#include <algorithm>
#include <cmath>

#include "store/disk_speed.h"

namespace stripeline {
namespace {

// The speed of background work at level 1: half of a hard disk.
constexpr DiskSpeed kMinSpeed = {.access_time = 16ms, .bytes_per_s = 100e6};
// A request has stalled if it takes twice its expected time plus this.
constexpr Duration kStallMargin = 3ms;
// Stalls of this total length raise the level from 0 to 1.
constexpr Duration kFullStallTime = 100ms;
constexpr Duration kDecayTime = 20s;

}  // namespace

void DiskBackoff::RecordRead(Duration expected_time, Duration time, TimePoint now) {
  const Duration stall_time = time - expected_time;
  if (stall_time <= expected_time + kStallMargin) return;
  level_ = std::min(1.0, GetLevel(now) + (ToSeconds(stall_time) / ToSeconds(kFullStallTime)));
  update_time_ = now;
}

Duration DiskBackoff::GetInterval(uint64_t bytes, bool is_sequential, TimePoint now) const {
  return FromSeconds(GetLevel(now) * ToSeconds(kMinSpeed.EstimateTime(bytes, is_sequential)));
}

double DiskBackoff::GetLevel(TimePoint now) const {
  return level_ * std::exp(-ToSeconds(now - update_time_) / ToSeconds(kDecayTime));
}

}  // namespace stripeline
