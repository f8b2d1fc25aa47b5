#pragma once

#include "base/status.h"

namespace stripeline {

// Replaces the process with a fresh start of the same command. It keeps its ID, its name and the
// lock of its data directory. Returns only on failure.
absl::Status ExecuteSameCommand();

}  // namespace stripeline
