#include "net/process_restart.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <filesystem>
#include <limits>
#include <string>
#include <vector>

#include "base/argument_vector.h"
#include "base/units.h"
#include "config/files.h"
#include "net/process_lock.h"

namespace stripeline {

absl::Status ExecuteSameCommand() {
  ASSIGN_OR_RETURN(const std::string command_line, ReadWholeFile("/proc/self/cmdline", kMiB));
  std::vector<std::string> arguments = absl::StrSplit(command_line, absl::ByChar('\0'));
  arguments.pop_back();  // The text after the last terminator.
  const std::vector<char*> pointers = MakeArgumentVector(arguments);
  if (close_range(STDERR_FILENO + 1, std::numeric_limits<int>::max(), CLOSE_RANGE_CLOEXEC) != 0) {
    return MakeErrnoStatus("close_range");
  }
  RETURN_IF_ERROR(KeepLockAcrossExec());
  // The resolved path keeps the name of the process. It is gone after a package upgrade.
  std::error_code ignored;
  execv(std::filesystem::read_symlink("/proc/self/exe", ignored).c_str(), pointers.data());
  execv("/proc/self/exe", pointers.data());
  return MakeErrnoStatus("execv /proc/self/exe");
}

}  // namespace stripeline
