#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <mutex>

#include "base/clock.h"
#include "leases/lease_timing.h"

namespace stripeline {

// Names a node's lease. The default value stands for no lease.
struct GrantLease {
  uint64_t epoch = 0;
  uint64_t session = 0;

  auto operator<=>(const GrantLease&) const = default;
};

// The node's side of the lease on which all of its grants depend. A task sends only while Holds()
// is true for the lease that it was issued under, and lasts while HasSession() is.
//
// A lease is timed from when the node requested it, so it ends on the node no later than the issuer
// assumes, whatever the delay of the reply.
//
// Thread-safe, so that a renewal takes effect even while the task thread gets no CPU time.
class GrantHolder {
 public:
  // Returns the lease to name in a renewal request: none if its session has ended.
  GrantLease GetLease(TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return now < expiry_ + kMaxLeaseLapse ? lease_ : GrantLease{};
  }

  bool HasSession(GrantLease lease, TimePoint now) const {
    return lease != GrantLease{} && lease == GetLease(now);
  }

  bool Holds(GrantLease lease, TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return now < expiry_ && lease == lease_;
  }

  TimePoint expiry() const {
    const std::scoped_lock lock(mutex_);
    return expiry_;
  }

  // Returns the total time for which leases have been expired.
  Duration GetLapseTime(TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return SumLapses(now);
  }

  // Applies the reply to a request sent at `requested_at`. Ignores a reply that was overtaken by
  // the reply to a later request. Afterwards the owner aborts the tasks of earlier sessions.
  void ApplyRenewal(GrantLease lease, TimePoint requested_at, Duration duration, TimePoint now) {
    const std::scoped_lock lock(mutex_);
    if (requested_at < last_requested_at_) return;
    last_requested_at_ = requested_at;
    earlier_lapse_time_ = SumLapses(now);
    renewed_at_ = now;
    lease_ = lease;
    expiry_ = requested_at + duration;
  }

 private:
  Duration SumLapses(TimePoint now) const {
    if (lease_ == GrantLease{}) return earlier_lapse_time_;
    return earlier_lapse_time_ + std::max(Duration::zero(), now - std::max(expiry_, renewed_at_));
  }

  mutable std::mutex mutex_;
  GrantLease lease_;
  TimePoint last_requested_at_ = TimePoint::min();
  TimePoint expiry_ = TimePoint::min();
  TimePoint renewed_at_;
  Duration earlier_lapse_time_{};  // Until `renewed_at_`.
};

}  // namespace stripeline
