#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "net/async.h"

namespace stripeline {

// Runs short functions on a pool. Those submitted in one turn of the event loop share a pool task,
// and so one pair of thread wakeups (journal/metadata-scale.md). Used from one event loop.
class BatchingExecutor {
 public:
  static constexpr size_t kMaxBatchSize = 16;

  // `pool` must outlive the executor.
  explicit BatchingExecutor(BlockingPool& pool) : pool_(pool) {}

  // Returns once `function` and the rest of its batch have run.
  Task<void> Run(std::function<void()> function);

 private:
  struct Batch;

  BlockingPool& pool_;
  std::shared_ptr<Batch> open_batch_;
};

}  // namespace stripeline
