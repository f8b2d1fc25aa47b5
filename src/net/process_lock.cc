#include "net/process_lock.h"

#include <fcntl.h>

#include <cerrno>
#include <future>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "config/files.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFileName = "process.lock";

// A POSIX record lock, unlike flock, reveals its holder and is not inherited by child processes.
constexpr struct flock kExclusiveLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

constexpr Duration kDiskTimeout = 10s;

// Returns the result of `function` on `directory`, or DeadlineExceeded if that disk hangs.
template <typename Result>
Result CallWithTimeout(Result (*function)(const fs::path&), const fs::path& directory) {
  std::packaged_task<Result()> task([function, directory] { return function(directory); });
  std::future<Result> result = task.get_future();
  std::thread(std::move(task)).detach();
  if (result.wait_for(kDiskTimeout) == std::future_status::ready) return result.get();
  return absl::DeadlineExceededError(directory.string() + " does not answer");
}

// Returns a closed descriptor if another process has the lock.
absl::StatusOr<FileDescriptor> LockDirectory(const fs::path& directory) {
  RETURN_IF_ERROR(CreateDirectories(directory));
  RETURN_IF_ERROR(MakeDirectoryPrivate(directory));
  const fs::path path = directory / kLockFileName;
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeErrnoStatus("cannot open " + path.string());
  if (fcntl(file.get(), F_SETLK, &kExclusiveLock) != 0) return FileDescriptor();
  return file;
}

absl::StatusOr<std::optional<pid_t>> FindLockHolder(const fs::path& directory) {
  const fs::path path = directory / kLockFileName;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() && errno == ENOENT) return std::nullopt;
  struct flock lock = kExclusiveLock;
  if (!file.is_open() || fcntl(file.get(), F_GETLK, &lock) != 0) {
    return MakeErrnoStatus(path.string());
  }
  // A holder in another PID namespace is reported with the ID 0.
  if (lock.l_type == F_UNLCK || lock.l_pid <= 0) return std::nullopt;
  return lock.l_pid;
}

}  // namespace

absl::StatusOr<std::vector<FileDescriptor>> LockDataDirectory(const ProcessConfig& process) {
  std::vector<absl::StatusOr<FileDescriptor>> results;
  if (process.lock_directory) {
    results.push_back(CallWithTimeout(LockDirectory, process.data_directory));
    results.push_back(LockDirectory(*process.lock_directory));
  } else {
    results.push_back(LockDirectory(process.data_directory));
  }
  std::vector<FileDescriptor> locks;
  for (absl::StatusOr<FileDescriptor>& result : results) {
    if (!result.ok()) continue;
    if (!result->is_open()) {
      return absl::FailedPreconditionError(absl::StrCat(
          "data_directory=", process.data_directory.string(), " is in use by another process"));
    }
    locks.push_back(*std::move(result));
  }
  if (locks.empty()) return results.front().status();
  return locks;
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
  if (process.lock_directory) {
    const std::optional<pid_t> pid = FindLockHolder(*process.lock_directory).value_or(std::nullopt);
    if (pid) return pid;
  }
  absl::StatusOr<std::optional<pid_t>> pid =
      CallWithTimeout(FindLockHolder, process.data_directory);
  RETURN_IF_ERROR(AddContext(pid.status(), "cannot tell whether " + process.name + " is running"));
  return pid;
}

}  // namespace stripeline
