#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "store/file.h"
#include "store/piece_store.h"

namespace stripeline {

// Extends a new copy in place, with customer space. Whatever part of an append reaches the disk
// before a crash, the synced prefix stays readable. A file is never opened for appending again, so
// nothing is ever written after a torn append. Calls block.
class PieceAppender {
 public:
  // Stores and syncs `bytes` as a new copy. Errors are those of PieceStore::CreatePiece.
  static absl::StatusOr<std::unique_ptr<PieceAppender>> Create(PieceStore& store, CopyId copy_id,
                                                               BlockId block_id,
                                                               std::string_view bytes);

  // After an error of these two, the appender must not be used again.
  absl::Status Append(std::string_view bytes);
  absl::Status Sync();

  const PieceInfo& info() const { return info_; }
  uint64_t synced_length() const { return synced_length_; }

  PieceAppender(PieceStore& store, File file, const PieceInfo& info, std::string_view bytes);

 private:
  PieceStore& store_;
  const File file_;
  PieceInfo info_;
  uint64_t synced_length_;
  // The last cell as written, or empty if it is full.
  std::string open_cell_;
  size_t latest_slot_index_ = 0;
  bool is_latest_slot_synced_ = true;
};

}  // namespace stripeline
