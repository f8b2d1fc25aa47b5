#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// Creates the process's data directory, readable by its owner only, and locks it until the
// descriptors are closed or the process ends. Returns FailedPrecondition if another process has it.
// With a `lock_directory`, either lock suffices, so that a node starts without its first disk.
absl::StatusOr<std::vector<FileDescriptor>> LockDataDirectory(const ProcessConfig& process);

// Keeps the lock through the next exec. Otherwise `cluster up` and `cluster down` could take the
// process for stopped.
absl::Status KeepLockAcrossExec();

// Returns the ID of the process on this machine that holds the lock, if any. Fails if the lock
// cannot be read, as on a failed disk.
absl::StatusOr<std::optional<pid_t>> FindRunningProcess(const ProcessConfig& process);

// As FindRunningProcess, but returns nothing if the lock is unreadable.
inline std::optional<pid_t> FindKnownProcess(const ProcessConfig& process) {
  return FindRunningProcess(process).value_or(std::nullopt);
}

}  // namespace stripeline
