#include "base/clock.h"

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <limits>

namespace stripeline {
namespace {

// A smaller disagreement is not corrected, so that timestamps do not jitter.
constexpr int64_t kToleranceMs = 250;
constexpr int64_t kUnsynchronized = std::numeric_limits<int64_t>::min();

// Cluster time minus monotonic time.
std::atomic<int64_t>& GetClusterOffsetMs() {
  static std::atomic<int64_t> offset_ms = kUnsynchronized;
  return offset_ms;
}

}  // namespace

int64_t GetUnixMilliseconds() {
  const int64_t offset_ms = GetClusterOffsetMs();
  if (offset_ms == kUnsynchronized) return ReadWallClockUnixMs();
  return ToMilliseconds(Clock::now().time_since_epoch()) + offset_ms;
}

int64_t ReadWallClockUnixMs() {
  return ToMilliseconds(std::chrono::system_clock::now().time_since_epoch());
}

void SynchronizeClusterTime(int64_t unix_ms, TimePoint since) {
  const int64_t current_unix_ms = GetUnixMilliseconds();
  const TimePoint now = Clock::now();
  const int64_t error_ms = ToMilliseconds(now - since) / 2;
  const int64_t estimate_unix_ms = unix_ms + error_ms;
  const bool agrees = std::abs(estimate_unix_ms - current_unix_ms) <= error_ms + kToleranceMs;
  if (agrees && IsClusterTimeSynchronized()) return;
  GetClusterOffsetMs() =
      (agrees ? current_unix_ms : estimate_unix_ms) - ToMilliseconds(now.time_since_epoch());
}

bool IsClusterTimeSynchronized() { return GetClusterOffsetMs() != kUnsynchronized; }

int64_t GetMedianTime(std::vector<int64_t> unix_ms) {
  std::ranges::sort(unix_ms);
  return unix_ms[(unix_ms.size() - 1) / 2];
}

}  // namespace stripeline
