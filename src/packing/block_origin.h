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

}  // namespace stripeline
