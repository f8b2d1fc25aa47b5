#include "gateway/storage/speculative_read.h"

#include <algorithm>
#include <utility>

#include "packing/block_origin.h"
#include "packing/object_page.h"

namespace stripeline::gateway {

void SpeculativeRead::Start(const std::optional<RangeSpec>& range_spec) {
  const std::optional<LocationHint> hint =
      backend_.location_cache().FindHint(name_hash_, Clock::now());
  if (!hint) return;
  const absl::StatusOr<ByteRange> range =
      range_spec ? range_spec->Resolve(hint->object_size) : ByteRange{0, hint->object_size};
  if (!range.ok() || range->offset >= hint->extent_length) return;
  offset_ = hint->extent_offset + range->offset;
  length_ = std::min(range->length, hint->extent_length - range->offset);
  if (length_ > kMaxBytes) return;
  proto::BlockRecord record;
  STRIPELINE_CHECK(record.ParseFromString(hint->block_record));
  auto block = std::make_shared<ExtentBlock>(std::move(record), /*is_cached=*/false);
  original_id_ = block->original_id;
  location_ = block->location;
  location_->is_speculative = true;
  slice_ = StartExtentRead(backend_, std::move(block), offset_, length_);
}

std::shared_ptr<PendingSlice> SpeculativeRead::TakeSlice(const proto::BlockRecord& block,
                                                         uint64_t offset, uint64_t length) {
  std::shared_ptr<PendingSlice> slice = std::move(slice_);
  // A merged block has the same offsets in several originals.
  if (slice == nullptr || GetOriginalId(block) != original_id_ ||
      block.block_id() != location_->block.block_id() || offset != offset_ || length != length_) {
    return nullptr;
  }
  if (slice->finished.is_set()) return slice->bytes.ok() ? slice : nullptr;
  // The copies may have changed since the hint.
  if (block.stripe_id() != location_->block.stripe_id()) location_->stripe.reset();
  location_->block = block;
  location_->is_speculative = false;
  return slice;
}

void SpeculativeRead::RecordLookup(const proto::LookupObjectResponse& lookup) {
  const proto::Extent& extent = GetFirstExtent(lookup);
  const auto block = std::ranges::find(lookup.blocks(), extent.block_id(), GetOriginalId);
  if (block == lookup.blocks().end()) return EraseHint();
  backend_.location_cache().SetHint(name_hash_,
                                    {.object_size = lookup.object().size(),
                                     .extent_offset = extent.offset(),
                                     .extent_length = extent.length(),
                                     .block_record = block->SerializeAsString()},
                                    Clock::now());
}

}  // namespace stripeline::gateway
