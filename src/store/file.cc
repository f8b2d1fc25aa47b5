#include "store/file.h"

#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <memory>

#include "base/units.h"
#include "store/disk_queue.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

// The alignment of O_DIRECT, and of what the kernel writes back.
constexpr uint64_t kPageBytes = 4096;
// An uncached read begins with a request of this size. It pays for the access, so a customer read
// waits for an access or a transfer but not for both, and the two can be measured apart.
constexpr uint64_t kSeekRequestBytes = 16 * kKiB;
// A shorter write is left to the next sync.
constexpr uint64_t kMinWritebackBytes = 256 * kKiB;

constexpr uint64_t AlignDownToPage(uint64_t offset) { return offset - (offset % kPageBytes); }
constexpr uint64_t AlignUpToPage(uint64_t offset) {
  return AlignDownToPage(offset + kPageBytes - 1);
}

absl::Status MakeFileError(const char* name, const fs::path& path) {
  const int error = errno;
  const absl::Status status = absl::ErrnoToStatus(error, absl::StrCat(name, " ", path.string()));
  switch (error) {
    case ENOENT:
    case ENOSPC:
    case EDQUOT:
    case EEXIST:
      return status;
    case EMFILE:
    case ENFILE:
    case ENOMEM:
      return absl::UnavailableError(status.message());
    default:
      return absl::DataLossError(status.message());
  }
}

// `call` returns false and sets errno if it fails.
absl::Status RunCall(DiskOperation operation, const char* name, const fs::path& path,
                     absl::FunctionRef<bool()> call) {
  return DiskQueue::RunRequest({.operation = operation}, [&] {
    return call() ? absl::OkStatus() : MakeFileError(name, path);
  });
}

}  // namespace

