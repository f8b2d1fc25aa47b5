#pragma once

#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <vector>

#include "base/status.h"

namespace stripeline {

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t length() const { return end - begin; }
  bool operator==(const ByteRange&) const = default;
};

// Ascending, non-empty ranges that neither overlap nor touch.
using ByteRanges = std::vector<ByteRange>;
// The stored form: for each range, its distance from the previous one, and its length.
using RunLengths = google::protobuf::RepeatedField<uint64_t>;

// Adds a range that does not start before the end of `ranges`. Ignores an empty one.
void AppendRange(ByteRanges& ranges, ByteRange range);

uint64_t SumLengths(const ByteRanges& ranges);

// Returns the rest of [0, length).
ByteRanges InvertRanges(const ByteRanges& ranges, uint64_t length);

// A shortened block is the concatenation of the `kept` ranges of an original block. These convert
// ranges between the two blocks' offsets, and leave out the bytes that the other block lacks.
ByteRanges MapToShortened(const ByteRanges& kept, const ByteRanges& original_ranges);
ByteRanges MapToOriginal(const ByteRanges& kept, const ByteRanges& shortened_ranges);

RunLengths EncodeRanges(const ByteRanges& ranges);
// Returns InvalidArgument unless `runs` is a list of pairs that ends within a piece's size limit.
absl::StatusOr<ByteRanges> DecodeRanges(const RunLengths& runs);

}  // namespace stripeline
