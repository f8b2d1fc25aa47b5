#pragma once

#include "base/clock.h"

namespace stripeline {

// For the threads that a customer read passes through.
inline constexpr Duration kReadPathTimeSlice = 300us;
inline constexpr Duration kDefaultTimeSlice = Duration::zero();

// Sets the scheduler's time slice for the calling thread and for the threads and processes that it
// starts later. Their share of the CPU stays the same, but from Linux 6.12 on a waking thread
// preempts one with a longer slice. Earlier kernels ignore it. Async-signal-safe.
void SetTimeSlice(Duration slice);

}  // namespace stripeline
