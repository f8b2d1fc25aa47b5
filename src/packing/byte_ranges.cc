#include "packing/byte_ranges.h"

#include <algorithm>

#include "coding/piece_limits.h"

namespace stripeline {
namespace {

ByteRanges MapRanges(const ByteRanges& kept, const ByteRanges& ranges, bool is_to_shortened) {
  ByteRanges mapped;
  auto range = ranges.begin();
  uint64_t shortened_offset = 0;
  for (const ByteRange& run : kept) {
    const uint64_t source_begin = is_to_shortened ? run.begin : shortened_offset;
    const uint64_t source_end = source_begin + run.length();
    const uint64_t target_begin = is_to_shortened ? shortened_offset : run.begin;
    for (; range != ranges.end() && range->begin < source_end; ++range) {
      const auto map_offset = [&](uint64_t offset) {
        return target_begin + (std::clamp(offset, source_begin, source_end) - source_begin);
      };
      AppendRange(mapped, {.begin = map_offset(range->begin), .end = map_offset(range->end)});
      if (range->end > source_end) break;
    }
    shortened_offset += run.length();
  }
  return mapped;
}

}  // namespace

void AppendRange(ByteRanges& ranges, ByteRange range) {
  if (range.begin >= range.end) return;
  if (!ranges.empty() && ranges.back().end == range.begin) {
    ranges.back().end = range.end;
  } else {
    ranges.push_back(range);
  }
}

uint64_t SumLengths(const ByteRanges& ranges) {
  uint64_t length = 0;
  for (const ByteRange& range : ranges) length += range.length();
  return length;
}

ByteRanges InvertRanges(const ByteRanges& ranges, uint64_t length) {
  ByteRanges rest;
  uint64_t offset = 0;
  for (const ByteRange& range : ranges) {
    AppendRange(rest, {.begin = offset, .end = std::min(range.begin, length)});
    offset = range.end;
  }
  AppendRange(rest, {.begin = offset, .end = length});
  return rest;
}

ByteRanges MapToShortened(const ByteRanges& kept, const ByteRanges& original_ranges) {
  return MapRanges(kept, original_ranges, /*is_to_shortened=*/true);
}

ByteRanges MapToOriginal(const ByteRanges& kept, const ByteRanges& shortened_ranges) {
  return MapRanges(kept, shortened_ranges, /*is_to_shortened=*/false);
}

RunLengths EncodeRanges(const ByteRanges& ranges) {
  RunLengths runs;
  uint64_t offset = 0;
  for (const ByteRange& range : ranges) {
    runs.Add(range.begin - offset);
    runs.Add(range.length());
    offset = range.end;
  }
  return runs;
}

absl::StatusOr<ByteRanges> DecodeRanges(const RunLengths& runs) {
  if (runs.size() % 2 != 0) {
    return absl::InvalidArgumentError(absl::StrCat("odd run_count=", runs.size()));
  }
  ByteRanges ranges;
  uint64_t offset = 0;
  for (int index = 0; index < runs.size(); ++index) {
    if (runs[index] > kMaxPieceBytes - offset) {
      return absl::InvalidArgumentError(absl::StrCat(
          "run_length=", runs[index], " at offset=", offset, " exceeds limit=", kMaxPieceBytes));
    }
    if (index % 2 == 1) AppendRange(ranges, {.begin = offset, .end = offset + runs[index]});
    offset += runs[index];
  }
  return ranges;
}

}  // namespace stripeline
