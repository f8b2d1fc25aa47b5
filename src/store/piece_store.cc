#include "store/piece_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <string>
#include <utility>

#include "coding/piece_limits.h"
#include "config/files.h"
#include "store/file.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDeletedCopyPayload = "stripeline/deleted-copy";

constexpr size_t kRememberedDeleteCount = 100'000;

// File system blocks are as large as chunks.
uint64_t GetAllocatedBytes(uint64_t file_size) { return AlignUpToChunk(file_size); }

// The first byte of the ID.
size_t GetSubdirectoryIndex(CopyId copy_id) { return copy_id.high() >> 56; }

// Returns the files of `directory` that are named like copies, in inode order.
absl::StatusOr<std::vector<CopyId>> ListCopyFiles(const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, ListFileNames(directory));
  // A file in the subdirectory of other IDs could be neither opened nor deleted.
  const std::string directory_name = directory.filename();
  const std::string prefix = directory_name.size() == 2 ? directory_name : "";
  std::vector<CopyId> copy_ids;
  for (const std::string& name : names) {
    const absl::StatusOr<CopyId> id = CopyId::FromHex(name);
    if (id.ok() && name.starts_with(prefix)) copy_ids.push_back(*id);
  }
  return copy_ids;
}

void LogError(const absl::Status& status) {
  if (!status.ok()) spdlog::warn("{}", ToStd(status.message()));
}

absl::Status MakeDeletedCopyError(CopyId copy_id) {
  absl::Status status =
      absl::FailedPreconditionError("the copy was deleted: copy_id=" + copy_id.ToHex());
  status.SetPayload(kDeletedCopyPayload, absl::Cord());
  return status;
}

}  // namespace

absl::StatusOr<std::unique_ptr<PieceStore>> PieceStore::Open(
    const fs::path& directory, std::optional<uint64_t> capacity_bytes) {
  // Nothing at this path outlives a restart, and a file there would keep the disk out of service.
  if (std::error_code ignored; std::filesystem::is_regular_file(directory / "incoming", ignored)) {
    RETURN_IF_ERROR(RemoveFile(directory / "incoming").status());
  }
  std::unique_ptr<PieceStore> store(new PieceStore(directory, capacity_bytes));
  for (const fs::path& path : {store->pieces_, store->incoming_}) {
    RETURN_IF_ERROR(CreateDirectories(path));
    // A read-only disk is still read.
    LogError(MakeDirectoryPrivate(path));
  }
  ASSIGN_OR_RETURN(store->directory_id_, GetFileId(directory));
  // The previous process may have ended between a mkdir and its sync.
  for (const fs::path& path : {store->pieces_, directory, directory / ".."}) {
    RETURN_IF_ERROR(SyncFile(path));
  }
  RETURN_IF_ERROR(store->Load());
  return store;
}

PieceStore::PieceStore(const fs::path& directory, std::optional<uint64_t> capacity_bytes)
    : pieces_(directory / "pieces"),
      incoming_(directory / "incoming"),
      manifests_(directory / "manifests"),
      space_{.capacity_bytes = capacity_bytes},
      deleted_(kRememberedDeleteCount) {}

absl::Status PieceStore::Load() {
  ASSIGN_OR_RETURN(const std::vector<CopyId> unfinished_ids, ListCopyFiles(incoming_));
  for (const CopyId copy_id : unfinished_ids) {
    LogError(RemoveFile(incoming_ / copy_id.ToHex()).status());
  }
  const auto count_files = [&](const fs::path& directory) -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<CopyId> copy_ids, ListCopyFiles(directory));
    for (const CopyId copy_id : copy_ids) {
      const absl::StatusOr<uint64_t> size = GetFileSize(directory / copy_id.ToHex());
      LogError(size.status());
      AddUsage(GetSubdirectoryIndex(copy_id), GetAllocatedBytes(size.value_or(0)), 1);
    }
    return absl::OkStatus();
  };
  may_have_manifest_files_ = !absl::IsNotFound(GetFileSize(manifests_).status());
  RETURN_IF_ERROR(count_files(pieces_));
  for (size_t index = 0; index < kSubdirectoryCount; ++index) {
    const absl::Status status = count_files(GetSubdirectory(index));
    has_subdirectory_[index] = status.ok();
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  }
  return RefreshUsage();
}

fs::path PieceStore::GetSubdirectory(size_t index) const {
  return pieces_ / absl::StrFormat("%02x", index);
}

fs::path PieceStore::GetPiecePath(CopyId copy_id) const {
  return GetSubdirectory(GetSubdirectoryIndex(copy_id)) / copy_id.ToHex();
}

