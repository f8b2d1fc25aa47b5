#include "packing/block_origin.h"

#include <algorithm>

namespace stripeline {

OriginMap OriginMap::FromOrigin(const proto::BlockOrigin& origin) {
  return {.kept = DecodeRanges(origin.kept_runs()).value_or(ByteRanges()),
          .stored_offset = origin.stored_offset()};
}

OriginMap OriginMap::FromBlock(const proto::BlockRecord& block) {
  if (block.has_origin()) return FromOrigin(block.origin());
  return {.kept = {{.begin = 0, .end = block.length()}}};
}

ByteRanges OriginMap::MapToStored(const ByteRanges& original_ranges) const {
  ByteRanges ranges = MapToShortened(kept, original_ranges);
  for (ByteRange& range : ranges) {
    range = {.begin = range.begin + stored_offset, .end = range.end + stored_offset};
  }
  return ranges;
}

ByteRanges OriginMap::MapFromStored(const ByteRanges& stored_ranges) const {
  ByteRanges ranges;
  for (const ByteRange& range : stored_ranges) {
    AppendRange(ranges, {.begin = std::max(range.begin, stored_offset) - stored_offset,
                         .end = std::max(range.end, stored_offset) - stored_offset});
  }
  return MapToOriginal(kept, ranges);
}

std::optional<uint64_t> OriginMap::FindStoredOffset(uint64_t offset, uint64_t length) const {
  const ByteRanges stored = MapToStored({{.begin = offset, .end = offset + length}});
  if (stored.empty() || stored.front().length() != length) return std::nullopt;
  return stored.front().begin;
}

std::vector<proto::BlockOrigin> ListOrigins(const proto::BlockOrigin& origin) {
  if (origin.merged().empty()) return {origin};
  return {origin.merged().begin(), origin.merged().end()};
}

std::vector<proto::BlockOrigin> ListOrigins(const proto::BlockRecord& block) {
  if (block.has_origin()) return ListOrigins(block.origin());
  proto::BlockOrigin origin;
  origin.set_block_id(block.block_id());
  *origin.mutable_kept_runs() = EncodeRanges(OriginMap::FromBlock(block).kept);
  return {origin};
}

proto::BlockOrigin StripRanges(const proto::BlockOrigin& origin) {
  proto::BlockOrigin stripped;
  stripped.set_block_id(origin.merged().empty() ? origin.block_id() : origin.merged(0).block_id());
  for (const proto::BlockOrigin& part : origin.merged()) {
    stripped.add_merged()->set_block_id(part.block_id());
  }
  return stripped;
}

bool ContainsExtent(const ByteRanges& ranges, const proto::Extent& extent) {
  const ByteRange frame{.begin = extent.offset() - extent.header_length(),
                        .end = extent.offset() + extent.length()};
  const ByteRanges stored = MapToShortened(ranges, {frame});
  return !stored.empty() && stored.front().length() == frame.length();
}

}  // namespace stripeline
