#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>
#include <vector>

#include "base/byte_buffer.h"
#include "base/status.h"
#include "net/async.h"

namespace stripeline::gateway {

// Lets concurrent reads of one range of a block share one request to the nodes. Thread-safe.
class ReadCoalescer {
 public:
  using Range = std::tuple<std::string, uint64_t, uint64_t>;  // Block ID, offset and length.

  struct Waiter {
    Executor executor;
    absl::StatusOr<ByteBuffer> bytes;
    Event finished;  // Set on the loop of `executor`.
  };

  // Returns null if no read of `range` is in progress. The caller must then read it and call
  // FinishRead.
  std::shared_ptr<Waiter> JoinRead(const Range& range, const Executor& executor);
  void FinishRead(const Range& range, const absl::StatusOr<ByteBuffer>& bytes);

 private:
  std::mutex mutex_;
  absl::flat_hash_map<Range, std::vector<std::shared_ptr<Waiter>>> waiters_;
};

}  // namespace stripeline::gateway