absl::StatusOr<File> File::Open(fs::path path, int flags) {
  File file(std::move(path));
  const auto operation = (flags & O_CREAT) != 0 ? DiskOperation::kUpdate : DiskOperation::kLookup;
  RETURN_IF_ERROR(RunCall(operation, "open", file.path_, [&] {
    file.descriptor_ =
        FileDescriptor(open(file.path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
    // A directory that has vanished is a fault of the disk, not an absent file.
    if (operation == DiskOperation::kUpdate && errno == ENOENT) errno = ENOTDIR;
    return file.descriptor_.is_open();
  }));
  return file;
}

void File::BypassPageCache() {
  const bool is_direct = fcntl(descriptor(), F_SETFL, O_DIRECT) == 0;
  cache_mode_ = is_direct ? CacheMode::kDirect : CacheMode::kEvicted;
}

absl::StatusOr<std::span<char>> File::ReadRange(uint64_t offset, uint64_t length,
                                                std::string& buffer) const {
  if (cache_mode_ == CacheMode::kCached) {
    buffer.resize(length);
    ASSIGN_OR_RETURN(const uint64_t count, ReadUpTo(offset, buffer));
    return std::span(buffer).first(count);
  }
  const uint64_t begin = AlignDownToPage(offset);
  const uint64_t size = AlignUpToPage(offset + length) - begin;
  buffer.resize(size + kPageBytes);
  const auto address = reinterpret_cast<uintptr_t>(buffer.data());
  const std::span<char> pages = std::span(buffer).subspan(AlignUpToPage(address) - address, size);
  if (cache_mode_ == CacheMode::kEvicted) DropCachedPages();
  ASSIGN_OR_RETURN(const uint64_t count, ReadUpTo(begin, pages));
  if (cache_mode_ == CacheMode::kEvicted) DropCachedPages();
  const uint64_t skipped = std::min(offset - begin, count);
  return pages.subspan(skipped, std::min(length, count - skipped));
}

absl::Status File::ReadAt(uint64_t offset, std::span<char> buffer) const {
  std::string pages;
  ASSIGN_OR_RETURN(const std::span<char> bytes, ReadRange(offset, buffer.size(), pages));
  if (bytes.size() < buffer.size()) {
    return absl::DataLossError(absl::StrFormat("pread %s: unexpected end of file: offset=%d",
                                               path_.string(), offset + bytes.size()));
  }
  std::ranges::copy(bytes, buffer.begin());
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> File::ReadUpTo(uint64_t offset, std::span<char> buffer) const {
  const bool is_cached = cache_mode_ == CacheMode::kCached;
  const uint64_t request_bytes = is_cached ? 0 : DiskQueue::GetCurrentSpeed().GetRequestBytes();
  uint64_t total = 0;
  for (bool is_at_end = false; total < buffer.size() && !is_at_end;) {
    uint64_t size = buffer.size() - total;
    if (!is_cached) size = std::min(size, total == 0 ? kSeekRequestBytes : request_bytes);
    const DiskRequest request{
        .operation = is_cached ? DiskOperation::kRead : DiskOperation::kUncachedRead,
        .descriptor = descriptor(),
        .offset = offset + total,
        .bytes = size};
    RETURN_IF_ERROR(DiskQueue::RunRequest(request, [&] {
      const ssize_t count =
          pread(descriptor(), &buffer[total], size, static_cast<off_t>(request.offset));
      if (count < 0) return MakeFileError("pread", path_);
      total += count;
      // A short read also ends before a bad sector, which the caller then finds as a truncation.
      is_at_end = std::cmp_less(count, size);
      return absl::OkStatus();
    }));
  }
  return total;
}

absl::Status File::WriteAt(uint64_t offset, std::string_view bytes) const {
  const DiskSpeed speed = DiskQueue::GetCurrentSpeed();
  const bool needs_writeback = bytes.size() >= kMinWritebackBytes && DiskQueue::IsQueueThread();
  // A hard disk must have finished before the request ends, or the queue would take it for idle.
  const bool must_wait = speed.access_time >= DiskScheduler::kMaxOverlapTime;
  const unsigned flags = SYNC_FILE_RANGE_WRITE | (must_wait ? SYNC_FILE_RANGE_WAIT_AFTER : 0);
  while (!bytes.empty()) {
    const DiskRequest request{
        .operation = DiskOperation::kWrite,
        .descriptor = descriptor(),
        .offset = offset,
        .bytes = std::min<uint64_t>(bytes.size(),
                                    AlignDownToPage(offset + speed.GetRequestBytes()) - offset)};
    RETURN_IF_ERROR(DiskQueue::RunRequest(request, [&] {
      const ssize_t count =
          pwrite(descriptor(), bytes.data(), request.bytes, static_cast<off_t>(offset));
      if (count < 0) return MakeFileError("pwrite", path_);
      const auto first_page = static_cast<off_t>(AlignDownToPage(offset));
      bytes.remove_prefix(count);
      offset += count;
      const auto size = static_cast<off_t>(AlignDownToPage(offset)) - first_page;
      if (needs_writeback && size > 0 &&
          sync_file_range(descriptor(), first_page, size, flags) != 0 && errno != ENOSYS) {
        return MakeFileError("sync_file_range", path_);
      }
      return absl::OkStatus();
    }));
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> File::GetSize() const {
  struct stat attributes{};
  RETURN_IF_ERROR(RunCall(DiskOperation::kLookup, "fstat", path_,
                          [&] { return fstat(descriptor(), &attributes) == 0; }));
  return attributes.st_size;
}

absl::Status File::Sync() const {
  return RunCall(DiskOperation::kUpdate, "fsync", path_, [&] { return fsync(descriptor()) == 0; });
}

void File::DropCachedPages() const { posix_fadvise(descriptor(), 0, 0, POSIX_FADV_DONTNEED); }

absl::StatusOr<uint64_t> GetFileSize(const fs::path& path) {
  struct stat attributes{};
  RETURN_IF_ERROR(RunCall(DiskOperation::kLookup, "stat", path,
                          [&] { return stat(path.c_str(), &attributes) == 0; }));
  return attributes.st_size;
}

absl::StatusOr<struct statvfs> GetFileSystemAttributes(const fs::path& path) {
  struct statvfs attributes{};
  RETURN_IF_ERROR(RunCall(DiskOperation::kLookup, "statvfs", path,
                          [&] { return statvfs(path.c_str(), &attributes) == 0; }));
  return attributes;
}

absl::StatusOr<std::vector<std::string>> ListFileNames(const fs::path& directory) {
  std::unique_ptr<DIR, int (*)(DIR*)> stream(nullptr, closedir);
  RETURN_IF_ERROR(RunCall(DiskOperation::kLookup, "opendir", directory, [&] {
    stream.reset(opendir(directory.c_str()));
    return stream != nullptr;
  }));
  std::vector<std::pair<ino_t, std::string>> entries;
  while (true) {
    const dirent* entry = nullptr;
    RETURN_IF_ERROR(RunCall(DiskOperation::kLookup, "readdir", directory, [&] {
      errno = 0;
      entry = readdir(stream.get());  // Thread-safe: own stream.
      return entry != nullptr || errno == 0;
    }));
    if (entry == nullptr) break;
    if (entry->d_name[0] != '.') entries.emplace_back(entry->d_ino, entry->d_name);
  }
  std::ranges::sort(entries);
  std::vector<std::string> names;
  names.reserve(entries.size());
  for (auto& [inode, name] : entries) names.push_back(std::move(name));
  return names;
}

absl::Status MakeDirectory(const fs::path& path) {
  return RunCall(DiskOperation::kUpdate, "mkdir", path,
                 [&] { return mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST; });
}

absl::Status SyncFile(const fs::path& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  return file.Sync();
}

absl::Status RenameFile(const fs::path& from, const fs::path& to) {
  return RunCall(DiskOperation::kUpdate, "rename", from,
                 [&] { return std::rename(from.c_str(), to.c_str()) == 0; });
}

absl::StatusOr<bool> RemoveFile(const fs::path& path) {
  bool is_removed = false;
  RETURN_IF_ERROR(RunCall(DiskOperation::kUpdate, "unlink", path, [&] {
    is_removed = unlink(path.c_str()) == 0;
    if (is_removed || errno == ENOENT) return true;
    if (errno != EUCLEAN && errno != EBADMSG && errno != EISDIR) return false;
    spdlog::warn("leaving a damaged file: {}", MakeFileError("unlink", path).ToString());
    return true;
  }));
  return is_removed;
}

}  // namespace stripeline
