#pragma once

#include <functional>

#include "net/rpc.h"
#include "proto/meta.pb.h"

namespace stripeline {

// A query that has waited this long for a thread or for memory is refused. Otherwise the queue
// would grow with the retries of clients that have stopped waiting.
inline constexpr Duration kMaxQueryDelay = 2s;

// Returns Unavailable once a query that arrived at `arrival_time` has waited too long.
absl::Status CheckQueryDelay(TimePoint arrival_time);

// Runs `query`, which must be safe to repeat. A large response for which the connection has no room
// is discarded and built again when there is, so that waiting queries hold no memory.
Task<absl::StatusOr<proto::MetaResponse>> RunWithinResponseBudget(
    ServerCall& call, std::function<Task<absl::StatusOr<proto::MetaResponse>>()> query);

}  // namespace stripeline
