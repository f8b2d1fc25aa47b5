#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "gateway/storage/shared_resources.h"

namespace stripeline::gateway {

// Reads single copies for one worker, and keeps the process's cost model and limiters current.
// Each copy must be on a node that the worker's state knows.
class CopyReader {
 public:
  CopyReader(SharedResources& shared, size_t worker_index)
      : shared_(shared), worker_index_(worker_index) {}

  ReadEstimate EstimateRead(const proto::BlockCopy& copy, uint64_t byte_count, TimePoint now);

  // Reads and verifies a range of one copy, and reports the copy if it is corrupt. The read counts
  // as load from this call on, so the task must be awaited. Its timeout exceeds `expected_time`,
  // and is extended while the response is arriving. `max_wait` is that of PieceRange, and
  // `should_spread` that of NodePool::Read.
  Task<absl::StatusOr<PieceBytes>> StartRead(const std::string& block_id,
                                             const proto::BlockCopy& copy, uint64_t offset,
                                             uint64_t length, Duration expected_time,
                                             Duration max_wait = {}, bool should_spread = false);

 private:
  Task<absl::StatusOr<PieceBytes>> FinishRead(ReadCostModel::Ticket ticket, CopyId copy_id,
                                              Task<absl::StatusOr<PieceBytes>> read);

  SharedResources& shared_;
  const size_t worker_index_;
};

}  // namespace stripeline::gateway
