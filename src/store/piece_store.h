#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "store/file.h"
#include "store/piece_reader.h"
#include "store/piece_writer.h"
#include "store/recent_set.h"

namespace stripeline {

// Customer writes fail first. The rest of a disk is the reserve, with which archival, compaction
// and repair free space again.
enum class SpaceClass : uint8_t { kCustomer, kMaintenance };

struct StoreUsage {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;     // Finished copies, rounded up to file system blocks.
  uint64_t free_bytes = 0;     // What new copies of any class may still take.
  uint64_t reserve_bytes = 0;  // What SpaceClass::kMaintenance may take in addition.
  uint64_t piece_count = 0;
};

// Stores one node's immutable, checksummed pieces, one file per copy. The directory is the only
// index, so memory does not grow with the number of pieces.
//
// Thread-safe; every call blocks on the disk. The store must outlive its writers.
class PieceStore {
 public:
  // Creates the directories, removes unfinished copies and counts the used space. Never removes a
  // finished copy, however damaged. Without `capacity_bytes` the file system is the only limit.
  static absl::StatusOr<std::unique_ptr<PieceStore>> Open(const std::filesystem::path& directory,
                                                          std::optional<uint64_t> capacity_bytes);

  // Returns NotFound if the copy is absent, or DataLoss if its footer is damaged.
  absl::StatusOr<PieceReader> OpenPiece(CopyId copy_id) const;

  // As above, and returns DataLoss unless the footer equals `expected`.
  absl::StatusOr<PieceReader> OpenPiece(const PieceInfo& expected) const;

  // Reserves space for a new copy. Returns ResourceExhausted if there is none, AlreadyExists if the
  // copy exists or is being written, and FailedPrecondition if it was deleted recently.
  absl::StatusOr<std::unique_ptr<PieceWriter>> CreatePiece(CopyId copy_id, BlockId block_id,
                                                           uint64_t length, SpaceClass space_class);

  // Removes tombstoned copies and logs each with `cause`. Returns OK only after the removals are
  // synced. Absent copies are no error, nor is a damaged inode that cannot be removed. A writer of
  // one of them can no longer commit.
  absl::Status DeletePieces(std::span<const CopyId> copy_ids, std::string_view cause);

  // Makes every copy that is visible now durable. After one failure, this and every commit and
  // delete fail until the store is opened again.
  absl::Status SyncPieceDirectory() const;

  absl::StatusOr<bool> ContainsPiece(CopyId copy_id) const;
  // Returns all finished copies, sorted.
  absl::StatusOr<std::vector<CopyId>> ListPieces() const;
  absl::StatusOr<StoreUsage> GetUsage() const;

 private:
  friend class PieceWriter;

  PieceStore(File pieces, File incoming, std::optional<uint64_t> capacity_bytes);

  absl::Status CountUsedSpace();
  absl::StatusOr<std::optional<uint64_t>> GetStoredBytes(CopyId copy_id) const;
  absl::Status DeletePiece(CopyId copy_id, std::string_view cause);
  // These two require `mutex_`.
  absl::StatusOr<StoreUsage> GetUsageLocked() const;
  absl::Status CheckNotDeleted(CopyId copy_id) const;

  absl::Status ReserveIncoming(const PieceInfo& info, SpaceClass space_class);
  absl::Status PublishIncoming(const PieceInfo& info);
  void ReleaseIncoming(const PieceInfo& info);

  const File pieces_;
  const File incoming_;
  const std::optional<uint64_t> capacity_bytes_;

  mutable std::mutex mutex_;
  mutable absl::Status directory_sync_status_;
  uint64_t used_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t piece_count_ = 0;
  // The space that each unfinished copy has reserved.
  absl::flat_hash_map<CopyId, uint64_t> reservations_;
  // A write that arrives later than this memory reaches leaves a file that `meta` does not know,
  // which the next reconcile tombstones.
  RecentSet<CopyId> deleted_;
};

// Returns whether a write failed because its copy had been deleted, and not because of the disk.
bool IsDeletedCopy(const absl::Status& status);

}  // namespace stripeline