std::optional<PieceStore::StoredFile> PieceStore::FindFile(CopyId copy_id) const {
  fs::path path = GetPiecePath(copy_id);
  absl::StatusOr<uint64_t> size = GetFileSize(path);
  if (absl::IsNotFound(size.status())) {
    path = pieces_ / copy_id.ToHex();
    size = GetFileSize(path);
  }
  if (absl::IsNotFound(size.status())) return std::nullopt;
  return StoredFile{std::move(path), GetAllocatedBytes(size.value_or(0)), size.status()};
}

absl::StatusOr<PieceReader> PieceStore::OpenPiece(CopyId copy_id) const {
  return OpenReader(copy_id, nullptr, CachePolicy::kUse);
}

absl::StatusOr<PieceReader> PieceStore::OpenPiece(const PieceInfo& expected,
                                                  CachePolicy cache_policy) const {
  ASSIGN_OR_RETURN(PieceReader reader, OpenReader(expected.copy_id, &expected, cache_policy));
  if (reader.info().block_id == expected.block_id) return reader;
  return absl::DataLossError(
      absl::StrFormat("OpenPiece: the file holds another block: expected {%s} actual {%s}",
                      FormatPieceInfo(expected), FormatPieceInfo(reader.info())));
}

absl::StatusOr<PieceReader> PieceStore::OpenReader(CopyId copy_id, const PieceInfo* expected,
                                                   CachePolicy cache_policy) const {
  absl::StatusOr<File> opened = File::Open(GetPiecePath(copy_id), O_RDONLY);
  const bool is_version_1 = absl::IsNotFound(opened.status());
  if (is_version_1) opened = File::Open(pieces_ / copy_id.ToHex(), O_RDONLY);
  if (absl::IsNotFound(opened.status())) RETURN_IF_ERROR(ConfirmAbsence());
  ASSIGN_OR_RETURN(File file, std::move(opened));
  file.SetCachePolicy(cache_policy);
  if (is_version_1) return PieceReader::OpenVersion1(std::move(file), copy_id);
  if (expected == nullptr) return PieceReader::Open(std::move(file), copy_id);
  return PieceReader::OpenAs(std::move(file), *expected);
}

absl::StatusOr<std::unique_ptr<PieceWriter>> PieceStore::CreatePiece(CopyId copy_id,
                                                                     BlockId block_id,
                                                                     uint64_t length,
                                                                     SpaceClass space_class) {
  STRIPELINE_CHECK(length <= kMaxPieceBytes + kMaxPieceTrailerBytes);
  const PieceInfo info{.copy_id = copy_id, .block_id = block_id, .length = length};
  RETURN_IF_ERROR(ReserveIncoming(info, space_class));
  absl::StatusOr<File> file = File::Open(incoming_ / copy_id.ToHex(), O_WRONLY | O_CREAT | O_EXCL);
  if (!file.ok()) {
    ReleaseIncoming(copy_id, /*has_file=*/false);
    return file.status();
  }
  return std::make_unique<PieceWriter>(*this, *std::move(file), info, space_class);
}

void PieceStore::AddUsage(size_t subdirectory_index, int64_t used_bytes, int64_t piece_count) {
  SubdirectoryUsage& usage = subdirectory_usages_[subdirectory_index];
  used_bytes = std::max(used_bytes, -usage.used_bytes);
  piece_count = std::max(piece_count, -usage.piece_count);
  usage.used_bytes += used_bytes;
  usage.piece_count += piece_count;
  ++usage.change_count;
  space_.used_bytes += used_bytes;
  space_.piece_count += piece_count;
}

absl::Status PieceStore::CheckWritable(CopyId copy_id, uint64_t bytes,
                                       SpaceClass space_class) const {
  if (deleted_.Contains(copy_id)) return MakeDeletedCopyError(copy_id);
  const uint64_t free_bytes = space_.GetUsage().GetAvailableBytes(space_class);
  if (bytes <= free_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrFormat("disk is full: copy_id=%s needed_bytes=%d free_bytes=%d", copy_id.ToHex(),
                      bytes, free_bytes));
}

