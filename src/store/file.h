#pragma once

// Blocking file operations. On a thread of a DiskQueue, each system call is a request of that
// queue.
//
// Errors name the path. A full disk is ResourceExhausted, an absent file NotFound, and a lack of
// descriptors or memory Unavailable. Every other error is DataLoss, because file systems report
// damage under many numbers, such as EIO, EUCLEAN, EBADMSG and ELOOP.

#include <absl/functional/function_ref.h>
#include <sys/statvfs.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/byte_buffer.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace stripeline {

enum class CachePolicy : uint8_t { kUse, kBypass };

// An open file or directory. Const calls may run concurrently.
class File {
 public:
  // `flags` are those of open(2). A new file is readable by its owner only.
  static absl::StatusOr<File> Open(std::filesystem::path path, int flags);

  // After this, a read fetches only its range and does not update the access time. With kBypass it
  // reads the disk and leaves nothing in the page cache.
  void SetCachePolicy(CachePolicy policy);

  // Returns the range, cut at the end of the file. After each request, `process` gets all bytes so
  // far, which it may change, while the latest are in the CPU's cache. Its error ends the read.
  absl::StatusOr<ByteBuffer> ReadRange(
      uint64_t offset, uint64_t length,
      absl::FunctionRef<absl::Status(std::span<char>)> process = [](std::span<char>) {
        return absl::OkStatus();
      }) const;
  // Fills `buffer`, or returns DataLoss if the file ends first.
  absl::Status ReadAt(uint64_t offset, std::span<char> buffer) const;
  // On a thread of a DiskQueue, long writes go to the disk at once, so that Sync stays short.
  absl::Status WriteAt(uint64_t offset, std::string_view bytes) const {
    return WriteAt(offset, std::span(&bytes, 1));
  }
  // Writes the concatenation of `parts`, which it consumes.
  absl::Status WriteAt(uint64_t offset, std::span<std::string_view> parts) const;
  absl::StatusOr<uint64_t> GetSize() const;

  absl::Status Sync() const;
  // Evicts the synced pages from the page cache.
  void DropCachedPages() const;

  int descriptor() const { return descriptor_.get(); }
  const std::filesystem::path& path() const { return path_; }

 private:
  enum class CacheMode : uint8_t { kCached, kDirect, kEvicted };

  explicit File(std::filesystem::path path) : path_(std::move(path)) {}

  // One request. Returns the number of bytes read, which is less only at the end of the file.
  absl::StatusOr<uint64_t> ReadUpTo(uint64_t offset, std::span<char> buffer) const;

  FileDescriptor descriptor_;
  std::filesystem::path path_;
  CacheMode cache_mode_ = CacheMode::kCached;
};

// The device and inode numbers.
using FileId = std::pair<uint64_t, uint64_t>;

// Returns whether the file system found a file's entry or inode corrupt. Unlike an I/O error, that
// does not pass.
bool IsCorruptEntry(const absl::Status& status);

absl::StatusOr<FileId> GetFileId(const std::filesystem::path& path);
absl::StatusOr<uint64_t> GetFileSize(const std::filesystem::path& path);
absl::StatusOr<struct statvfs> GetFileSystemAttributes(const std::filesystem::path& path);
// Returns the names in inode order, in which the disk reads their attributes fastest.
absl::StatusOr<std::vector<std::string>> ListFileNames(const std::filesystem::path& directory);

// An existing directory is no error.
absl::Status MakeDirectory(const std::filesystem::path& path);
absl::Status SyncFile(const std::filesystem::path& path);
absl::Status RenameFile(const std::filesystem::path& from, const std::filesystem::path& to);
// Returns whether it removed a file. A damaged inode, which no retry would remove, is only logged.
absl::StatusOr<bool> RemoveFile(const std::filesystem::path& path);

}  // namespace stripeline
