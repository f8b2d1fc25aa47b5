#pragma once

#include "base/status.h"
#include "net/task.h"

namespace stripeline {

// ExecuteSameCommand() as a coroutine, which the deterministic simulation replaces with one that
// never resumes.
Task<absl::Status> RestartProcess();

}  // namespace stripeline
