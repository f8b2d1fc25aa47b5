#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {

class PieceStore;

// An unfinished copy, from PieceStore::CreatePiece. Calls block. Writes may run concurrently with
// each other, but not with a commit. The caller writes every byte of the payload, then commits
// once. Destroying an uncommitted writer removes its file and frees its reserved space.
class PieceWriter {
 public:
  PieceWriter(PieceStore& store, File file, const PieceInfo& info);
  PieceWriter(const PieceWriter&) = delete;
  PieceWriter& operator=(const PieceWriter&) = delete;
  ~PieceWriter();

  const PieceInfo& info() const { return info_; }

  // Writes any range of the payload. Finish with ChecksumAndCommit.
  absl::Status WritePayload(uint64_t offset, std::string_view bytes) const;

  // Writes whole chunks with the checksums that their producer computed. Returns DataLoss if they
  // do not match. Finish with Commit.
  absl::Status WriteChunks(uint64_t offset, std::string_view bytes,
                           std::string_view checksums) const;

  // Returns OK only after the file and its directory entry are synced. After a crash the copy is
  // complete or absent. Returns FailedPrecondition if the copy was deleted meanwhile.
  absl::Status Commit(uint32_t crc32c);

  // Computes the checksums of the written payload and commits.
  absl::Status ChecksumAndCommit();

 private:
  PieceStore& store_;
  File file_;
  PieceInfo info_;
};

}  // namespace stripeline
