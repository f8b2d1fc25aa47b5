#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>
#include <utility>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace stripeline {

// Converts errno. A full disk is ResourceExhausted, an absent file NotFound, and a lack of
// descriptors or memory Unavailable. Every other error is DataLoss, because file systems report
// damage under many numbers, such as EIO, EUCLEAN, EBADMSG and ELOOP.
absl::Status MakeFileError(const char* operation, const std::filesystem::path& path);

// An open file or directory. Calls block and may run concurrently. Errors name the path and have
// the codes of MakeFileError.
class File {
 public:
  // `flags` are those of open(2). A new file is readable by its owner only.
  static absl::StatusOr<File> Open(std::filesystem::path path, int flags);

  // Fills `buffer`, or returns DataLoss if the file ends first.
  absl::Status ReadAt(uint64_t offset, std::span<char> buffer) const;
  absl::Status WriteAt(uint64_t offset, std::string_view bytes) const;
  absl::StatusOr<uint64_t> GetSize() const;

  // Starts writing a range to the disk, so that a later Sync has less to wait for.
  void StartWriteback(uint64_t offset, uint64_t length) const;
  absl::Status Sync() const;

  // Evicts the synced pages from the page cache, so that the next read comes from the disk.
  void DropCachedPages() const;

  int descriptor() const { return descriptor_.get(); }
  const std::filesystem::path& path() const { return path_; }

 private:
  explicit File(std::filesystem::path path) : path_(std::move(path)) {}

  absl::Status MakeError(const char* operation) const { return MakeFileError(operation, path_); }

  FileDescriptor descriptor_;
  std::filesystem::path path_;
};

}  // namespace stripeline
