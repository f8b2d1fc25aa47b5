#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "gateway/storage/backend.h"
#include "gateway/storage/slice_reader.h"
#include "gateway/storage/transfer_window.h"
#include "packing/byte_ranges.h"

namespace stripeline::gateway {

// How many block records a reader looks up at a time.
inline constexpr int kBlockLookupCount = 16;

// The block that holds the extents which name `original_id`.
struct ExtentBlock {
  ExtentBlock(const proto::BlockRecord& block, bool is_cached);

  std::string original_id;
  ByteRanges kept_ranges;
  std::shared_ptr<BlockLocation> location;
};

// Streams a range of an object, reading ahead within a TransferWindow. It may be destroyed at any
// time between calls.
class ObjectReader {
 public:
  // `lookup` must outlive the reader, and the range must lie within its object. Blocks that
  // `lookup` lacks are looked up when they are needed.
  ObjectReader(Backend& backend, const proto::LookupObjectResponse& lookup, uint64_t offset,
               uint64_t length);

  bool is_finished() const { return unrequested_bytes_ == 0 && slices_.empty(); }

  // Returns the next slice, which is never empty, or the error of ReadSlice. Requires
  // !is_finished().
  Task<absl::StatusOr<std::string>> ReadNextSlice();

 private:
  struct PendingSlice {
    TransferWindow::Slot slot;
    absl::StatusOr<std::string> bytes;
    Event finished;
  };

  const proto::Extent& GetCurrentExtent() const { return object_.extents(extent_index_); }
  uint64_t GetNextSliceLength() const;
  void SkipFinishedExtents();
  void AddLocations(const google::protobuf::RepeatedPtrField<proto::BlockRecord>& blocks);
  Task<absl::Status> RequestSlice(TransferWindow::Slot slot);
  Task<absl::Status> LookUpBlocks();

  Backend& backend_;
  const proto::ObjectRecord& object_;
  bool is_cached_;
  TransferWindow window_;
  // The position of the next slice to request.
  int extent_index_ = 0;
  uint64_t offset_in_extent_;
  uint64_t unrequested_bytes_;
  absl::flat_hash_map<std::string, std::shared_ptr<ExtentBlock>> locations_;  // By original ID.
  std::deque<std::shared_ptr<PendingSlice>> slices_;
};

}  // namespace stripeline::gateway
