#pragma once

// Compaction replaces a block by a shortened one without changing any object: extents keep naming
// the original block, and the shortened block records which of its ranges it holds. Its payload is
// those ranges and then a trailer that repeats the record. See packing/trailer.h.
//
// A *merged* block holds ranges of several originals, one after the other. Its trailer has only
// `merged`. Its record has their IDs there, and otherwise describes the original that a lookup
// named.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "packing/byte_ranges.h"
#include "proto/records.pb.h"

namespace stripeline {

// Bounds the record of a merged block, which each of its lookups and deletes reads.
inline constexpr int kMaxMergedOriginCount = 16;

// Where a block stores the ranges that it keeps of one original block.
struct OriginMap {
  // Malformed runs keep nothing.
  static OriginMap FromOrigin(const proto::BlockOrigin& origin);
  // A shortened block's record must come from a lookup that follows forwarding.
  static OriginMap FromBlock(const proto::BlockRecord& block);

  // These leave out the bytes that the other block lacks.
  ByteRanges MapToStored(const ByteRanges& original_ranges) const;
  ByteRanges MapFromStored(const ByteRanges& stored_ranges) const;
  // Returns nullopt unless the block holds the whole range of the original.
  std::optional<uint64_t> FindStoredOffset(uint64_t offset, uint64_t length) const;

  ByteRanges kept;
  uint64_t stored_offset = 0;
};

// Returns the ID by which extents name `block`.
inline const std::string& GetOriginalId(const proto::BlockRecord& block) {
  return block.has_origin() ? block.origin().block_id() : block.block_id();
}

// Returns `origin.merged`, or else `origin` itself.
std::vector<proto::BlockOrigin> ListOrigins(const proto::BlockOrigin& origin);
// The same for any data block. One that is not shortened is its own origin.
std::vector<proto::BlockOrigin> ListOrigins(const proto::BlockRecord& block);

// Returns `origin` with nothing but the IDs of the originals.
proto::BlockOrigin StripRanges(const proto::BlockOrigin& origin);

// Returns the length of `block` without its trailer.
inline uint64_t GetDataLength(const proto::BlockRecord& block) {
  return block.length() - block.trailer_length();
}

// Returns whether `ranges` of the original block hold `extent` with its frame's header. Compaction
// would remove a frame that overlaps a hole.
bool ContainsExtent(const ByteRanges& ranges, const proto::Extent& extent);

}  // namespace stripeline
