#include "store/file.h"

#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <memory>

#include "base/buffer_pool.h"
#include "base/saturating.h"
#include "base/units.h"
#include "store/disk_queue.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

// The alignment of O_DIRECT, and of what the kernel writes back.
constexpr uint64_t kPageBytes = 4096;
// On a hard disk, an uncached read begins with a request of this size. It pays for the access, so a
// customer read waits for an access or a transfer but not for both. On flash only the first
// read of a file does, so that the two can be measured apart.
constexpr uint64_t kSeekRequestBytes = 16 * kKiB;
// A shorter write is left to the next sync.
constexpr uint64_t kMinWritebackBytes = 256 * kKiB;

constexpr uint64_t AlignDownToPage(uint64_t offset) { return offset - (offset % kPageBytes); }
constexpr uint64_t AlignUpToPage(uint64_t offset) {
  return AlignDownToPage(offset + kPageBytes - 1);
}

constexpr const char* kCorruptEntryPayload = "stripeline/corrupt-entry";

absl::Status MakeFileError(const char* name, const fs::path& path) {
  const int error = errno;
  absl::Status status = absl::ErrnoToStatus(error, absl::StrCat(name, " ", path.string()));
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
    case ELOOP:
    case EUCLEAN:
    case EBADMSG:
      status = absl::DataLossError(status.message());
      status.SetPayload(kCorruptEntryPayload, absl::Cord());
      return status;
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

// Returns the vectors of one system call for at most the first `max_bytes` of `parts`.
std::vector<iovec> SelectVectors(std::span<const std::string_view> parts, uint64_t max_bytes) {
  std::vector<iovec> vectors;
  vectors.reserve(std::min<size_t>(parts.size(), IOV_MAX));
  for (const std::string_view part : parts) {
    if (max_bytes == 0 || vectors.size() == IOV_MAX) break;
    vectors.push_back({const_cast<char*>(part.data()), std::min<uint64_t>(part.size(), max_bytes)});
    max_bytes -= vectors.back().iov_len;
  }
  return vectors;
}

// Also removes the empty parts that follow those bytes.
void RemovePrefix(std::span<std::string_view>& parts, uint64_t size) {
  for (; !parts.empty() && parts.front().size() <= size; parts = parts.subspan(1)) {
    size -= parts.front().size();
  }
  if (size > 0) parts.front().remove_prefix(size);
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

void File::SetCachePolicy(CachePolicy policy) {
  // Only a file's owner may set O_NOATIME, and not every file system has O_DIRECT.
  const int flags = fcntl(descriptor(), F_SETFL, O_NOATIME) == 0 ? O_NOATIME : 0;
  if (policy == CachePolicy::kBypass) {
    const bool is_direct = fcntl(descriptor(), F_SETFL, flags | O_DIRECT) == 0;
    cache_mode_ = is_direct ? CacheMode::kDirect : CacheMode::kEvicted;
  }
  if (cache_mode_ != CacheMode::kDirect) posix_fadvise(descriptor(), 0, 0, POSIX_FADV_RANDOM);
}

absl::StatusOr<ByteBuffer> File::ReadRange(
    uint64_t offset, uint64_t length,
    absl::FunctionRef<absl::Status(std::span<char>)> process) const {
  if (cache_mode_ == CacheMode::kCached) {
    const ByteBuffer buffer = ByteBuffer::Allocate(length);
    ASSIGN_OR_RETURN(const uint64_t count, ReadUpTo(offset, buffer.span()));
    RETURN_IF_ERROR(process(buffer.span().first(count)));
    return buffer.Slice(0, count);
  }
  const uint64_t begin = AlignDownToPage(offset);
  const uint64_t end = AlignUpToPage(offset + length);
  const ByteBuffer pages = ByteBuffer::Allocate(std::max(end - begin, kMinPooledBytes));
  const ByteBuffer range = pages.Slice(offset - begin, length);
  const DiskSpeed speed = DiskQueue::GetCurrentSpeed();
  uint64_t max_size =
      offset == 0 || !speed.is_flash() ? kSeekRequestBytes : speed.GetRequestBytes();
  if (cache_mode_ == CacheMode::kEvicted) DropCachedPages();
  uint64_t read_bytes = 0;
  for (uint64_t position = begin; position < end;) {
    const uint64_t size = std::min(max_size, end - position);
    ASSIGN_OR_RETURN(const uint64_t count,
                     ReadUpTo(position, pages.span().subspan(position - begin, size)));
    position += count;
    read_bytes = std::min(SubtractSaturating(position, offset), length);
    RETURN_IF_ERROR(process(range.span().first(read_bytes)));
    // A short read also ends before a bad sector, which the caller then finds as a truncation.
    if (count < size) break;
    max_size = speed.GetRequestBytes();
  }
  if (cache_mode_ == CacheMode::kEvicted) DropCachedPages();
  return range.Slice(0, read_bytes);
}

absl::Status File::ReadAt(uint64_t offset, std::span<char> buffer) const {
  ASSIGN_OR_RETURN(const ByteBuffer bytes, ReadRange(offset, buffer.size()));
  const uint64_t count = bytes.view().copy(buffer.data(), bytes.size());
  if (count == buffer.size()) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat("pread %s: unexpected end of file: offset=%d",
                                             path_.string(), offset + count));
}

absl::StatusOr<uint64_t> File::ReadUpTo(uint64_t offset, std::span<char> buffer) const {
  const bool is_cached = cache_mode_ == CacheMode::kCached;
  const DiskRequest request{
      .operation = is_cached ? DiskOperation::kRead : DiskOperation::kUncachedRead,
      .descriptor = descriptor(),
      .offset = offset,
      .bytes = buffer.size()};
  ssize_t count = 0;
  RETURN_IF_ERROR(DiskQueue::RunRequest(request, [&] {
    count = pread(descriptor(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
    return count < 0 ? MakeFileError("pread", path_) : absl::OkStatus();
  }));
  return count;
}

absl::Status File::WriteAt(uint64_t offset, std::span<std::string_view> parts) const {
  uint64_t total_bytes = 0;
  for (const std::string_view part : parts) total_bytes += part.size();
  const DiskSpeed speed = DiskQueue::GetCurrentSpeed();
  const std::optional<IoClass> io_class = DiskQueue::GetCurrentClass();
  const bool needs_writeback = total_bytes >= kMinWritebackBytes && io_class;
  // The drive must have the bytes before the request ends, or the queue would take it for idle.
  const bool must_wait = speed.has_seeks() || (io_class && IsBackground(*io_class));
  const unsigned flags = SYNC_FILE_RANGE_WRITE | (must_wait ? SYNC_FILE_RANGE_WAIT_AFTER : 0);
  for (RemovePrefix(parts, 0); !parts.empty();) {
    const std::vector<iovec> vectors =
        SelectVectors(parts, AlignDownToPage(offset + speed.GetRequestBytes()) - offset);
    DiskRequest request{.operation = DiskOperation::kWrite,
                        .descriptor = descriptor(),
                        .offset = offset,
                        .is_written_back = needs_writeback};
    for (const iovec& vector : vectors) request.bytes += vector.iov_len;
    RETURN_IF_ERROR(DiskQueue::RunRequest(request, [&] {
      const ssize_t count = pwritev(descriptor(), vectors.data(), static_cast<int>(vectors.size()),
                                    static_cast<off_t>(offset));
      if (count < 0) return MakeFileError("pwrite", path_);
      const auto first_page = static_cast<off_t>(AlignDownToPage(offset));
      RemovePrefix(parts, count);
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

absl::StatusOr<FileId> GetFileId(const fs::path& path) {
  struct stat attributes{};
  RETURN_IF_ERROR(RunCall(DiskOperation::kLookup, "stat", path,
                          [&] { return stat(path.c_str(), &attributes) == 0; }));
  return FileId(attributes.st_dev, attributes.st_ino);
}

bool IsCorruptEntry(const absl::Status& status) {
  return status.GetPayload(kCorruptEntryPayload).has_value();
}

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
