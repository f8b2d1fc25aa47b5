#include "config/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace stripeline {
namespace {

absl::Status MakeFileError(const char* operation, const std::filesystem::path& path) {
  return MakeErrnoStatus(absl::StrCat("cannot ", operation, " ", path.string()));
}

}  // namespace

absl::StatusOr<std::string> ReadWholeFile(const std::filesystem::path& path,
                                          uint64_t max_size_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return MakeFileError("open", path);
  std::string contents;
  std::array<char, 64 * kKiB> buffer;
  while (true) {
    const ssize_t count = read(file.get(), buffer.data(), buffer.size());
    if (count < 0) return MakeFileError("read", path);
    if (count == 0) return contents;
    contents.append(buffer.data(), count);
    if (contents.size() > max_size_bytes) {
      return absl::InvalidArgumentError(absl::StrCat(path.string(),
                                                     ": the file is larger than the limit of ",
                                                     FormatByteSize(max_size_bytes)));
    }
  }
}

absl::StatusOr<std::string> ReadTextFile(const std::filesystem::path& path,
                                         uint64_t max_size_bytes) {
  constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";
  ASSIGN_OR_RETURN(std::string text, ReadWholeFile(path, max_size_bytes));
  if (text.find('\0') != std::string::npos) {
    return absl::InvalidArgumentError(
        absl::StrCat(path.string(), ": the file is UTF-16 or binary; save it as UTF-8"));
  }
  if (text.starts_with(kUtf8ByteOrderMark)) text.erase(0, kUtf8ByteOrderMark.size());
  return text;
}

absl::Status WriteFileAtomically(const std::filesystem::path& path, std::string_view contents,
                                 FileAccess access) {
  // mkostemp creates the file readable by its owner only.
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return MakeFileError("create", path);
  const auto fail = [&](const char* operation) {
    absl::Status status = MakeFileError(operation, path);
    unlink(temporary_path.c_str());
    return status;
  };
  if (access == FileAccess::kPublic && fchmod(file.get(), 0644) != 0) return fail("chmod");
  while (!contents.empty()) {
    const ssize_t count = write(file.get(), contents.data(), contents.size());
    if (count < 0) return fail("write");
    contents.remove_prefix(count);
  }
  if (fsync(file.get()) != 0) return fail("sync");
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) return fail("replace");
  return SyncDirectory(std::filesystem::absolute(path).parent_path());
}

absl::Status CreateDirectories(const std::filesystem::path& path) {
  const std::filesystem::path absolute_path = std::filesystem::absolute(path);
  std::error_code error;
  if (std::filesystem::is_directory(absolute_path, error)) return absl::OkStatus();
  RETURN_IF_ERROR(CreateDirectories(absolute_path.parent_path()));
  std::filesystem::create_directory(absolute_path, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create " + path.string());
  return SyncDirectory(absolute_path.parent_path());
}

absl::Status MakeDirectoryPrivate(const std::filesystem::path& directory) {
  if (chmod(directory.c_str(), S_IRWXU) != 0) return MakeFileError("chmod", directory);
  return absl::OkStatus();
}

absl::Status SyncDirectory(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_open() || fsync(file.get()) != 0) return MakeFileError("sync", directory);
  return absl::OkStatus();
}

}  // namespace stripeline
