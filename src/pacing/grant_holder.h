#pragma once

#include <compare>
#include <cstdint>
#include <mutex>

#include "base/clock.h"

namespace stripeline {

// Names a node's lease. The default value stands for no lease.
struct GrantLease {
  uint64_t epoch = 0;
  uint64_t session = 0;

  auto operator<=>(const GrantLease&) const = default;
};

// The node's side of the lease on which all of its grants depend. A task sends only while Holds()
// is true for the lease that it was issued under.
//
// A lease is timed from when the node requested it, so it ends on the node no later than the issuer
// assumes, whatever the delay of the reply.
//
// Thread-safe, so that a renewal takes effect even while the task thread gets no CPU time.
class GrantHolder {
 public:
  // Returns the lease to name in a renewal request: none if it has expired.
  GrantLease GetLease(TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return now < expiry_ ? lease_ : GrantLease{};
  }

  bool Holds(GrantLease lease, TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return now < expiry_ && lease == lease_;
  }

  // When the owner must reset the sockets of all tasks, unless a renewal comes first.
  TimePoint expiry() const {
    const std::scoped_lock lock(mutex_);
    return expiry_;
  }

  // Applies the reply to a request sent at `requested_at`. Ignores a reply that was overtaken by
  // the reply to a later request. Afterwards the owner aborts the tasks whose lease it no longer
  // holds.
  void ApplyRenewal(GrantLease lease, TimePoint requested_at, Duration duration) {
    const std::scoped_lock lock(mutex_);
    if (requested_at < last_requested_at_) return;
    last_requested_at_ = requested_at;
    lease_ = lease;
    expiry_ = requested_at + duration;
  }

 private:
  mutable std::mutex mutex_;
  GrantLease lease_;
  TimePoint last_requested_at_ = TimePoint::min();
  TimePoint expiry_ = TimePoint::min();
};

}  // namespace stripeline
