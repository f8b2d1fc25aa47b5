#include "node/history_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <string>
#include <utility>

#include "base/ids.h"
#include "coding/checksum.h"
#include "config/files.h"
#include "node/disk_calls.h"
#include "store/file.h"

namespace stripeline {
namespace {

constexpr const char* kFileName = "history";
// The file is overwritten in place, and a disk writes one sector atomically.
constexpr size_t kFileBytes = 256;
constexpr size_t kChecksumDigitCount = 8;
constexpr Duration kSaveInterval = 250ms;

// The CRC32C of the serialized mark, its length in one byte, the mark, and zeros.
std::string EncodeMark(const std::string& bytes) {
  std::string contents =
      absl::StrFormat("%08x%c%s", ComputeCrc32c(bytes), static_cast<char>(bytes.size()), bytes);
  contents.resize(kFileBytes);
  return contents;
}

absl::Status WriteInPlace(const std::filesystem::path& path, const std::string& contents,
                          bool is_synced) {
  if (absl::StatusOr<File> file = File::Open(path, O_WRONLY); file.ok()) {
    RETURN_IF_ERROR(file->WriteAt(0, contents));
    return is_synced ? file->Sync() : absl::OkStatus();
  }
  return WriteFileAtomically(path, contents, FileAccess::kOwnerOnly);
}

}  // namespace

proto::HistoryMark LoadHistoryMark(const std::filesystem::path& directory) {
  const absl::StatusOr<std::string> contents = ReadWholeFile(directory / kFileName, kFileBytes);
  if (absl::IsNotFound(contents.status())) return {};
  proto::HistoryMark mark;
  if (contents.ok() && contents->size() == kFileBytes) {
    const auto length = static_cast<unsigned char>((*contents)[kChecksumDigitCount]);
    const std::string bytes = contents->substr(kChecksumDigitCount + 1, length);
    if (EncodeMark(bytes) == *contents && mark.ParseFromString(bytes)) return mark;
  }
  spdlog::warn("ignoring the damaged file {}", (directory / kFileName).string());
  return {};
}

Task<void> HistoryWriter::RunForever() {
  for (absl::Status last_status;; co_await Sleep(kSaveInterval)) {
    const absl::Status status = co_await WriteMark(/*is_synced=*/false);
    if (std::exchange(last_status, status).ok() && !status.ok()) {
      spdlog::warn("cannot store the history mark: {}", status.ToString());
    }
  }
}

Task<absl::Status> HistoryWriter::WriteMark(bool is_synced) {
  const Semaphore::Permit lock = co_await write_lock_.Acquire();
  const std::string contents = EncodeMark(meta_.known_mark().SerializeAsString());
  if (contents == written_contents_ && !is_synced) co_return absl::OkStatus();
  std::vector<IndexedDisk> disks = disks_.ListDisks();
  std::erase_if(disks, [](const IndexedDisk& disk) { return !IsWorking(*disk.disk); });
  if (disks.empty()) {
    co_return is_synced ? absl::UnavailableError("no disk is working") : absl::OkStatus();
  }
  const auto write = [contents, is_synced](const PieceStore& store) {
    return WriteInPlace(store.directory() / kFileName, contents, is_synced);
  };
  CO_RETURN_IF_ERROR(
      co_await RunOnStore(disks[write_count_++ % disks.size()].disk, IoClass::kControl, write));
  written_contents_ = contents;
  co_return absl::OkStatus();
}

}  // namespace stripeline
