#include "packing/block_origin.h"

namespace stripeline {

ByteRanges GetKeptRanges(const proto::BlockRecord& block) {
  if (!block.has_origin()) return {{.begin = 0, .end = block.length()}};
  return DecodeRanges(block.origin().kept_runs()).value_or(ByteRanges());
}

std::optional<uint64_t> FindStoredOffset(const ByteRanges& kept, uint64_t offset, uint64_t length) {
  const ByteRanges stored = MapToShortened(kept, {{.begin = offset, .end = offset + length}});
  if (stored.empty() || stored.front().length() != length) return std::nullopt;
  return stored.front().begin;
}

}  // namespace stripeline