absl::Status PieceStore::ReserveIncoming(const PieceInfo& info, SpaceClass space_class) {
  const auto make_exists_error = [&] {
    return absl::AlreadyExistsError("CreatePiece: copy exists: copy_id=" + info.copy_id.ToHex());
  };
  {
    // Taken before the file is looked for, so that another writer cannot publish it in between.
    const std::scoped_lock lock(mutex_);
    if (!reservations_.try_emplace(info.copy_id, 0).second) return make_exists_error();
  }
  const absl::Status status = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const bool is_stored, ContainsPiece(info.copy_id));
    if (is_stored) return make_exists_error();
    RETURN_IF_ERROR(RefreshUsage());
    const uint64_t bytes = GetAllocatedBytes(GetPieceFileSize(info.length));
    const std::scoped_lock lock(mutex_);
    RETURN_IF_ERROR(CheckWritable(info.copy_id, bytes, space_class));
    reservations_[info.copy_id] = bytes;
    space_.incoming_bytes += bytes;
    return absl::OkStatus();
  }();
  if (!status.ok()) ReleaseIncoming(info.copy_id, /*has_file=*/false);
  return status;
}

absl::Status PieceStore::ReserveGrowth(const PieceInfo& info, uint64_t added_length) {
  const uint64_t bytes = GetAllocatedBytes(GetPieceFileSize(info.length + added_length)) -
                         GetAllocatedBytes(GetPieceFileSize(info.length));
  RETURN_IF_ERROR(RefreshUsage());
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(CheckWritable(info.copy_id, bytes, SpaceClass::kCustomer));
  AddUsage(GetSubdirectoryIndex(info.copy_id), bytes, 0);
  return absl::OkStatus();
}

absl::Status PieceStore::PublishIncoming(CopyId copy_id) {
  const size_t index = GetSubdirectoryIndex(copy_id);
  if (!has_subdirectory_[index]) {
    RETURN_IF_ERROR(MakeDirectory(GetSubdirectory(index)));
    RETURN_IF_ERROR(SyncDirectoryOrStop(pieces_));
    has_subdirectory_[index] = true;
  }
  const absl::Status status = RenameFile(incoming_ / copy_id.ToHex(), GetPiecePath(copy_id));
  if (absl::IsNotFound(status)) has_subdirectory_[index] = false;
  RETURN_IF_ERROR(status);
  {
    const std::scoped_lock lock(mutex_);
    const uint64_t bytes = std::exchange(reservations_.at(copy_id), 0);
    space_.incoming_bytes -= bytes;
    AddUsage(index, bytes, 1);
    // A delete that starts after this check finds the file.
    if (!deleted_.Contains(copy_id)) return absl::OkStatus();
  }
  RETURN_IF_ERROR(DeletePiece(copy_id, "deleted-while-written").status());
  return MakeDeletedCopyError(copy_id);
}

absl::Status PieceStore::SyncPieceEntry(CopyId copy_id) const {
  const std::optional<StoredFile> file = FindFile(copy_id);
  if (!file) return MakeDeletedCopyError(copy_id);
  return SyncDirectoryOrStop(file->path.parent_path());
}

// Linux reports a writeback error once, so a later fsync can succeed without the lost entries.
absl::Status PieceStore::SyncDirectoryOrStop(const fs::path& directory) const {
  ASSIGN_OR_RETURN(const File file, File::Open(directory, O_RDONLY));
  const absl::Status status = file.Sync();
  const std::scoped_lock lock(mutex_);
  directory_sync_status_.Update(status);
  return directory_sync_status_;
}

void PieceStore::ReleaseIncoming(CopyId copy_id, bool has_file) {
  if (has_file) LogError(RemoveFile(incoming_ / copy_id.ToHex()).status());
  const std::scoped_lock lock(mutex_);
  space_.incoming_bytes -= reservations_.extract(copy_id).mapped();
}

absl::StatusOr<std::vector<CopyId>> PieceStore::DeletePieces(std::span<const CopyId> copy_ids,
                                                             std::string_view cause) {
  absl::Status status;
  std::vector<CopyId> absent_ids;
  // An absent file may have been removed by a call or process that has not synced its directory.
  // Files of version 1 are directly in `pieces_`.
  std::set<fs::path> directories = {pieces_};
  for (const CopyId copy_id : copy_ids) {
    const absl::StatusOr<bool> existed = DeletePiece(copy_id, cause);
    status.Update(existed.status());
    if (!existed.value_or(true)) absent_ids.push_back(copy_id);
    const size_t index = GetSubdirectoryIndex(copy_id);
    if (has_subdirectory_[index]) directories.insert(GetSubdirectory(index));
  }
  for (const fs::path& directory : directories) {
    const absl::Status sync_status = SyncDirectoryOrStop(directory);
    if (!absl::IsNotFound(sync_status)) status.Update(sync_status);
  }
  status.Update(RefreshUsage());
  if (!absent_ids.empty()) status.Update(ConfirmAbsence());
  RETURN_IF_ERROR(status);
  return absent_ids;
}

