#include "archiver/process_restart.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <limits>
#include <string>
#include <vector>

#include "base/argument_vector.h"
#include "config/files.h"

namespace stripeline {
namespace {

// Closing any descriptor of the lock file in `data_directory` releases the process lock, and
// `cluster up` and `cluster down` would take the process for stopped. So each restart keeps one
// more.
absl::Status KeepLockAcrossExec(const std::filesystem::path& data_directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const std::filesystem::path target = std::filesystem::read_symlink(entry, error);
    if (std::filesystem::equivalent(target.parent_path(), data_directory, error) &&
        fcntl(std::stoi(entry.path().filename()), F_SETFD, 0) != 0) {
      return MakeErrnoStatus("fcntl " + target.string());
    }
  }
  return absl::OkStatus();
}

}  // namespace

Task<absl::Status> RestartProcess(const ProcessConfig& process) {
  CO_ASSIGN_OR_RETURN(const std::string command_line, ReadWholeFile("/proc/self/cmdline", kMiB));
  std::vector<std::string> arguments = absl::StrSplit(command_line, absl::ByChar('\0'));
  arguments.pop_back();  // The text after the last terminator.
  const std::vector<char*> pointers = MakeArgumentVector(arguments);
  if (close_range(STDERR_FILENO + 1, std::numeric_limits<int>::max(), CLOSE_RANGE_CLOEXEC) != 0) {
    co_return MakeErrnoStatus("close_range");
  }
  CO_RETURN_IF_ERROR(KeepLockAcrossExec(process.data_directory));
  execv("/proc/self/exe", pointers.data());
  co_return MakeErrnoStatus("execv /proc/self/exe");
}

}  // namespace stripeline
