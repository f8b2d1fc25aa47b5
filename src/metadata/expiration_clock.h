#pragma once

// Cluster time survives a wrong clock on a minority of the voters, but a wrong time server sets all
// of them. So each group stores an *expiration clock*, which advances by its writer's monotonic
// clock and follows a step of cluster time only slowly. A record is due once both clocks say so,
// and its age starts at the later of the two.
//
// The clock runs from the group's creation or upgrade on, so it also guards the first rule. The
// time of that moment is trusted. Time in which a group is down looks like a step, and delays
// expiration by as much at first.

#include <cstdint>

#include "base/clock.h"
#include "metadata/transaction.h"

namespace stripeline::metadata {

// A smaller difference, as a change of the writer causes, is closed at once.
inline constexpr Duration kExpirationClockTolerance = 1min;

bool HasExpirationClock(const Reader& state);

// False until the cluster is initialized and no process of the previous version is left, which
// would not advance the clock.
bool MayStartExpirationClock(const Reader& state);

// Has no effect if the clock exists.
void StartExpirationClock(Transaction& state);

// Returns the clock's value after `elapsed_ms` of monotonic time. It is never below
// `clock_unix_ms`.
int64_t AdvanceExpirationClock(int64_t clock_unix_ms, int64_t elapsed_ms, int64_t now_unix_ms);

// Returns the latest time that has certainly passed.
int64_t GetCertainTime(Transaction& state);

// Returns the time from which the age of a new record counts.
int64_t GetNewAgeOrigin(Transaction& state);

// For an object or upload whose own time is cluster time.
template <typename Record>
void SetAgeOrigin(Transaction& state, Record& record) {
  const int64_t origin_unix_ms = GetNewAgeOrigin(state);
  record.set_age_origin_unix_ms(origin_unix_ms > state.now_unix_ms() ? origin_unix_ms : 0);
}

}  // namespace stripeline::metadata
