#pragma once

#include "base/status.h"
#include "net/role.h"
#include "net/task.h"

namespace stripeline {

// Runs a storage node. Returns only on a fatal error, after which the process must exit.
Task<absl::Status> RunNode(RoleContext& role);

}  // namespace stripeline
