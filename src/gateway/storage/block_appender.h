#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/ids.h"
#include "coding/fingerprint.h"
#include "gateway/storage/backend.h"
#include "net/rpc.h"
#include "proto/meta.pb.h"

namespace stripeline::gateway {

// How often the same bytes go to a new block. A rack that fails takes at most two attempts.
inline constexpr int kMaxAppendFailureCount = 10;

// Appends to the three copies of one block. All customer bytes reach the nodes through it.
class BlockAppender {
 public:
  // `expected_length` is the length that the block may reach.
  BlockAppender(Backend& backend, BlockId block_id, const OpenedBlock& opened,
                uint64_t expected_length);

  // The prefix that all three nodes have synced.
  const proto::WrittenBlock& synced() const { return synced_; }

  // The nodes that made Append fail.
  const std::set<NodeId>& failed_nodes() const { return failed_nodes_; }

  // Whether the three nodes are still fit for `byte_count` more bytes.
  bool CanStore(uint64_t byte_count) const;

  // Returns once the three nodes have synced `buffers`, which are not empty. Fails as soon as one
  // node fails, or lags far behind another; each earlier failure of the same bytes doubles the lag
  // that is tolerated. One call at a time, and none after a failure or `is_last`.
  Task<absl::Status> Append(std::vector<SharedBytes> buffers, bool is_last, int failure_count);

 private:
  Backend& backend_;
  uint64_t expected_length_;
  std::set<NodeId> failed_nodes_;
  PieceDigester digester_;
  proto::WrittenBlock synced_;
};

}  // namespace stripeline::gateway
