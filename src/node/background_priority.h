#pragma once

#include <cstdint>
#include <functional>
#include <thread>

namespace stripeline {

// The CPU priority of the threads that do archival, repair and verification.
enum class BackgroundPriority : uint8_t {
  kNormal,  // That of customer requests.
  kLow,     // About a tenth of their weight.
  kIdle,    // SCHED_IDLE: any other thread preempts them at once.
};

void LowerThreadPriority(BackgroundPriority priority);

// Starts `function` on a new thread of `priority`. Threads that it starts inherit the priority.
std::jthread StartBackgroundThread(BackgroundPriority priority, std::function<void()> function);

}  // namespace stripeline
