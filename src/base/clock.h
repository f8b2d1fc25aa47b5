#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace stripeline {

// Monotonic time. I/O-free code takes a TimePoint as an argument and never reads the clock.
using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using TimePoint = Clock::time_point;

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

constexpr int64_t ToMilliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

// Returns cluster time: the median of the metadata voters' wall clocks, as this process last
// learned it, advanced by the monotonic clock. Before that it is this machine's wall clock. Use it
// for timestamps and ages, never for leases or timeouts. These functions are thread-safe.
int64_t GetUnixMilliseconds();

// Returns this machine's wall clock, which may be wrong by any amount.
int64_t ReadWallClockUnixMs();

// Records that cluster time was `unix_ms` at some moment since `since`. Cluster time is stepped
// only if it disagrees with that.
void SynchronizeClusterTime(int64_t unix_ms, TimePoint since);

bool IsClusterTimeSynchronized();

// Returns the lower median of `unix_ms`, which is not empty.
int64_t GetMedianTime(std::vector<int64_t> unix_ms);

}  // namespace stripeline
