#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/status.h"
#include "store/disk_space.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {

class PieceStore;

// An unfinished copy, from PieceStore::CreatePiece. Calls block. The caller writes every byte of
// the payload, then commits once. Destroying an uncommitted writer removes its file and frees its
// reserved space.
class PieceWriter {
 public:
  PieceWriter(PieceStore& store, File file, const PieceInfo& info, SpaceClass space_class);
  PieceWriter(const PieceWriter&) = delete;
  PieceWriter& operator=(const PieceWriter&) = delete;
  ~PieceWriter();

  const PieceInfo& info() const { return info_; }

  // Writes any range of the payload. Only whole chunks may be written twice.
  absl::Status WritePayload(uint64_t offset, std::string_view bytes);

  // Returns OK only after the file and its directory entry are synced. After a crash the copy is
  // complete or absent. Returns FailedPrecondition if the copy was deleted meanwhile.
  absl::Status Commit();

 private:
  struct PartialChunk {
    std::string bytes;
    uint64_t written_byte_count = 0;
  };

  // Appends the chunk's cell to `cells` and returns true if `part` completes it.
  bool AddToPartialChunk(uint64_t offset, std::string_view part, std::string& cells);

  PieceStore& store_;
  const File file_;
  const PieceInfo info_;
  const SpaceClass space_class_;
  std::map<uint64_t, PartialChunk> partial_chunks_;  // By offset.
  bool is_published_ = false;
};

}  // namespace stripeline
