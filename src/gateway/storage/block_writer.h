#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "gateway/storage/block_appender.h"
#include "net/async.h"

namespace stripeline::gateway {

// Streams one dedicated block in the background. If an append fails, it copies the synced prefix
// into a new block and continues there, so a block is never buffered whole.
//
// Shared with its background task.
class BlockWriter : public std::enable_shared_from_this<BlockWriter> {
 public:
  struct Slice {
    ByteBuffer bytes;
    std::shared_ptr<const void> window_slot;  // Held until the slice is synced.
    bool is_last = false;
  };

  // `block` names the write and the placement seed. If it has no copies yet, they are chosen for
  // `length` bytes. `status` is shared by the blocks of one write and takes their first error.
  BlockWriter(Backend& backend, OpenedBlock block, uint64_t length,
              std::shared_ptr<absl::Status> status);

  void AppendSlice(Slice slice);

  // Returns once three nodes have synced every slice.
  Task<absl::Status> Finish();

  // Has no copies until the last slice is synced.
  const proto::WrittenBlock& finished_block() const { return finished_block_; }

  // Returns finished_block(), or else the synced prefix. That has no copies while slices are being
  // appended, which moves it off a failed node by itself.
  const proto::WrittenBlock& GetIdleBlock() const;

  // Replaces GetIdleBlock() by a new block with the same bytes. An error leaves it unchanged.
  // The replaced copies are deleted, so no commit that names them may be in progress.
  Task<absl::Status> Rewrite();

 private:
  static Task<void> Drain(std::shared_ptr<BlockWriter> self);
  Task<absl::Status> WriteBatch(std::vector<ByteBuffer> buffers, bool is_last);
  Task<absl::Status> AppendWithRetries(std::vector<ByteBuffer> buffers, bool is_last);
  Task<absl::Status> OpenAppender(const std::set<NodeId>& failed_nodes);
  void AbandonAppender();
  void DropUnusedCopies();
  // Returns NotFound if the prefix is unreadable, which another new block would not change.
  Task<absl::Status> CopyAbandonedPrefix(BlockAppender& appender, bool is_whole_block);

  Backend& backend_;
  OpenedBlock opened_;
  const uint64_t length_;
  std::shared_ptr<absl::Status> status_;
  std::unique_ptr<BlockAppender> appender_;
  proto::WrittenBlock abandoned_;  // The longest prefix in a block whose append has failed.
  proto::WrittenBlock finished_block_;
  std::vector<std::string> listed_copy_ids_;  // Of every appender so far, unless dropped.
  int failure_count_ = 0;                     // Raises the lag that appends tolerate.
  Duration append_time_{};                    // Of the successful appends.
  std::deque<Slice> queue_;                   // Drain is running if and only if this is not empty.
  Condition drained_;
  Semaphore append_lock_{1};  // Held around WriteBatch.
};

}  // namespace stripeline::gateway
