#pragma once

// The layout of a piece file: a header, then one cell for each chunk of the payload. A cell is two
// checksum slots and the chunk. An append that continues a chunk uses the slot that the last sync
// did not, so no synced byte ever changes. See docs/on-disk-format.md.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/saturating.h"
#include "base/status.h"
#include "coding/checksum.h"

namespace stripeline {

inline constexpr uint32_t kPieceFormatVersion = 2;
inline constexpr uint64_t kPieceHeaderBytes = 48;
inline constexpr uint64_t kSlotBytes = 6;
inline constexpr uint64_t kCellSlotsBytes = 2 * kSlotBytes;
inline constexpr uint64_t kCellBytes = kCellSlotsBytes + kChunkBytes;

// A copy, or the prefix of it that a block record describes.
struct PieceInfo {
  CopyId copy_id;
  BlockId block_id;
  uint64_t length = 0;

  bool operator==(const PieceInfo&) const = default;
};

// Returns the file offset of the cell that holds `payload_offset`.
constexpr uint64_t GetCellOffset(uint64_t payload_offset) {
  return kPieceHeaderBytes + (payload_offset / kChunkBytes * kCellBytes);
}

constexpr uint64_t GetPieceFileSize(uint64_t length) {
  return kPieceHeaderBytes + length + (CountChunks(length) * kCellSlotsBytes);
}

// Returns the payload length of a file of `file_size` bytes.
constexpr uint64_t GetStoredLength(uint64_t file_size) {
  const uint64_t bytes = SubtractSaturating(file_size, kPieceHeaderBytes);
  return (bytes / kCellBytes * kChunkBytes) +
         SubtractSaturating(bytes % kCellBytes, kCellSlotsBytes);
}

std::string EncodePieceHeader(CopyId copy_id, BlockId block_id);

// Returns the block that the start of a file names. Returns DataLoss if the header is damaged, of
// another format version or of a copy other than `copy_id`.
absl::StatusOr<BlockId> DecodePieceHeader(std::string_view bytes, CopyId copy_id);

// Appends to `parts` the cells of `bytes`, which starts at the chunk-aligned `offset` of the block.
// Each uses its first slot. The parts are views of `bytes` and of the result.
[[nodiscard]] std::vector<char> AppendCellParts(BlockId block_id, uint64_t offset,
                                                std::string_view bytes,
                                                std::vector<std::string_view>& parts);
// As that, but copies them.
void AppendCells(BlockId block_id, uint64_t offset, std::string_view bytes, std::string& cells);

// Makes slot `slot_index` of `cell` cover all of the cell's payload, which starts at `offset`.
void FillSlot(BlockId block_id, uint64_t offset, size_t slot_index, std::string& cell);

// A prefix of a cell's payload and its checksum, as views of the cell.
struct StoredChunk {
  std::string_view bytes;
  std::string_view checksum;
};

// Returns a chunk of at least `min_length` bytes, or nullopt if no slot covers that many. The
// caller still has to verify it.
std::optional<StoredChunk> DecodeCell(BlockId block_id, uint64_t offset, std::string_view cell,
                                      uint64_t min_length);

// Returns the fields of `info` as "name=value" pairs.
std::string FormatPieceInfo(const PieceInfo& info);

}  // namespace stripeline
