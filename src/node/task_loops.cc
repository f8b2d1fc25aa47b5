#include "node/task_loops.h"

#include <algorithm>
#include <cmath>

#include "net/run_on_executor.h"

namespace stripeline {
namespace {

constexpr Duration kMinSampleInterval = 100ms;

Task<void> DoNothing() { co_return; }

}  // namespace

TaskLoops::TaskLoops(const NodeContext& context) : context_(context) {
  loops_.emplace_back().executor = context.executors.task;
  for (const Executor& executor : context.executors.extra_tasks) {
    loops_.emplace_back().executor = executor;
  }
}

void TaskLoops::Start() {
  for (TaskLoop& loop : loops_) Spawn(loop.executor, loop.idle_connections.ExpireRepeatedly());
}

void TaskLoops::UpdateLoopCount(TimePoint now) {
  if (now < sample_time_ + kMinSampleInterval) return;
  double bytes = 0;
  for (const auto& traffic : {context_.metrics.archival, context_.metrics.repair}) {
    bytes += traffic.received_bytes.Value() + traffic.sent_bytes.Value();
  }
  const double bytes_per_s = (bytes - std::exchange(sample_bytes_, bytes)) /
                             ToSeconds(now - std::exchange(sample_time_, now));
  used_loop_count_ = static_cast<size_t>(
      std::clamp(std::ceil(bytes_per_s / context_.options.bytes_per_s_per_task_loop), 1.0,
                 static_cast<double>(loops_.size())));
}

TaskLoop& TaskLoops::ChooseLoop() {
  UpdateLoopCount(Clock::now());
  return *std::ranges::min_element(loops_.begin(),
                                   loops_.begin() + static_cast<ptrdiff_t>(used_loop_count_), {},
                                   &TaskLoop::task_count);
}

Task<void> TaskLoops::WaitForPostedWork() {
  for (size_t index = 1; index < loops_.size(); ++index) {
    if (loops_[index].task_count > 0) co_await RunOnExecutor(loops_[index].executor, DoNothing());
  }
}

}  // namespace stripeline
