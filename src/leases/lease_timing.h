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
inline constexpr Duration kNodeLeaseRenewalInterval = 500ms;

// A node counts as stalled this long after its last renewal, so that other transfers get its links.
inline constexpr Duration kStallDetectionTime = kNodeLeaseRenewalInterval + 300ms;

// A session, and with it every task and grant, outlasts a silence of this long. So does a flow or a
// call whose connection breaks. See journal/stalls.md.
inline constexpr Duration kMaxStallDuration = 8s;
inline constexpr Duration kMaxLeaseLapse = kMaxStallDuration - kNodeLeaseDuration;

// If a new connection fails within this time, the peer has refused it and is not merely stalled.
inline constexpr Duration kMaxRefusalTime = 1s;

// A node renews its lease only this long after its last answered heartbeat to the metadata service.
// A new leader therefore need not wait for a node that the service has not heard from for longer.
inline constexpr Duration kMaxHeartbeatAgeForRenewal = 7s;

// Covers the rate difference between two monotonic clocks over one lease, up to 1%.
inline constexpr Duration kClockDriftAllowance = 50ms;

}  // namespace stripeline
