#pragma once

#include <chrono>
#include <cstdint>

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

// Returns wall-clock time, for timestamps in records. Never use it for leases or timeouts.
inline int64_t GetUnixMilliseconds() {
  return ToMilliseconds(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace stripeline
