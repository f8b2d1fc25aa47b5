#pragma once

#include <cstdint>
#include <memory>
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

  // Returns once the three nodes have synced `buffers`, which are not empty. Fails as soon as one
  // node fails, or lags far behind another; each earlier failure of the same bytes doubles the lag
  // that is tolerated, and `extra_lag` adds to it. One call at a time, and none after `is_last` or
  // a failure, unless FinishLaggingAppend has succeeded.
  Task<absl::Status> Append(std::vector<ByteBuffer> buffers, bool is_last, int failure_count,
                            Duration extra_lag = {});

  // Whether the last Append has failed only because a node was late.
  bool is_lagging() const { return lagging_round_ != nullptr; }
  // Waits for that node. Returns whether synced() now includes the bytes of that Append.
  Task<bool> FinishLaggingAppend();

 private:
  struct Round;

  Backend& backend_;
  uint64_t expected_length_;
  std::set<NodeId> failed_nodes_;
  PieceDigester digester_;
  proto::WrittenBlock synced_;
  std::shared_ptr<Round> lagging_round_;
};

}  // namespace stripeline::gateway
