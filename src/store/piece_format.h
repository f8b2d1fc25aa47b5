#pragma once

// The layout of a piece file: payload, chunk checksums, footer. See docs/on-disk-format.md.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"
#include "coding/checksum.h"

namespace stripeline {

inline constexpr uint32_t kPieceFormatVersion = 1;
inline constexpr uint64_t kPieceFooterBytes = 60;

// The contents of a footer.
struct PieceInfo {
  CopyId copy_id;
  BlockId block_id;
  uint64_t length = 0;
  uint32_t crc32c = 0;

  bool operator==(const PieceInfo&) const = default;
};

// Returns the file offset of the checksum of the chunk at the aligned `payload_offset`.
constexpr uint64_t GetChecksumOffset(uint64_t length, uint64_t payload_offset) {
  return length + payload_offset / kChunkBytes * kChunkChecksumBytes;
}

constexpr uint64_t GetFooterOffset(uint64_t length) {
  return GetChecksumOffset(length, AlignUpToChunk(length));
}

constexpr uint64_t GetPieceFileSize(uint64_t length) {
  return GetFooterOffset(length) + kPieceFooterBytes;
}

std::string EncodePieceFooter(const PieceInfo& info);

// Decodes the last kPieceFooterBytes of a file of `file_size` bytes. Returns DataLoss if they are
// damaged, do not fit the size or are of another format version.
absl::StatusOr<PieceInfo> DecodePieceFooter(std::string_view bytes, uint64_t file_size);

// Returns the fields of `info` as "name=value" pairs.
std::string FormatPieceInfo(const PieceInfo& info);

}  // namespace stripeline
