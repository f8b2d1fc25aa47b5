#include "store/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

namespace stripeline {

absl::Status MakeFileError(const char* operation, const std::filesystem::path& path) {
  const int error = errno;
  const absl::Status status =
      absl::ErrnoToStatus(error, absl::StrCat(operation, " ", path.string()));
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

absl::StatusOr<File> File::Open(std::filesystem::path path, int flags) {
  File file(std::move(path));
  file.descriptor_ = FileDescriptor(open(file.path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.descriptor_.is_open()) return file.MakeError("open");
  return file;
}

absl::Status File::ReadAt(uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const ssize_t count =
        pread(descriptor(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
    if (count < 0) return MakeError("pread");
    if (count == 0) {
      return absl::DataLossError(
          absl::StrFormat("pread %s: unexpected end of file: offset=%d", path_.string(), offset));
    }
    buffer = buffer.subspan(count);
    offset += count;
  }
  return absl::OkStatus();
}

absl::Status File::WriteAt(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t count =
        pwrite(descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return MakeError("pwrite");
    bytes.remove_prefix(count);
    offset += count;
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> File::GetSize() const {
  struct stat attributes{};
  if (fstat(descriptor(), &attributes) != 0) return MakeError("fstat");
  return attributes.st_size;
}

void File::StartWriteback(uint64_t offset, uint64_t length) const {
  // Sync reports any error of these writes.
  sync_file_range(descriptor(), static_cast<off_t>(offset), static_cast<off_t>(length),
                  SYNC_FILE_RANGE_WRITE);
}

absl::Status File::Sync() const {
  return fsync(descriptor()) == 0 ? absl::OkStatus() : MakeError("fsync");
}

void File::DropCachedPages() const { posix_fadvise(descriptor(), 0, 0, POSIX_FADV_DONTNEED); }

}  // namespace stripeline
