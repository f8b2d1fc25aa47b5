#include "coding/range_checksum.h"

#include <algorithm>
#include <functional>

#include "coding/checksum.h"

namespace stripeline {

std::string_view TrimChunks(BlockId block_id, uint64_t offset, uint64_t length,
                            std::span<char> bytes, std::string& checksums) {
  std::string_view chunks(bytes.data(), bytes.size());
  const uint64_t chunks_offset = AlignDownToChunk(offset);
  const uint64_t begin = offset - chunks_offset;
  const uint64_t end = std::min<uint64_t>(begin + length, bytes.size());
  if (begin >= end) {
    checksums.clear();
    return chunks.substr(0, 0);
  }
  checksums.resize(CountChunks(end) * kChunkChecksumBytes);
  const bool is_first_cut = begin > 0;
  const bool is_last_cut = end < bytes.size();
  const uint64_t last_index = CountChunks(end) - 1;
  const auto toggle_checksum = [&](uint64_t index) {
    const std::string checksum =
        ComputeChunkChecksums(block_id, chunks_offset + (index * kChunkBytes),
                              chunks.substr(index * kChunkBytes, kChunkBytes));
    const auto stored = checksums.begin() + static_cast<ptrdiff_t>(index * kChunkChecksumBytes);
    std::transform(checksum.begin(), checksum.end(), stored, stored, std::bit_xor<>());
  };
  const auto toggle_cut_checksums = [&] {
    if (is_first_cut) toggle_checksum(0);
    if (is_last_cut && (last_index > 0 || !is_first_cut)) toggle_checksum(last_index);
  };
  toggle_cut_checksums();
  std::fill_n(bytes.begin(), begin, '\0');
  chunks = chunks.substr(0, end);
  toggle_cut_checksums();
  return chunks.substr(begin);
}

absl::Status VerifyTrimmedChunks(BlockId block_id, uint64_t offset, std::string_view bytes,
                                 std::string_view checksums) {
  if (offset % kChunkBytes == 0 || bytes.empty()) {
    return VerifyChunkChecksums(block_id, AlignDownToChunk(offset), bytes, checksums);
  }
  const std::string_view head = bytes.substr(0, AlignUpToChunk(offset) - offset);
  const std::string_view head_checksum = checksums.substr(0, kChunkChecksumBytes);
  RETURN_IF_ERROR(VerifyChunkChecksums(block_id, AlignDownToChunk(offset),
                                       std::string(offset % kChunkBytes, '\0').append(head),
                                       head_checksum));
  return VerifyChunkChecksums(block_id, AlignUpToChunk(offset), bytes.substr(head.size()),
                              checksums.substr(head_checksum.size()));
}

}  // namespace stripeline
