// The manifest files of PieceStore. See docs/on-disk-format.md.

#include <fcntl.h>

#include "coding/checksum.h"
#include "coding/piece_limits.h"
#include "store/file.h"
#include "store/piece_store.h"

namespace stripeline {
namespace {

constexpr size_t kChecksumDigitCount = 8;

std::string EncodeManifestFile(CopyId copy_id, std::string_view manifest) {
  return absl::StrFormat("%08x", ExtendCrc32c(ComputeCrc32c(copy_id.ToBytes()), manifest))
      .append(manifest);
}

}  // namespace

absl::Status PieceStore::WriteManifestFile(CopyId copy_id, std::string_view manifest) {
  may_have_manifest_files_ = true;
  RETURN_IF_ERROR(MakeDirectory(manifests_));
  ASSIGN_OR_RETURN(const File file,
                   File::Open(manifests_ / copy_id.ToHex(), O_WRONLY | O_CREAT | O_TRUNC));
  // A delete that starts after this check finds the file.
  std::unique_lock lock(mutex_);
  const bool is_deleted = deleted_.Contains(copy_id);
  lock.unlock();
  if (is_deleted || !FindFile(copy_id)) return RemoveManifestFile(copy_id);
  RETURN_IF_ERROR(file.WriteAt(0, EncodeManifestFile(copy_id, manifest)));
  RETURN_IF_ERROR(file.Sync());
  RETURN_IF_ERROR(SyncDirectoryOrStop(manifests_));
  return SyncDirectoryOrStop(directory());
}

absl::StatusOr<std::optional<std::string>> PieceStore::ReadManifestFile(CopyId copy_id) const {
  std::string contents;
  const absl::Status status = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(const File file, File::Open(manifests_ / copy_id.ToHex(), O_RDONLY));
    ASSIGN_OR_RETURN(contents, file.ReadRange(0, kMaxPieceTrailerBytes));
    return absl::OkStatus();
  }();
  if (absl::IsNotFound(status) || absl::IsDataLoss(status)) return std::nullopt;
  RETURN_IF_ERROR(status);
  if (contents.size() < kChecksumDigitCount) return std::nullopt;
  std::string manifest = contents.substr(kChecksumDigitCount);
  if (EncodeManifestFile(copy_id, manifest) != contents) return std::nullopt;
  return manifest;
}

absl::Status PieceStore::RemoveManifestFile(CopyId copy_id) const {
  const std::filesystem::path path = manifests_ / copy_id.ToHex();
  // The disk's queue counts even a failed unlink as an access.
  if (absl::IsNotFound(GetFileSize(path).status())) return absl::OkStatus();
  return RemoveFile(path).status();
}

}  // namespace stripeline
