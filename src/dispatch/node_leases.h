#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "protocol/archival/lease_issuer.h"

namespace stripeline {

// The node leases of one leadership. Thread-safe: heartbeats are answered on a thread of their own.
// See LeaseIssuer for the rules.
class NodeLeases {
 public:
  explicit NodeLeases(uint64_t epoch) : issuer_(epoch) {}

  // No lease extends beyond `leadership_end`.
  void ExtendLeadership(TimePoint leadership_end, TimePoint now) {
    const std::scoped_lock lock(mutex_);
    if (now >= leadership_end_) leading_since_ = now;
    leadership_end_ = leadership_end;
  }

  // Returns since when leases have been available without a gap, or nothing during a gap.
  std::optional<TimePoint> GetLeadingSince(TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return now < leadership_end_ ? std::optional(leading_since_) : std::nullopt;
  }

  absl::StatusOr<proto::RenewLeaseResponse> RenewLease(const proto::RenewLeaseRequest& request,
                                                       TimePoint now) {
    const std::scoped_lock lock(mutex_);
    return issuer_.RenewLease(request, now, leadership_end_);
  }

  std::optional<NodeSession> FindSession(NodeId node, TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return issuer_.FindSession(node, now);
  }

  TimePoint AbandonSession(NodeId node, uint64_t session) {
    const std::scoped_lock lock(mutex_);
    return issuer_.AbandonSession(node, session);
  }

  uint64_t epoch() const { return issuer_.epoch(); }

 private:
  mutable std::mutex mutex_;
  LeaseIssuer issuer_;
  TimePoint leading_since_;
  TimePoint leadership_end_;
};

}  // namespace stripeline
