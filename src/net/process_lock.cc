#include "net/process_lock.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "config/files.h"

namespace stripeline {
namespace {

constexpr const char* kLockFileName = "process.lock";

// A POSIX record lock, unlike flock, reveals its holder and is not inherited by child processes.
constexpr struct flock kExclusiveLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

std::filesystem::path GetLockPath(const ProcessConfig& process) {
  return process.data_directory / kLockFileName;
}

}  // namespace

absl::StatusOr<FileDescriptor> LockDataDirectory(const ProcessConfig& process) {
  RETURN_IF_ERROR(CreateDirectories(process.data_directory));
  if (chmod(process.data_directory.c_str(), 0700) != 0) {
    return MakeErrnoStatus("cannot chmod " + process.data_directory.string());
  }
  const std::filesystem::path path = GetLockPath(process);
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeErrnoStatus("cannot open " + path.string());
  if (fcntl(file.get(), F_SETLK, &kExclusiveLock) != 0) {
    return absl::FailedPreconditionError(absl::StrCat(
        "data_directory=", process.data_directory.string(), " is in use by another process"));
  }
  return file;
}

// Closing any descriptor of the file releases the lock, so each restart keeps one more.
absl::Status KeepLockAcrossExec() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const std::filesystem::path target = std::filesystem::read_symlink(entry, error);
    if (target.filename() == kLockFileName &&
        fcntl(std::stoi(entry.path().filename()), F_SETFD, 0) != 0) {
      return MakeErrnoStatus("fcntl " + target.string());
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<pid_t>> FindRunningProcess(const ProcessConfig& process) {
  const std::filesystem::path path = GetLockPath(process);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() && errno == ENOENT) return std::nullopt;
  struct flock lock = kExclusiveLock;
  if (!file.is_open() || fcntl(file.get(), F_GETLK, &lock) != 0) {
    return MakeErrnoStatus(
        absl::StrCat("cannot tell whether ", process.name, " is running: ", path.string()));
  }
  // A holder in another PID namespace is reported with the ID 0.
  if (lock.l_type == F_UNLCK || lock.l_pid <= 0) return std::nullopt;
  return lock.l_pid;
}

}  // namespace stripeline
