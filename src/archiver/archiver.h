#pragma once

#include "base/status.h"
#include "net/role.h"
#include "net/task.h"

namespace stripeline {

// Runs the archiver role: a standby until it wins the leadership lease, and then the leader. A
// leader that is deposed re-executes its own program, keeping its process ID, and is a standby
// again. Returns only on a fatal error.
Task<absl::Status> RunArchiver(RoleContext& context);

}  // namespace stripeline
