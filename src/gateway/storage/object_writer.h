#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.h"
#include "gateway/storage/backend.h"
#include "gateway/storage/open_write.h"
#include "gateway/storage/packing_class.h"
#include "gateway/storage/transfer_window.h"

namespace stripeline::gateway {

uint64_t ComputeMaxWriteSize(uint64_t max_block_size, bool is_size_known);

// Streams an object or part into dedicated blocks, packs a short remainder, and commits them.
// Nothing is visible before Commit, and destroying the writer earlier aborts the write.
//
//   while (!writer.is_finished()) {
//     UploadSlice slice = co_await writer.AllocateSlice();
//     ... fill slice.bytes ...
//     CO_RETURN_IF_ERROR(co_await writer.AppendSlice(slice));
//   }
//   co_await writer.Commit(md5, attributes);
class ObjectWriter {
 public:
  // `destination` names the bucket, key, upload and part, and holds the precondition.
  ObjectWriter(Backend& backend, proto::CommitWriteRequest destination,
               std::optional<uint64_t> size, PackingClass packing_class = {});
  ObjectWriter(const ObjectWriter&) = delete;
  ObjectWriter& operator=(const ObjectWriter&) = delete;
  ~ObjectWriter();

  // The largest object that one commit can name.
  uint64_t GetMaxSize() const;

  uint64_t written_bytes() const { return written_bytes_; }
  bool is_finished() const { return written_bytes_ == size_; }

  // Returns an uninitialized buffer of the next slice's size, once the transfer window has room.
  // The buffer occupies the window until it is destroyed, which must be on the event loop.
  Task<UploadSlice> AllocateSlice();

  // If the size is unknown, a slice that is shorter than its buffer was, or empty, is the last.
  Task<absl::Status> AppendSlice(UploadSlice slice);

  // Waits until every byte is synced on three nodes and publishes the object, whose etag is `md5`
  // in hexadecimal. After Unavailable or DeadlineExceeded the outcome is unknown.
  Task<absl::StatusOr<proto::ObjectChangeResponse>> Commit(std::string md5,
                                                           proto::ObjectAttributes attributes);

 private:
  // For a cluster that holds `added_bytes` more than it does now.
  void ChooseSizes(uint64_t added_bytes);
  uint64_t GetPlacementSeed() const;
  void StartBlock();
  Task<absl::StatusOr<proto::ObjectChangeResponse>> SendCommit(const std::string& md5);
  Task<absl::StatusOr<proto::ObjectChangeResponse>> PackRemainder(GroupId group,
                                                                  const std::string& md5);

  Backend& backend_;
  proto::CommitWriteRequest commit_;
  const GroupId group_;  // The key's at the start, which owns the dedicated blocks.
  PackingClass packing_class_;
  std::optional<uint64_t> size_;
  const uint64_t counted_bytes_;  // In SharedResources::uploading_bytes.
  BlockSizes sizes_;
  std::shared_ptr<OpenWrite> write_;  // Null until the first dedicated block.
  TransferWindow window_;
  uint64_t written_bytes_ = 0;
  uint64_t allocated_length_ = 0;
  uint64_t block_end_ = 0;  // The object offset at which the last dedicated block is full.
  UploadSlice remainder_;
};

}  // namespace stripeline::gateway
