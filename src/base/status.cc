#include "base/status.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>

namespace stripeline {

absl::Status AddContext(const absl::Status& status, std::string_view context) {
  if (status.ok()) return status;
  absl::Status result(status.code(), absl::StrCat(ToAbsl(context), ": ", status.message()));
  status.ForEachPayload(
      [&](absl::string_view type, const absl::Cord& payload) { result.SetPayload(type, payload); });
  return result;
}

absl::Status MakeErrnoStatus(std::string_view operation) {
  return absl::ErrnoToStatus(errno, ToAbsl(operation));
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  absl::FPrintF(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace stripeline
