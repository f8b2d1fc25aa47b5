#pragma once

// Piece files of format version 1, which are read but no longer written: payload, chunk checksums,
// footer. See docs/on-disk-format.md.

#include "base/status.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {

// Returns DataLoss if the footer is damaged, does not fit the file's size or names another copy.
absl::StatusOr<PieceInfo> ReadVersion1Footer(const File& file, CopyId copy_id);

// Returns the file offset of the checksum of the chunk at the aligned `payload_offset`.
constexpr uint64_t GetVersion1ChecksumOffset(uint64_t length, uint64_t payload_offset) {
  return length + (payload_offset / kChunkBytes * kChunkChecksumBytes);
}

}  // namespace stripeline
