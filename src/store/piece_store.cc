#include "store/piece_store.h"

#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <string>
#include <utility>

#include "base/saturating.h"
#include "coding/piece_limits.h"
#include "config/files.h"

namespace stripeline {
namespace {

constexpr const char* kDeletedCopyPayload = "stripeline/deleted-copy";

constexpr size_t kRememberedDeleteCount = 100'000;

// The reserve is a fraction of the capacity, up to a limit.
constexpr uint64_t kReserveDivisor = 10;
constexpr uint64_t kMaxReserveBytes = 4 * kGiB;
// No copy takes the end of a file system, which a voter, the logs and directories may need.
constexpr uint64_t kUnusedSpaceDivisor = 20;
constexpr uint64_t kMaxUnusedSpaceBytes = kGiB;

uint64_t GetReserveBytes(uint64_t capacity_bytes) {
  return std::min(capacity_bytes / kReserveDivisor, kMaxReserveBytes);
}

// File system blocks are as large as chunks.
uint64_t GetAllocatedBytes(uint64_t file_size) { return AlignUpToChunk(file_size); }

absl::StatusOr<File> OpenDirectory(const std::filesystem::path& path) {
  RETURN_IF_ERROR(CreateDirectories(path));
  return File::Open(path, O_RDONLY | O_DIRECTORY);
}

// Returns the files of `directory` that are named like copies, in inode order, which is the order
// in which the disk reads their attributes fastest.
absl::StatusOr<std::vector<CopyId>> ListCopyFiles(const File& directory) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(directory.path().c_str()), closedir);
  if (!stream) return MakeErrnoStatus("opendir " + directory.path().string());
  std::vector<std::pair<ino_t, CopyId>> entries;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(stream.get());  // Thread-safe: own stream.
    if (entry == nullptr) break;
    if (const auto id = CopyId::FromHex(entry->d_name); id.ok()) {
      entries.emplace_back(entry->d_ino, *id);
    }
  }
  if (errno != 0) return MakeErrnoStatus("readdir " + directory.path().string());
  std::ranges::sort(entries);
  std::vector<CopyId> copy_ids;
  copy_ids.reserve(entries.size());
  for (const auto& [inode, copy_id] : entries) copy_ids.push_back(copy_id);
  return copy_ids;
}

// Returns whether the file existed.
absl::StatusOr<bool> RemoveCopyFile(const File& directory, CopyId copy_id) {
  const std::string name = copy_id.ToHex();
  if (unlinkat(directory.descriptor(), name.c_str(), 0) == 0) return true;
  if (errno == ENOENT) return false;
  // Repeating cannot remove a damaged inode, and an error would hold up the rest of its batch.
  const bool is_damaged = errno == EUCLEAN || errno == EBADMSG || errno == EISDIR;
  const absl::Status status = MakeFileError("unlink", directory.path() / name);
  if (!is_damaged) return status;
  spdlog::warn("leaving a damaged file in place: {}", ToStd(status.message()));
  return false;
}

}  // namespace

absl::StatusOr<std::unique_ptr<PieceStore>> PieceStore::Open(
    const std::filesystem::path& directory, std::optional<uint64_t> capacity_bytes) {
  ASSIGN_OR_RETURN(File pieces, OpenDirectory(directory / "pieces"));
  ASSIGN_OR_RETURN(File incoming, OpenDirectory(directory / "incoming"));
  ASSIGN_OR_RETURN(const std::vector<CopyId> unfinished, ListCopyFiles(incoming));
  for (const CopyId copy_id : unfinished) {
    if (const absl::StatusOr<bool> removed = RemoveCopyFile(incoming, copy_id); !removed.ok()) {
      spdlog::warn("{}", removed.status().ToString());
    }
  }
  // The previous process may have ended between a rename and its sync.
  RETURN_IF_ERROR(pieces.Sync());
  RETURN_IF_ERROR(SyncDirectory(directory));
  RETURN_IF_ERROR(SyncDirectory(directory / ".."));
  std::unique_ptr<PieceStore> store(
      new PieceStore(std::move(pieces), std::move(incoming), capacity_bytes));
  RETURN_IF_ERROR(store->CountUsedSpace());
  return store;
}

PieceStore::PieceStore(File pieces, File incoming, std::optional<uint64_t> capacity_bytes)
    : pieces_(std::move(pieces)),
      incoming_(std::move(incoming)),
      capacity_bytes_(capacity_bytes),
      deleted_(kRememberedDeleteCount) {}

