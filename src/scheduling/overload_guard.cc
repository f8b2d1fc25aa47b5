#include "scheduling/overload_guard.h"

#include <algorithm>

namespace stripeline {
namespace {

// More racks than independent failures plausibly hit at once.
constexpr size_t kEpisodeRackCount = 4;
// The failures of one episode arrive within a lease and a socket timeout.
constexpr Duration kEpisodeDuration = 6s;
constexpr Duration kRepeatInterval = 30s;
constexpr double kMinThrottle = 1.0 / 16;
constexpr Duration kIncreaseInterval = 1s;
constexpr double kIncreaseStep = 0.02;

}  // namespace

void OverloadGuard::RecordLostNode(RackId rack, TimePoint now) {
  if (last_episode_ && now < *last_episode_ + kEpisodeDuration) return;
  if (racks_.empty() || now >= window_start_ + kEpisodeDuration) {
    racks_.clear();
    window_start_ = now;
  }
  racks_.insert(rack);
  if (racks_.size() < kEpisodeRackCount) return;
  racks_.clear();
  if (last_episode_ && now < *last_episode_ + kRepeatInterval) {
    throttle_ = std::max(throttle_ / 2, kMinThrottle);
    next_increase_ = now + kEpisodeDuration;
  }
  last_episode_ = now;
}

double OverloadGuard::UpdateThrottle(TimePoint now) {
  if (now >= next_increase_) {
    throttle_ = std::min(1.0, throttle_ + kIncreaseStep);
    next_increase_ = now + kIncreaseInterval;
  }
  return throttle_;
}

}  // namespace stripeline
