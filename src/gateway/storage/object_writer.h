#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "gateway/storage/backend.h"
#include "gateway/storage/block_writer.h"
#include "gateway/storage/transfer_window.h"

namespace stripeline::gateway {

// Streams an object or part into blocks and commits them. Nothing is visible before
// Commit, and destroying the writer earlier aborts the write.
//
//   while (!writer.is_finished()) {
//     std::shared_ptr<std::string> slice = co_await writer.AllocateSlice();
//     ... fill *slice ...
//     CO_RETURN_IF_ERROR(co_await writer.AppendSlice(slice));
//   }
//   co_await writer.Commit(etag, attributes);
class ObjectWriter {
 public:
  // `destination` names the bucket, key, upload and part, and holds the precondition. A node
  // needs a block's length in advance, so without a `size` each slice becomes a block of its own.
  ObjectWriter(Backend& backend, proto::CommitWriteRequest destination,
               std::optional<uint64_t> size);
  ObjectWriter(const ObjectWriter&) = delete;
  ObjectWriter& operator=(const ObjectWriter&) = delete;
  ~ObjectWriter();

  // The largest object that one commit can name.
  uint64_t GetMaxSize() const;

  uint64_t written_bytes() const { return written_bytes_; }
  bool is_finished() const { return written_bytes_ == size_; }

  // Returns a buffer of the next slice's size, once the transfer window has room. The buffer
  // occupies the window until it is destroyed, which must be on the event loop.
  Task<std::shared_ptr<std::string>> AllocateSlice();

  // If the size is unknown, a slice that is shorter than its buffer was, or empty, is the last.
  Task<absl::Status> AppendSlice(SharedBytes slice);

  // Waits until every block is synced on three nodes and publishes the object. After Unavailable or
  // DeadlineExceeded the outcome is unknown.
  Task<absl::StatusOr<proto::ObjectChangeResponse>> Commit(std::string etag,
                                                           proto::ObjectAttributes attributes);

 private:
  // Shared with the tasks that finish blocks.
  struct Progress {
    std::vector<proto::WrittenBlock> blocks;
    int unfinished_count = 0;
    absl::Status status;
    Condition changed;
  };

  uint64_t GetRemainingBlockBytes() const;
  uint64_t GetPlacementSeed(uint64_t block_index) const;
  Task<absl::Status> StartBlock();
  void FinishBlockInBackground();

  Backend& backend_;
  proto::CommitWriteRequest commit_;
  const uint64_t block_size_;
  std::optional<uint64_t> size_;
  WriteId write_id_ = WriteId::Generate();
  TransferWindow window_;
  uint64_t written_bytes_ = 0;
  std::shared_ptr<BlockWriter> block_;
  std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
  TimePoint last_open_time_;
  bool needs_abort_ = false;
};

}  // namespace stripeline::gateway
