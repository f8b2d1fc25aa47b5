#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "gateway/storage/backend.h"
#include "gateway/storage/extent_reader.h"
#include "gateway/storage/speculative_read.h"

namespace stripeline::gateway {

// How many block records a reader looks up at a time.
inline constexpr int kBlockLookupCount = 16;

// Streams a range of an object, reading ahead within a TransferWindow and the gateway's limit
// on bytes in flight. It may be destroyed at any time between calls.
class ObjectReader {
 public:
  // `lookup` must outlive the reader, and the range must lie within its object. Blocks that
  // `lookup` lacks are looked up when they are needed. So are extents, in `bucket`, if it is a
  // page. `speculative_read`, if any, may supply the first slice, and must outlive the reader.
  ObjectReader(Backend& backend, const proto::LookupObjectResponse& lookup, uint64_t offset,
               uint64_t length, std::string bucket = {},
               SpeculativeRead* speculative_read = nullptr);

  bool is_finished() const { return unrequested_bytes_ == 0 && slices_.empty(); }

  // Returns the next slice, which is never empty, or the error of ReadSlice. That is also NotFound
  // if further extents are needed of an object that was replaced. Requires !is_finished().
  Task<absl::StatusOr<ByteBuffer>> ReadNextSlice();

 private:
  bool HasCurrentExtent() const { return extent_index_ < extents_->size(); }
  const proto::Extent& GetCurrentExtent() const { return extents_->Get(extent_index_); }
  uint64_t GetNextSliceLength() const;
  void SeekInPage(const proto::LookupObjectResponse& page);
  void SkipFinishedExtents();
  void AddLocations(const google::protobuf::RepeatedPtrField<proto::BlockRecord>& blocks);
  Task<absl::Status> RequestSlice(TransferWindow::Slot slot, InFlightLimiter::Permit permit);
  Task<absl::Status> LookUpExtents();
  Task<absl::Status> LookUpBlocks();

  Backend& backend_;
  const proto::LookupObjectResponse& first_page_;
  std::string bucket_;
  std::unique_ptr<const proto::LookupObjectResponse> later_page_;
  const google::protobuf::RepeatedPtrField<proto::Extent>* extents_ = nullptr;  // Of either page.
  PopularityTable::Request request_;
  SpeculativeRead* speculative_read_;  // Null after the first slice.
  TransferWindow window_;
  // The position of the next slice to request.
  int extent_index_ = 0;
  uint64_t offset_in_extent_ = 0;
  uint64_t offset_in_object_;
  uint64_t unrequested_bytes_;
  absl::flat_hash_map<std::string, std::shared_ptr<ExtentBlock>> locations_;  // By original ID.
  std::deque<std::shared_ptr<PendingSlice>> slices_;
};

}  // namespace stripeline::gateway