absl::Status PieceStore::CountUsedSpace() {
  ASSIGN_OR_RETURN(const std::vector<CopyId> copy_ids, ListCopyFiles(pieces_));
  for (const CopyId copy_id : copy_ids) {
    const absl::StatusOr<std::optional<uint64_t>> bytes = GetStoredBytes(copy_id);
    if (bytes.ok()) {
      used_bytes_ += bytes->value_or(0);
    } else {
      spdlog::warn("{}", bytes.status().ToString());
    }
  }
  piece_count_ = copy_ids.size();
  return absl::OkStatus();
}

absl::StatusOr<PieceReader> PieceStore::OpenPiece(CopyId copy_id) const {
  ASSIGN_OR_RETURN(File file, File::Open(pieces_.path() / copy_id.ToHex(), O_RDONLY));
  return PieceReader::Open(std::move(file), copy_id);
}

absl::StatusOr<PieceReader> PieceStore::OpenPiece(const PieceInfo& expected) const {
  ASSIGN_OR_RETURN(PieceReader reader, OpenPiece(expected.copy_id));
  if (reader.info() == expected) return reader;
  return absl::DataLossError(absl::StrFormat(
      "OpenPiece: the footer differs from the block record: expected {%s} actual {%s}",
      FormatPieceInfo(expected), FormatPieceInfo(reader.info())));
}

absl::StatusOr<std::unique_ptr<PieceWriter>> PieceStore::CreatePiece(CopyId copy_id,
                                                                     BlockId block_id,
                                                                     uint64_t length,
                                                                     SpaceClass space_class) {
  STRIPELINE_CHECK(length <= kMaxPieceBytes);
  const PieceInfo info{.copy_id = copy_id, .block_id = block_id, .length = length};
  RETURN_IF_ERROR(ReserveIncoming(info, space_class));
  absl::StatusOr<File> file =
      File::Open(incoming_.path() / copy_id.ToHex(), O_RDWR | O_CREAT | O_EXCL);
  if (!file.ok()) {
    ReleaseIncoming(info);
    return file.status();
  }
  return std::make_unique<PieceWriter>(*this, *std::move(file), info);
}

absl::Status PieceStore::ReserveIncoming(const PieceInfo& info, SpaceClass space_class) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(CheckNotDeleted(info.copy_id));
  ASSIGN_OR_RETURN(const bool is_stored, ContainsPiece(info.copy_id));
  if (is_stored || reservations_.contains(info.copy_id)) {
    return absl::AlreadyExistsError("CreatePiece: copy exists: copy_id=" + info.copy_id.ToHex());
  }
  ASSIGN_OR_RETURN(const StoreUsage usage, GetUsageLocked());
  const uint64_t bytes = GetAllocatedBytes(GetPieceFileSize(info.length));
  const uint64_t free_bytes =
      usage.free_bytes + (space_class == SpaceClass::kMaintenance ? usage.reserve_bytes : 0);
  if (bytes > free_bytes) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("CreatePiece: disk is full: copy_id=%s needed_bytes=%d free_bytes=%d",
                        info.copy_id.ToHex(), bytes, free_bytes));
  }
  reservations_[info.copy_id] = bytes;
  reserved_bytes_ += bytes;
  return absl::OkStatus();
}

absl::Status PieceStore::PublishIncoming(const PieceInfo& info) {
  const std::string name = info.copy_id.ToHex();
  {
    // The lock orders this against DeletePiece: either the check fails or the unlink finds the
    // file.
    const std::scoped_lock lock(mutex_);
    RETURN_IF_ERROR(CheckNotDeleted(info.copy_id));
    if (renameat(incoming_.descriptor(), name.c_str(), pieces_.descriptor(), name.c_str()) != 0) {
      return MakeErrnoStatus("rename " + (incoming_.path() / name).string());
    }
    const uint64_t bytes = std::exchange(reservations_.at(info.copy_id), 0);
    reserved_bytes_ -= bytes;
    used_bytes_ += bytes;
    ++piece_count_;
  }
  return SyncPieceDirectory();
}

// Linux reports a writeback error once, so a later fsync can succeed without the lost entries.
absl::Status PieceStore::SyncPieceDirectory() const {
  const absl::Status status = pieces_.Sync();
  const std::scoped_lock lock(mutex_);
  directory_sync_status_.Update(status);
  return directory_sync_status_;
}

