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

std::string MakeHoleKey(std::string_view block_id, uint64_t offset) {
  const int shift =
      std::max(kMinSegmentBits, static_cast<int>(std::bit_width(offset)) - kSegmentPrecisionBits);
  return MakeKey(Table::kHoles, block_id, static_cast<uint32_t>(offset >> shift << shift));
}

ByteRanges DecodeHoles(const proto::HoleRecord& record) {
  absl::StatusOr<ByteRanges> holes = DecodeRanges(record.runs());
  STRIPELINE_CHECK(holes.ok());
  return *std::move(holes);
}

}  // namespace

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
