#pragma once

// Carries the chunk checksums of a piece over to a range that does not consist of whole chunks, so
// that a reader needs only the bytes of the range.
//
// The checksum of a cut chunk covers it up to the end of the range, with zeros before the range. It
// is wrong by exactly as much as the stored checksum was, so corruption still reaches the reader.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"

namespace stripeline {

// `bytes` and `checksums` are the chunks that overlap the range; the piece may end before it does.
// Adjusts `checksums` and returns the range within `bytes`. Overwrites the bytes before it.
std::string_view TrimChunks(BlockId block_id, uint64_t offset, uint64_t length,
                            std::span<char> bytes, std::string& checksums);

// Returns DataLoss unless `bytes` and `checksums` are what TrimChunks makes of intact chunks.
absl::Status VerifyTrimmedChunks(BlockId block_id, uint64_t offset, std::string_view bytes,
                                 std::string_view checksums);

}  // namespace stripeline
