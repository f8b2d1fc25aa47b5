#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "net/async.h"

namespace stripeline {

// Runs short functions on a pool. Those submitted in one turn of the event loop share a pool task,
// and so one pair of thread wakeups (journal/metadata-scale.md). A task holds fewer when they are
// slow, so that their disk reads overlap. Used from one event loop.
class BatchingExecutor {
 public:
  static constexpr size_t kMaxBatchSize = 16;

  // `pool` must outlive the executor.
  explicit BatchingExecutor(BlockingPool& pool) : pool_(pool) {}

  // Returns once `function` and the rest of its batch have run. With `allows_inline` it runs on the
  // event loop, unless recent functions have been slow.
  Task<void> Run(std::function<void()> function, bool allows_inline = false);

 private:
  struct Batch;

  void RecordRunTime(Duration run_time);

  BlockingPool& pool_;
  Duration average_run_time_{};
  std::shared_ptr<Batch> open_batch_;
};

}  // namespace stripeline
