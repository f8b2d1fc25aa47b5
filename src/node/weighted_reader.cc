#include "node/weighted_reader.h"

#include <algorithm>
#include <array>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace stripeline {

WeightedReader::WeightedReader(const proto::WeightedSource& weights) {
  uint64_t begin = 0;
  for (int index = 0; index < weights.chunk_counts_size(); ++index) {
    const uint64_t end = begin + (weights.chunk_counts(index) * kChunkBytes);
    const auto coefficient = static_cast<uint8_t>(weights.coefficients()[index]);
    if (coefficient != 0 && begin < end) runs_.push_back({begin, end, coefficient});
    begin = end;
  }
}

absl::StatusOr<std::string> WeightedReader::Read(PieceScanner& scanner, uint64_t offset,
                                                 uint64_t length) const {
  std::string weighted_bytes(length, '\0');
  ChunkBuffer buffer;
  for (auto run = std::ranges::upper_bound(runs_, offset, {}, &Run::end);
       run != runs_.end() && run->begin < offset + length; ++run) {
    const uint64_t begin = std::max(run->begin, offset);
    const uint64_t end = std::min(run->end, offset + length);
    ASSIGN_OR_RETURN(const std::string_view bytes,
                     scanner.ReadVerified(begin, end - begin, buffer));
    const std::array rows = {&weighted_bytes[begin - offset]};
    RowEncoder({&run->coefficient, 1}).Fold(bytes, rows);
  }
  return weighted_bytes;
}

}  // namespace stripeline
