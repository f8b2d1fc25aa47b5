#pragma once

// A full file system under a replica. RocksDB does not survive a failed write, so the process
// restarts in place, and opens its database only once there is room.

#include "metalog/data_directory.h"
#include "net/role.h"

namespace stripeline::metalog {

// Deletes the previous etcd member, then waits until `directory` has room for a new one and for the
// recovery of the database. The health check reports the cause meanwhile.
Task<absl::Status> WaitForDiskSpace(RoleContext& context, DataDirectory directory);

// Replaces the process with a new run of the same command. Callable from any thread.
[[noreturn]] void RestartProcess();

// Calls RestartProcess if lack of space in `directory` may explain the fatal error `failure`.
void RestartIfDiskIsFull(const DataDirectory& directory, const absl::Status& failure);

}  // namespace stripeline::metalog
