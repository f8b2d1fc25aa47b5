#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/status.h"
#include "net/task.h"

namespace stripeline {

using ClientOperation = std::function<Task<absl::Status>()>;

// Repeats `operation` in `client_count` concurrent loops. Returns the rate and latency as JSON, or
// the first error.
Task<absl::StatusOr<std::string>> MeasureClosedLoop(ClientOperation operation,
                                                    uint64_t client_count, double seconds);

}  // namespace stripeline
