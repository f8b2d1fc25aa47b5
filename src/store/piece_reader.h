#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/byte_buffer.h"
#include "base/status.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {

// Whole chunks of a piece and their stored checksums.
struct ChunkBuffer {
  ByteBuffer payload;
  std::string checksums;
};

// An open piece file of either format version. Const calls block and may run concurrently. The file
// stays readable after it is deleted.
class PieceReader {
 public:
  // Reads the header. Returns DataLoss if it is damaged or names a copy other than `copy_id`.
  static absl::StatusOr<PieceReader> Open(File file, CopyId copy_id);
  // Reads nothing. A file that is shorter or of another block fails when it is read.
  static PieceReader OpenAs(File file, const PieceInfo& info);
  static absl::StatusOr<PieceReader> OpenVersion1(File file, CopyId copy_id);

  // The length may exceed the block's, since bytes are appended before they are committed.
  const PieceInfo& info() const { return info_; }
  bool is_version_1() const { return is_version_1_; }

  // Reads the chunks that overlap the range, in one access, without verifying them. The last one
  // may end anywhere after the range. Returns DataLoss if the piece ends before the range.
  absl::Status ReadChunks(uint64_t offset, uint64_t length, ChunkBuffer& buffer) const;

  // Returns the range as a view of `buffer`. Returns DataLoss if it does not match its write-time
  // checksums. `on_verified` gets the range's consecutive parts and their offsets, each while it
  // is in the CPU's cache.
  absl::StatusOr<std::string_view> ReadVerified(
      uint64_t offset, uint64_t length, ChunkBuffer& buffer,
      absl::FunctionRef<void(uint64_t, std::string_view)> on_verified =
          [](uint64_t, std::string_view) {}) const;

 private:
  // Gets the offset of a chunk, and the chunk.
  using ChunkVisitor = absl::FunctionRef<absl::Status(uint64_t, const StoredChunk&)>;

  PieceReader(File file, const PieceInfo& info, bool is_version_1)
      : file_(std::move(file)), info_(info), is_version_1_(is_version_1) {}

  absl::Status VisitChunks(uint64_t offset, uint64_t length, ChunkBuffer& buffer,
                           ChunkVisitor visit) const;
  // `begin` is chunk-aligned.
  absl::Status ReadCells(uint64_t begin, uint64_t end, ChunkBuffer& buffer,
                         ChunkVisitor visit) const;
  absl::Status ReadVersion1Chunks(uint64_t begin, uint64_t end, ChunkBuffer& buffer,
                                  ChunkVisitor visit) const;
  absl::Status MakeTruncationError(uint64_t offset) const;

  File file_;
  PieceInfo info_;
  bool is_version_1_;
};

}  // namespace stripeline
