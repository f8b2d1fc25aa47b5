#pragma once

// CRC32C of whole pieces and of their chunks.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"

namespace stripeline {

inline constexpr uint64_t kChunkBytes = 4096;
inline constexpr uint64_t kChunkChecksumBytes = 4;

constexpr uint64_t CountChunks(uint64_t length) { return (length + kChunkBytes - 1) / kChunkBytes; }
constexpr uint64_t AlignDownToChunk(uint64_t offset) { return offset - offset % kChunkBytes; }
constexpr uint64_t AlignUpToChunk(uint64_t offset) { return CountChunks(offset) * kChunkBytes; }

// Returns the CRC32C of A + `bytes`, given that of A. The CRC32C of no bytes is 0.
uint32_t ExtendCrc32c(uint32_t crc32c, std::string_view bytes);
inline uint32_t ComputeCrc32c(std::string_view bytes) { return ExtendCrc32c(0, bytes); }

// Returns four little-endian bytes per chunk of `bytes`, which starts at the chunk-aligned `offset`
// of the block. Each checksum also covers `block_id` and the chunk's offset, so that bytes of
// another block or position never verify.
std::string ComputeChunkChecksums(BlockId block_id, uint64_t offset, std::string_view bytes);

// Returns DataLoss naming the first chunk of `bytes` that does not match `checksums`.
absl::Status VerifyChunkChecksums(BlockId block_id, uint64_t offset, std::string_view bytes,
                                  std::string_view checksums);

}  // namespace stripeline
