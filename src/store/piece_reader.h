#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "coding/fingerprint.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {

// Whole chunks of a piece and their stored checksums. Reusable between reads.
struct ChunkBuffer {
  std::string payload;
  std::string checksums;
};

// A finished piece file with a valid footer. Calls block and may run concurrently. The file stays
// readable after it is deleted.
class PieceReader {
 public:
  // Returns DataLoss if the footer is damaged or names a copy other than `copy_id`.
  static absl::StatusOr<PieceReader> Open(File file, CopyId copy_id);

  const PieceInfo& info() const { return info_; }

  // Reads the chunks that overlap the range, up to the end of the piece, without verifying them.
  absl::Status ReadChunks(uint64_t offset, uint64_t length, ChunkBuffer& buffer) const;

  // Returns the range, which must lie within the piece, as a view of `buffer`. Returns DataLoss if
  // it does not match its write-time checksums.
  absl::StatusOr<std::string_view> ReadVerified(uint64_t offset, uint64_t length,
                                                ChunkBuffer& buffer) const;

  // Reads the whole piece from the disk, not from the page cache, checks every checksum and returns
  // its digests.
  absl::StatusOr<PieceDigester> Verify() const;

 private:
  PieceReader(File file, const PieceInfo& info) : file_(std::move(file)), info_(info) {}

  File file_;
  PieceInfo info_;
};

// The size of the reads that go through a whole piece.
inline constexpr uint64_t kScanBytes = 32 * kChunkBytes;

}  // namespace stripeline
