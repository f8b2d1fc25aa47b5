#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "coding/fingerprint.h"
#include "gateway/storage/backend.h"
#include "net/rpc.h"
#include "proto/meta.pb.h"

namespace stripeline::gateway {

// How often the same bytes go to a new block. Enough to get past a rack that fails.
inline constexpr int kMaxAppendFailureCount = 10;

// Appends to the three copies of one block. All customer bytes reach the nodes through it.
class BlockAppender {
 public:
  BlockAppender(Backend& backend, BlockId block_id, const OpenedBlock& opened);

  // The prefix that all three nodes have synced.
  const proto::WrittenBlock& synced() const { return synced_; }

  // Whether the three nodes are still fit for `byte_count` more bytes.
  bool CanStore(uint64_t byte_count) const;

  // Returns once the three nodes have synced `buffers`, which are not empty. Fails as soon as one
  // node fails, or lags far behind another; each earlier failure of the same bytes doubles the lag
  // that is tolerated. One call at a time, and none after a failure or `is_last`.
  Task<absl::Status> Append(std::vector<SharedBytes> buffers, bool is_last, int failure_count);

 private:
  Backend& backend_;
  PieceDigester digester_;
  proto::WrittenBlock synced_;
};

}  // namespace stripeline::gateway
