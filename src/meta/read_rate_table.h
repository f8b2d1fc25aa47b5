#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace stripeline {

// The decayed read rates of the most read blocks, from which archival chooses the replicas to keep,
// and maintenance the archived blocks that get hot replicas. Soft state of the writer.
// Thread-compatible.
class ReadRateTable {
 public:
  explicit ReadRateTable(size_t max_block_count = 800'000) : max_block_count_(max_block_count) {}

  // A full table first forgets the less read half of its blocks.
  void AddRead(BlockId block_id, uint64_t byte_count, int64_t now_unix_ms);

  // Returns bytes per second as of the latest read of any block, so that rates do not change while
  // nothing is read.
  double GetRate(BlockId block_id) const;

  // Notes an archived block of `length` bytes, if its recent reads amount to several times that.
  void NoteIfPopular(BlockId block_id, uint64_t length);
  // Returns up to `max_count` of the noted blocks, the most read first, and forgets all of them.
  std::vector<BlockId> TakePopularBlocks(double min_bytes_per_s, size_t max_count);

 private:
  struct Rate {
    double bytes_per_s = 0;
    int64_t unix_ms = 0;
  };

  double GetDecayedRate(const Rate& rate) const;
  void EvictLowerHalf();

  size_t max_block_count_;
  int64_t latest_unix_ms_ = 0;
  absl::flat_hash_map<BlockId, Rate> rates_;
  absl::flat_hash_set<BlockId> popular_blocks_;
};

}  // namespace stripeline
