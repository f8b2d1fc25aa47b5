#include "metadata/holes.h"

#include <algorithm>
#include <bit>
#include <string>

#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

// A record holds the holes that begin in one segment of a block, so that a delete rewrites little
// and a block has few records. Segments are 256 KiB or, beyond 16 MiB, about 1/32 of their offset.
constexpr int kMinSegmentBits = 18;
constexpr int kSegmentPrecisionBits = 6;

uint64_t GetSegmentBegin(uint64_t offset) {
  const int shift =
      std::max(kMinSegmentBits, static_cast<int>(std::bit_width(offset)) - kSegmentPrecisionBits);
  return offset >> shift << shift;
}

std::string MakeHoleKey(std::string_view block_id, uint64_t offset) {
  return MakeKey(Table::kHoles, block_id, static_cast<uint32_t>(GetSegmentBegin(offset)));
}

ByteRanges DecodeHoles(const proto::HoleRecord& record) {
  absl::StatusOr<ByteRanges> holes = DecodeRanges(record.runs());
  STRIPELINE_CHECK(holes.ok());
  return *std::move(holes);
}

// Returns the holes that overlap `range`, and some others. A hole may extend beyond its segment, so
// this reads back to the last one that begins before `range`. None exceeds the deleted_bytes.
ByteRanges ListHolesAround(const Reader& state, const proto::BlockRecord& block, ByteRange range) {
  ByteRanges holes;
  for (uint64_t end = range.end; end > 0 && end + block.deleted_bytes() > range.begin;
       end = GetSegmentBegin(end - 1)) {
    const ByteRanges segment_holes =
        DecodeHoles(state.GetOrDefault<proto::HoleRecord>(MakeHoleKey(block.block_id(), end - 1)));
    holes.insert(holes.begin(), segment_holes.begin(), segment_holes.end());
    if (!holes.empty() && holes.front().begin <= range.begin) break;
  }
  return holes;
}

}  // namespace

ByteRanges SubtractHoles(const Reader& state, const proto::BlockRecord& block,
                         const ByteRanges& ranges) {
  if (block.deleted()) return {};
  if (block.deleted_bytes() == 0) return ranges;
  ByteRanges remainder;
  for (const ByteRange& range : ranges) {
    for (const ByteRange& live :
         InvertRanges(ListHolesAround(state, block, range), block.length())) {
      AppendRange(remainder, {.begin = std::max(live.begin, range.begin),
                              .end = std::min(live.end, range.end)});
    }
  }
  return remainder;
}

void AddHoles(Transaction& state, std::string_view block_id, const ByteRanges& ranges) {
  for (const ByteRange& range : ranges) {
    const std::string key = MakeHoleKey(block_id, range.begin);
    auto record = state.GetOrDefault<proto::HoleRecord>(key);
    ByteRanges holes = DecodeHoles(record);
    holes.insert(std::ranges::upper_bound(holes, range.begin, {}, &ByteRange::begin), range);
    ByteRanges merged;
    for (const ByteRange& hole : holes) AppendRange(merged, hole);
    *record.mutable_runs() = EncodeRanges(merged);
    state.Put(key, record);
  }
}

void EraseHoles(Transaction& state, const proto::BlockRecord& block) {
  if (block.deleted_bytes() == 0) return;
  const std::string prefix = MakeKey(Table::kHoles, block.block_id());
  for (std::string& key : state.ListKeys(prefix, GetPrefixEnd(prefix), SIZE_MAX)) {
    state.Delete(std::move(key));
  }
}

ByteRanges ListLiveRanges(const Reader& state, const proto::BlockRecord& block) {
  if (block.deleted()) return {};
  ByteRanges holes;
  if (block.deleted_bytes() > 0) {
    for (const auto& record :
         state.List<proto::HoleRecord>(MakeKey(Table::kHoles, block.block_id()))) {
      for (const ByteRange& hole : DecodeHoles(record)) AppendRange(holes, hole);
    }
  }
  return InvertRanges(holes, GetDataLength(block));
}

}  // namespace stripeline::metadata
