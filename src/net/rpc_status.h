#pragma once

#include <absl/status/status.h>

namespace stripeline {

// Returns whether a call failed without a definite answer: the server was unreachable, could not
// serve or timed out. The request may still take effect, and a retry may succeed.
inline bool IsRetryable(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

}  // namespace stripeline
