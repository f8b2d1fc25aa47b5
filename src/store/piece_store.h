#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "store/disk_space.h"
#include "store/file.h"
#include "store/piece_reader.h"
#include "store/piece_writer.h"
#include "store/recent_set.h"

namespace stripeline {

// Stores one disk's checksummed pieces, one file per copy. The directories are the only index, so
// memory does not grow with the number of pieces.
//
// Thread-safe. Every call but GetUsage blocks on the disk, and none holds a lock while it does. The
// store must outlive its writers.
class PieceStore {
 public:
  // Creates the directories, removes unfinished copies and counts the used space. Never removes a
  // finished copy, however damaged. Without `capacity_bytes` the file system is the only limit.
  static absl::StatusOr<std::unique_ptr<PieceStore>> Open(const std::filesystem::path& directory,
                                                          std::optional<uint64_t> capacity_bytes);

  // Reads which block the copy holds. Returns NotFound if it is absent, or DataLoss.
  absl::StatusOr<PieceReader> OpenPiece(CopyId copy_id) const;

  // Opens a copy whose block and least length are known, without an access to the disk.
  absl::StatusOr<PieceReader> OpenPiece(const PieceInfo& expected, CachePolicy cache_policy) const;

  // Reserves space for a new copy. Returns ResourceExhausted if there is none, AlreadyExists if the
  // copy exists or is being written, and FailedPrecondition if it was deleted recently.
  absl::StatusOr<std::unique_ptr<PieceWriter>> CreatePiece(CopyId copy_id, BlockId block_id,
                                                           uint64_t length, SpaceClass space_class);

  // Removes tombstoned copies and logs each with `cause`. Returns those that were absent. A writer
  // of one of them can no longer commit or append. On success the removals are synced.
  absl::StatusOr<std::vector<CopyId>> DeletePieces(std::span<const CopyId> copy_ids,
                                                   std::string_view cause);

  // Makes a visible copy durable. After one failure, this and every commit fail until the store is
  // opened again.
  absl::Status SyncPieceEntry(CopyId copy_id) const;

  // A parity whose file has no intact manifest gets a second file, which is deleted with it. Stores
  // nothing if the copy is absent.
  absl::Status WriteManifestFile(CopyId copy_id, std::string_view manifest);
  // Returns nullopt if the file is absent or damaged.
  absl::StatusOr<std::optional<std::string>> ReadManifestFile(CopyId copy_id) const;

  absl::StatusOr<bool> ContainsPiece(CopyId copy_id) const;
  // Returns the first `limit` finished copies after `start_after`, sorted, among those whose
  // ID's first byte is below `end_prefix`.
  absl::StatusOr<std::vector<CopyId>> ListPieces(std::optional<CopyId> start_after = std::nullopt,
                                                 size_t limit = std::numeric_limits<size_t>::max(),
                                                 size_t end_prefix = kSubdirectoryCount) const;

  // As ListPieces. Also corrects the usage for files that were lost or added outside the store.
  absl::StatusOr<std::vector<CopyId>> ListAndRecountPieces();

  // Other users of the file system are seen as of the last write or RefreshUsage.
  StoreUsage GetUsage() const;
  absl::Status RefreshUsage();
  // Returns NotFound if another directory has been mounted or moved to the store's path.
  absl::Status CheckDirectoryIsUnchanged() const;
  // As that, but returns Unavailable. Call it after finding a file absent: files are reached by
  // path, so one of a disk that was unmounted or swapped only looks absent.
  absl::Status ConfirmAbsence() const;

  std::filesystem::path directory() const { return pieces_.parent_path(); }
  // Returns where a copy of the current format is.
  std::filesystem::path GetPiecePath(CopyId copy_id) const;

 private:
  friend class PieceAppender;
  friend class PieceWriter;

  static constexpr size_t kSubdirectoryCount = 256;

  struct StoredFile {
    std::filesystem::path path;
    uint64_t allocated_bytes = 0;
    absl::Status damage;  // Why the attributes are unreadable.
  };

  // The part of `space_` of the copies whose IDs belong to one subdirectory.
  struct SubdirectoryUsage {
    int64_t used_bytes = 0;
    int64_t piece_count = 0;
    uint64_t change_count = 0;
  };

  PieceStore(const std::filesystem::path& directory, std::optional<uint64_t> capacity_bytes);

  absl::Status Load();
  std::filesystem::path GetSubdirectory(size_t index) const;
  std::optional<StoredFile> FindFile(CopyId copy_id) const;
  absl::StatusOr<PieceReader> OpenReader(CopyId copy_id, const PieceInfo* expected,
                                         CachePolicy cache_policy) const;
  // Returns whether the copy existed.
  absl::StatusOr<bool> DeletePiece(CopyId copy_id, std::string_view cause);
  absl::Status RemoveManifestFile(CopyId copy_id) const;
  absl::Status SyncDirectoryOrStop(const std::filesystem::path& directory) const;
  // Both require `mutex_`. The numbers of AddUsage may be negative.
  void AddUsage(size_t subdirectory_index, int64_t used_bytes, int64_t piece_count);
  absl::Status CheckWritable(CopyId copy_id, uint64_t bytes, SpaceClass space_class) const;

  absl::Status ReserveIncoming(const PieceInfo& info, SpaceClass space_class);
  absl::Status PublishIncoming(CopyId copy_id);
  void ReleaseIncoming(CopyId copy_id, bool has_file);
  absl::Status ReserveGrowth(const PieceInfo& info, uint64_t added_length);

  const std::filesystem::path pieces_;
  const std::filesystem::path incoming_;
  const std::filesystem::path manifests_;
  FileId directory_id_;
  // Whether each subdirectory exists and its entry is synced.
  std::array<std::atomic<bool>, kSubdirectoryCount> has_subdirectory_{};
  std::atomic<bool> may_have_manifest_files_ = false;

  mutable std::mutex mutex_;
  mutable absl::Status directory_sync_status_;
  DiskSpace space_;
  std::array<SubdirectoryUsage, kSubdirectoryCount> subdirectory_usages_{};
  // The space that each unfinished copy has reserved.
  absl::flat_hash_map<CopyId, uint64_t> reservations_;
  // A write that arrives later than this memory reaches leaves a file that `meta` does not know,
  // which the next reconcile tombstones.
  RecentSet<CopyId> deleted_;
};

// Returns whether a write failed because its copy had been deleted, and not because of the disk.
bool IsDeletedCopy(const absl::Status& status);

}  // namespace stripeline
