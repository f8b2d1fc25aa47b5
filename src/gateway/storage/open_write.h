#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "gateway/storage/backend.h"
#include "gateway/storage/block_writer.h"

namespace stripeline::gateway {

// The dedicated blocks of one uncommitted write. Repair does not cover them, and `meta` aborts an
// idle write, so background tasks renew the write and rewrite each block that loses a copy.
class OpenWrite {
 public:
  // Starts the background tasks, which run until MarkCommitted or Abort.
  static std::shared_ptr<OpenWrite> Start(Backend& backend, WriteId write_id);

  OpenWrite(Backend& backend, WriteId write_id) : backend_(backend), write_id_(write_id) {}

  WriteId write_id() const { return write_id_; }
  size_t block_count() const { return blocks_.size(); }
  // The first error of a block or of a renewal.
  const absl::Status& status() const { return *status_; }

  void StartBlock(OpenedBlock opened, uint64_t length);
  void AppendSlice(BlockWriter::Slice slice) { blocks_.back()->AppendSlice(std::move(slice)); }

  // Waits until every block is synced, and sets the write ID and the blocks of `commit`. No
  // block is rewritten while the result exists, so keep it until `meta` has answered.
  Task<absl::StatusOr<Semaphore::Permit>> FillCommit(proto::CommitWriteRequest& commit);

  // After `meta` has refused a commit: replaces the blocks that have a stale copy, once each block
  // has a copy on a live node. Returns whether it replaced one.
  Task<absl::StatusOr<bool>> RewriteStaleBlocks();

  void MarkCommitted() { is_closed_.Set(); }
  // Does nothing after MarkCommitted.
  void Abort();

 private:
  static Task<void> RenewUntilClosed(std::shared_ptr<OpenWrite> self);
  static Task<void> RepairUntilClosed(std::shared_ptr<OpenWrite> self);
  Task<absl::Status> VerifyHolders();
  Task<absl::Status> WaitForAvailableCopies();
  bool HasAvailableCopy(const proto::WrittenBlock& block) const;

  Backend& backend_;
  const WriteId write_id_;
  const TimePoint start_time_ = Clock::now();
  std::vector<std::shared_ptr<BlockWriter>> blocks_;
  const std::shared_ptr<absl::Status> status_ = std::make_shared<absl::Status>();
  Semaphore rewrite_lock_{1};
  Event is_closed_;
};

}  // namespace stripeline::gateway
