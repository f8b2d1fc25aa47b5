#pragma once

#include <spdlog/spdlog.h>

#include "client/meta_client.h"
#include "net/async.h"
#include "net/rpc_status.h"

namespace stripeline {

// Repeats a request that is safe to repeat until the metadata service answers it, so an outage
// costs the leader time and nothing else. PermissionDenied is repeated too: it means that another
// archiver leads, and this process is about to restart as a standby.
template <typename Request>
Task<absl::StatusOr<MetaResponseOf<Request>>> CallUntilAnswered(MetaClient& meta, Request request) {
  constexpr Duration kRetryInterval = 200ms;
  while (true) {
    MetaResponseOf<Request> response;
    const absl::Status status =
        co_await meta.Invoke(request, response, MetaMethod<Request>::kKind, kDefaultMetaTimeout);
    if (status.ok()) co_return response;
    if (!IsRetryable(status) && !absl::IsPermissionDenied(status)) {
      co_return status;
    }
    spdlog::warn("Repeating {}: {}", Request::descriptor()->name(), status.ToString());
    co_await Sleep(kRetryInterval);
  }
}

}  // namespace stripeline