void PieceStore::ReleaseIncoming(const PieceInfo& info) {
  if (const absl::StatusOr<bool> removed = RemoveCopyFile(incoming_, info.copy_id); !removed.ok()) {
    spdlog::warn("{}", removed.status().ToString());
  }
  const std::scoped_lock lock(mutex_);
  reserved_bytes_ -= reservations_.extract(info.copy_id).mapped();
}

absl::Status PieceStore::DeletePieces(std::span<const CopyId> copy_ids, std::string_view cause) {
  absl::Status status;
  for (const CopyId copy_id : copy_ids) status.Update(DeletePiece(copy_id, cause));
  status.Update(SyncPieceDirectory());
  return status;
}

absl::Status PieceStore::DeletePiece(CopyId copy_id, std::string_view cause) {
  {
    const std::scoped_lock lock(mutex_);
    deleted_.Insert(copy_id);
  }
  // A file whose attributes are unreadable was not counted.
  const std::optional<uint64_t> bytes = GetStoredBytes(copy_id).value_or(uint64_t{0});
  if (!bytes) return absl::OkStatus();
  // Logged first, so that no crash leaves a deletion without a record.
  spdlog::info("deleting copy: copy_id={} bytes={} cause={}", copy_id.ToHex(), *bytes, cause);
  ASSIGN_OR_RETURN(const bool existed, RemoveCopyFile(pieces_, copy_id));
  if (existed) {
    const std::scoped_lock lock(mutex_);
    used_bytes_ = SubtractSaturating(used_bytes_, *bytes);
    piece_count_ = SubtractSaturating(piece_count_, 1);
  }
  return absl::OkStatus();
}

absl::Status PieceStore::CheckNotDeleted(CopyId copy_id) const {
  if (!deleted_.Contains(copy_id)) return absl::OkStatus();
  absl::Status status =
      absl::FailedPreconditionError("the copy was deleted: copy_id=" + copy_id.ToHex());
  status.SetPayload(kDeletedCopyPayload, absl::Cord());
  return status;
}

bool IsDeletedCopy(const absl::Status& status) {
  return status.GetPayload(kDeletedCopyPayload).has_value();
}

absl::StatusOr<std::optional<uint64_t>> PieceStore::GetStoredBytes(CopyId copy_id) const {
  const std::string name = copy_id.ToHex();
  struct stat attributes{};
  if (fstatat(pieces_.descriptor(), name.c_str(), &attributes, 0) == 0) {
    return GetAllocatedBytes(attributes.st_size);
  }
  if (errno == ENOENT) return std::nullopt;
  return MakeFileError("stat", pieces_.path() / name);
}

absl::StatusOr<bool> PieceStore::ContainsPiece(CopyId copy_id) const {
  ASSIGN_OR_RETURN(const std::optional<uint64_t> bytes, GetStoredBytes(copy_id));
  return bytes.has_value();
}

absl::StatusOr<std::vector<CopyId>> PieceStore::ListPieces() const {
  ASSIGN_OR_RETURN(std::vector<CopyId> copy_ids, ListCopyFiles(pieces_));
  std::ranges::sort(copy_ids);
  return copy_ids;
}

absl::StatusOr<StoreUsage> PieceStore::GetUsage() const {
  const std::scoped_lock lock(mutex_);
  return GetUsageLocked();
}

absl::StatusOr<StoreUsage> PieceStore::GetUsageLocked() const {
  struct statvfs file_system{};
  if (fstatvfs(pieces_.descriptor(), &file_system) != 0) {
    return MakeErrnoStatus("statvfs " + pieces_.path().string());
  }
  const uint64_t file_system_bytes = file_system.f_blocks * file_system.f_frsize;
  const uint64_t capacity_bytes = capacity_bytes_.value_or(file_system_bytes);
  const uint64_t capacity_left = SubtractSaturating(capacity_bytes, used_bytes_ + reserved_bytes_);
  const uint64_t file_system_left = SubtractSaturating(
      file_system.f_bavail * file_system.f_frsize,
      std::min(file_system_bytes / kUnusedSpaceDivisor, kMaxUnusedSpaceBytes) + reserved_bytes_);
  const uint64_t free_bytes =
      std::min(SubtractSaturating(capacity_left, GetReserveBytes(capacity_bytes)),
               SubtractSaturating(file_system_left, GetReserveBytes(file_system_bytes)));
  return StoreUsage{.capacity_bytes = capacity_bytes,
                    .used_bytes = used_bytes_,
                    .free_bytes = free_bytes,
                    .reserve_bytes = std::min(capacity_left, file_system_left) - free_bytes,
                    .piece_count = piece_count_};
}

}  // namespace stripeline
