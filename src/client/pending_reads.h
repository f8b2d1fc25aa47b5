#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "net/async.h"
#include "proto/meta.pb.h"

namespace stripeline {

// The reads of blocks that a process has yet to report to the metadata writer, in bounded memory.
class PendingReads {
 public:
  using SendFunction = std::function<Task<absl::Status>(proto::ReportReadsRequest)>;

  explicit PendingReads(size_t max_block_count = 1'000'000) : max_block_count_(max_block_count) {}

  // Ignores a read of no bytes that the block's record covers, as that of an archived block without
  // hot replicas does. If an uncovered read does not fit, the next report says that reads were
  // lost. Thread-safe.
  void AddRead(const proto::BlockRecord& block, uint64_t byte_count, int64_t now_unix_ms);

  // Returns once `send` has delivered the reads that were added before the call. Repeats it after
  // a retryable error. Call it from one event loop.
  Task<void> Flush(SendFunction send);

 private:
  struct BlockReads {
    uint64_t byte_count = 0;
    uint64_t archived_length = 0;  // See ReportReadsRequest.
  };
  using BytesByBlock = absl::flat_hash_map<BlockId, BlockReads>;

  std::vector<proto::ReportReadsRequest> TakeReports();

  const size_t max_block_count_;
  Semaphore flush_lock_{1};
  std::mutex mutex_;
  BytesByBlock uncovered_reads_;
  BytesByBlock covered_reads_;  // Only for the read rates, so they may be dropped.
  bool has_lost_reads_ = false;
};

}  // namespace stripeline
