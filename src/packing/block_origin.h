#pragma once

// Compaction replaces a block by a shortened one without changing any object: extents keep naming
// the original block, and the shortened block records which of its ranges it holds. Its payload is
// those ranges and then a trailer that repeats the record. See packing/trailer.h.

#include <cstdint>
#include <optional>
#include <string>

#include "packing/byte_ranges.h"
#include "proto/records.pb.h"

namespace stripeline {

// Returns the ID by which extents name `block`.
inline const std::string& GetOriginalId(const proto::BlockRecord& block) {
  return block.has_origin() ? block.origin().block_id() : block.block_id();
}

// Returns the ranges of the original block that `block` holds. A shortened block's record must come
// from a lookup that follows forwarding.
ByteRanges GetKeptRanges(const proto::BlockRecord& block);

// Returns the length of `block` without its trailer.
inline uint64_t GetDataLength(const proto::BlockRecord& block) {
  return block.length() - block.trailer_length();
}

// Returns where a block with the `kept` ranges holds a range of the original block, or nullopt
// unless it holds all of it.
std::optional<uint64_t> FindStoredOffset(const ByteRanges& kept, uint64_t offset, uint64_t length);

// Returns whether `ranges` of the original block hold `extent` with its frame's header. Compaction
// would remove a frame that overlaps a hole.
inline bool ContainsExtent(const ByteRanges& ranges, const proto::Extent& extent) {
  return FindStoredOffset(ranges, extent.offset() - extent.header_length(),
                          extent.header_length() + extent.length())
      .has_value();
}

}  // namespace stripeline