absl::StatusOr<bool> PieceStore::DeletePiece(CopyId copy_id, std::string_view cause) {
  {
    const std::scoped_lock lock(mutex_);
    deleted_.Insert(copy_id);
  }
  const std::optional<StoredFile> file = FindFile(copy_id);
  if (may_have_manifest_files_) LogError(RemoveManifestFile(copy_id));
  if (!file) return false;
  // Logged first, so that no crash leaves a deletion without a record.
  spdlog::info("deleting copy: copy_id={} bytes={} cause={}", copy_id.ToHex(),
               file->allocated_bytes, cause);
  ASSIGN_OR_RETURN(const bool is_removed, RemoveFile(file->path));
  if (is_removed) {
    const std::scoped_lock lock(mutex_);
    AddUsage(GetSubdirectoryIndex(copy_id), -static_cast<int64_t>(file->allocated_bytes), -1);
  }
  return true;
}

bool IsDeletedCopy(const absl::Status& status) {
  return status.GetPayload(kDeletedCopyPayload).has_value();
}

absl::StatusOr<bool> PieceStore::ContainsPiece(CopyId copy_id) const {
  const std::optional<StoredFile> file = FindFile(copy_id);
  if (file) RETURN_IF_ERROR(file->damage);
  return file.has_value();
}

absl::StatusOr<std::vector<CopyId>> PieceStore::ListPieces(std::optional<CopyId> start_after,
                                                           size_t limit, size_t end_prefix) const {
  std::vector<CopyId> copy_ids;
  const auto add_files = [&](const fs::path& directory) -> absl::Status {
    ASSIGN_OR_RETURN(const std::vector<CopyId> found_ids, ListCopyFiles(directory));
    for (const CopyId copy_id : found_ids) {
      if ((!start_after || copy_id > *start_after) && GetSubdirectoryIndex(copy_id) < end_prefix) {
        copy_ids.push_back(copy_id);
      }
    }
    return absl::OkStatus();
  };
  for (size_t index = start_after ? GetSubdirectoryIndex(*start_after) : 0;
       index < end_prefix && copy_ids.size() < limit; ++index) {
    if (!has_subdirectory_[index]) continue;
    const absl::Status status = add_files(GetSubdirectory(index));
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  }
  // Also fails if the whole directory has vanished.
  const absl::Status status = add_files(pieces_);
  RETURN_IF_ERROR(ConfirmAbsence());
  RETURN_IF_ERROR(status);
  std::ranges::sort(copy_ids);
  copy_ids.resize(std::min(copy_ids.size(), limit));
  return copy_ids;
}

absl::StatusOr<std::vector<CopyId>> PieceStore::ListAndRecountPieces() {
  std::unique_lock lock(mutex_);
  const auto earlier_usages = subdirectory_usages_;
  lock.unlock();
  ASSIGN_OR_RETURN(std::vector<CopyId> copy_ids, ListPieces());
  for (size_t index = 0; index < kSubdirectoryCount; ++index) {
    const SubdirectoryUsage& earlier = earlier_usages[index];
    const auto listed_ids = std::ranges::equal_range(copy_ids, index, {}, GetSubdirectoryIndex);
    if (!listed_ids.empty() && std::ssize(listed_ids) == earlier.piece_count) continue;
    int64_t used_bytes = 0;
    for (const CopyId copy_id : listed_ids) {
      used_bytes += FindFile(copy_id).value_or(StoredFile()).allocated_bytes;
    }
    // A subdirectory that has changed meanwhile is left to the next call.
    const std::scoped_lock usage_lock(mutex_);
    if (subdirectory_usages_[index].change_count != earlier.change_count) continue;
    AddUsage(index, used_bytes - earlier.used_bytes, std::ssize(listed_ids) - earlier.piece_count);
  }
  return copy_ids;
}

StoreUsage PieceStore::GetUsage() const {
  const std::scoped_lock lock(mutex_);
  return space_.GetUsage();
}

absl::Status PieceStore::CheckDirectoryIsUnchanged() const {
  ASSIGN_OR_RETURN(const FileId id, GetFileId(directory()));
  if (id == directory_id_) return absl::OkStatus();
  return absl::NotFoundError(directory().string() + " is no longer the directory that was opened");
}

absl::Status PieceStore::ConfirmAbsence() const {
  const absl::Status status = CheckDirectoryIsUnchanged();
  return absl::IsNotFound(status) ? absl::UnavailableError(status.message()) : status;
}

absl::Status PieceStore::RefreshUsage() {
  ASSIGN_OR_RETURN(const struct statvfs file_system, GetFileSystemAttributes(pieces_));
  const std::scoped_lock lock(mutex_);
  space_.file_system = file_system;
  return absl::OkStatus();
}

}  // namespace stripeline
