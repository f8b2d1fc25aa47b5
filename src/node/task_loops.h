#pragma once

#include <cstddef>
#include <deque>

#include "base/clock.h"
#include "net/async.h"
#include "node/flow_connection.h"
#include "node/node_context.h"

namespace stripeline {

// An event loop that runs whole tasks.
struct TaskLoop {
  Executor executor;
  FlowConnectionCache idle_connections;  // Used from `executor`.
  size_t task_count = 0;                 // Used from the first loop.
};

// Spreads tasks over as few event loops as the node's flows need: the tasks of one loop share its
// wakeups and connections. Used from the first loop. See journal/node-threads.md.
class TaskLoops {
 public:
  explicit TaskLoops(const NodeContext& context);

  // Starts the timers that close idle connections.
  void Start();
  // Call about once a second, or more often.
  void UpdateLoopCount(TimePoint now);
  // Returns the loop for a new task.
  TaskLoop& ChooseLoop();
  // Returns when the loops that have tasks have run all that was posted to them before the call.
  Task<void> WaitForPostedWork();

 private:
  const NodeContext& context_;
  std::deque<TaskLoop> loops_;
  size_t used_loop_count_ = 1;
  TimePoint sample_time_;
  double sample_bytes_ = 0;
};

}  // namespace stripeline
