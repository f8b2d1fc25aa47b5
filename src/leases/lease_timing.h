#pragma once

// The durations that bound how long a grant can outlive its issuer. journal/leases.md derives them.

#include "base/clock.h"
#include "base/wire_cost.h"

namespace stripeline {

// An archiver leads until this long after it sent its last acknowledged renewal. It spans a
// failover of the metadata writer, which would otherwise interrupt every stripe in flight.
inline constexpr Duration kLeadershipDuration = 4s;
inline constexpr Duration kLeadershipRenewalInterval = 250ms;

// A node may send until this long after it sent its last acknowledged heartbeat.
inline constexpr Duration kNodeLeaseDuration = 2s;

// A node renews its lease only this long after its last answered heartbeat to the metadata service.
// A new leader therefore need not wait for a node that the service has not heard from for longer.
inline constexpr Duration kMaxHeartbeatAgeForRenewal = 7s;

// Covers the rate difference between two monotonic clocks over one lease, up to 1%.
inline constexpr Duration kClockDriftAllowance = 50ms;

}  // namespace stripeline
