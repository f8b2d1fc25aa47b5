#include "node/background_priority.h"

#include <sched.h>
#include <sys/resource.h>

#include <utility>

namespace stripeline {
namespace {

constexpr int kLowPriorityNiceness = 10;

}  // namespace

// On Linux both calls apply to the calling thread only, and lowering a priority needs no privilege.
void LowerThreadPriority(BackgroundPriority priority) {
  if (priority == BackgroundPriority::kLow) {
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kLowPriorityNiceness);
  } else if (priority == BackgroundPriority::kIdle) {
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_IDLE, &parameters);
  }
}

std::jthread StartBackgroundThread(BackgroundPriority priority, std::function<void()> function) {
  return std::jthread([priority, function = std::move(function)] {
    LowerThreadPriority(priority);
    function();
  });
}

}  // namespace stripeline
