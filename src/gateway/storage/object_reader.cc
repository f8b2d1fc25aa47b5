#include "gateway/storage/object_reader.h"

#include <algorithm>
#include <utility>

#include "metadata/block_copies.h"
#include "packing/block_origin.h"
#include "packing/object_page.h"

namespace stripeline::gateway {

ObjectReader::ObjectReader(Backend& backend, const proto::LookupObjectResponse& lookup,
                           uint64_t offset, uint64_t length, std::string bucket,
                           SpeculativeRead* speculative_read)
    : backend_(backend),
      first_page_(lookup),
      bucket_(std::move(bucket)),
      request_(backend.popularity(), bucket_, lookup.object().key(), offset,
               lookup.archived() || std::ranges::any_of(lookup.blocks(), IsStriped), Clock::now()),
      speculative_read_(speculative_read),
      window_(backend.transfer_budget()),
      offset_in_object_(offset),
      unrequested_bytes_(length) {
  SeekInPage(lookup);
  if (speculative_read == nullptr) return;
  // A speculative read would bypass the slice cache.
  if (backend.slice_cache().CanHold(std::min(length, kSliceBytes)) && request_.IsPopular()) {
    speculative_read->EraseHint();
  } else {
    speculative_read->RecordLookup(lookup);
  }
}

Task<absl::StatusOr<ByteBuffer>> ObjectReader::ReadNextSlice() {
  while (unrequested_bytes_ > 0) {
    if (!HasCurrentExtent()) CO_RETURN_IF_ERROR(co_await LookUpExtents());
    TransferWindow::Slot slot = slices_.empty() ? co_await window_.Acquire(GetNextSliceLength())
                                                : window_.TryAcquire(GetNextSliceLength());
    if (slot == nullptr) break;
    InFlightLimiter::Permit permit;
    if (!slices_.empty()) {
      if (!backend_.read_ahead_limiter().HasCapacity(Clock::now())) break;
      permit = backend_.read_ahead_limiter().Acquire(GetNextSliceLength());
    }
    CO_RETURN_IF_ERROR(co_await RequestSlice(std::move(slot), std::move(permit)));
  }
  const std::shared_ptr<PendingSlice> slice = std::move(slices_.front());
  slices_.pop_front();
  co_await slice->finished.Wait();
  co_return std::move(slice->bytes);
}

uint64_t ObjectReader::GetNextSliceLength() const {
  return std::min(
      {kSliceBytes, unrequested_bytes_, GetCurrentExtent().length() - offset_in_extent_});
}

// Leaves no current extent if `page` lacks the next byte.
void ObjectReader::SeekInPage(const proto::LookupObjectResponse& page) {
  extents_ = &page.object().extents();
  extent_index_ = extents_->size();
  if (offset_in_object_ < page.page().extent_offset()) return;
  extent_index_ = 0;
  offset_in_extent_ = offset_in_object_ - page.page().extent_offset();
  AddLocations(page.blocks());
  SkipFinishedExtents();
}

void ObjectReader::SkipFinishedExtents() {
  while (HasCurrentExtent() && offset_in_extent_ >= GetCurrentExtent().length()) {
    offset_in_extent_ -= GetCurrentExtent().length();
    locations_.erase(GetCurrentExtent().block_id());
    ++extent_index_;
  }
}

void ObjectReader::AddLocations(
    const google::protobuf::RepeatedPtrField<proto::BlockRecord>& blocks) {
  for (const proto::BlockRecord& block : blocks) {
    locations_[GetOriginalId(block)] = std::make_shared<ExtentBlock>(block, /*is_cached=*/false);
  }
}

Task<absl::Status> ObjectReader::RequestSlice(TransferWindow::Slot slot,
                                              InFlightLimiter::Permit permit) {
  const proto::Extent& extent = GetCurrentExtent();
  if (!locations_.contains(extent.block_id())) CO_RETURN_IF_ERROR(co_await LookUpBlocks());
  const uint64_t length = GetNextSliceLength();
  const uint64_t offset = extent.offset() + offset_in_extent_;
  const std::shared_ptr<ExtentBlock>& block = locations_.at(extent.block_id());
  CO_RETURN_IF_ERROR(backend_.reporter().RecordRead(block->location->block, length));
  block->location->is_cached = backend_.slice_cache().CanHold(length) && request_.IsPopular();
  std::shared_ptr<PendingSlice> slice;
  if (SpeculativeRead* read = std::exchange(speculative_read_, nullptr)) {
    slice = read->TakeSlice(block->location->block, offset, length);
  }
  if (slice == nullptr) slice = StartExtentRead(backend_, block, offset, length, std::move(permit));
  slice->slot = std::move(slot);
  slices_.push_back(std::move(slice));
  backend_.metrics().read_bytes.Increment(static_cast<double>(length));
  offset_in_extent_ += length;
  offset_in_object_ += length;
  unrequested_bytes_ -= length;
  SkipFinishedExtents();
  co_return absl::OkStatus();
}

Task<absl::Status> ObjectReader::LookUpExtents() {
  STRIPELINE_CHECK(first_page_.has_page() && !bucket_.empty());
  proto::LookupObjectRequest request;
  request.set_bucket(bucket_);
  request.set_key(first_page_.object().key());
  request.set_offset(offset_in_object_);
  request.set_length(unrequested_bytes_);
  request.set_max_block_count(kBlockLookupCount);
  request.set_allows_partial(true);
  CO_ASSIGN_OR_RETURN(auto page, co_await backend_.meta().Call(std::move(request)));
  if (!HasSameData(first_page_, page)) {
    co_return absl::NotFoundError(absl::StrCat(
        "LookUpExtents: the object is replaced or deleted: offset=", offset_in_object_));
  }
  later_page_ = std::make_unique<proto::LookupObjectResponse>(std::move(page));
  SeekInPage(*later_page_);
  STRIPELINE_CHECK(HasCurrentExtent());
  co_return absl::OkStatus();
}

Task<absl::Status> ObjectReader::LookUpBlocks() {
  proto::LookupBlocksRequest request;
  request.set_follow_forwarding(true);
  const int end_index = std::min(extents_->size(), extent_index_ + kBlockLookupCount);
  for (int index = extent_index_; index < end_index; ++index) {
    request.add_block_ids(extents_->Get(index).block_id());
  }
  CO_ASSIGN_OR_RETURN(const auto found, co_await backend_.meta().Call(std::move(request)));
  AddLocations(found.blocks());
  const std::string& block_id = GetCurrentExtent().block_id();
  if (locations_.contains(block_id)) co_return absl::OkStatus();
  co_return absl::NotFoundError(
      absl::StrCat("LookUpBlocks: block is deleted: block_id=", EncodeHex(block_id)));
}

}  // namespace stripeline::gateway
