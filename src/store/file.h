#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>
#include <utility>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace stripeline {

// An open file or directory. Calls block and may run concurrently. Errors name the path; a full
// disk is ResourceExhausted and a media error is DataLoss.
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

  absl::Status MakeError(const char* operation) const;

  FileDescriptor descriptor_;
  std::filesystem::path path_;
};

}  // namespace stripeline
