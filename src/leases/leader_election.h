#pragma once

#include <cstdint>
#include <string>

#include "base/address.h"
#include "base/clock.h"
#include "proto/meta.pb.h"

namespace stripeline {

// One archiver's side of the leadership lease in the metadata service. It uses only the local
// monotonic clock. An instance leads for at most one epoch.
//
// The caller repeats MakeRequest, sends the request and passes the reply to OnResponse.
class LeaderElection {
 public:
  enum class State : uint8_t { kStandby, kLeader, kDeposed };

  // `holder_id` is 16 fresh random bytes. Nodes send their heartbeats to `address`.
  LeaderElection(std::string holder_id, std::string name, const Address& address);

  // With `has_leader_exited`, a standby claims the observed lease before it expires. A wrong claim
  // aborts the stripes in flight, but is safe: epochs fence commits, and see links_idle_at().
  proto::AcquireLeaseRequest MakeRequest(TimePoint now, bool has_leader_exited = false) const;
  // Returns whether a standby should check that the leader's process still exists.
  bool IsRenewalOverdue(TimePoint now) const;

  // `sent_at` is when the request was first sent.
  void OnResponse(const proto::AcquireLeaseResponse& response, TimePoint sent_at, TimePoint now);

  State state() const { return state_; }
  // The lease in the last reply, whoever holds it.
  const proto::LeaseRecord& observed_lease() const { return observed_lease_; }

  // The remaining accessors apply to a leader.
  uint64_t epoch() const { return epoch_; }
  // No grant may extend beyond this time. A leader that passes it stays the leader if its next
  // renewal succeeds.
  TimePoint valid_until() const { return valid_until_; }
  // From this time on, no traffic that an earlier leader granted is on any link.
  TimePoint links_idle_at() const { return links_idle_at_; }

 private:
  TimePoint GetObservedLeaseExpiry() const;

  proto::AcquireLeaseRequest request_;
  State state_ = State::kStandby;
  proto::LeaseRecord observed_lease_;
  TimePoint revision_observed_at_;
  // Orders the replies. Revisions cannot, because a restored backup sets them back.
  TimePoint last_answered_request_at_;
  uint64_t epoch_ = 0;
  TimePoint valid_until_;
  TimePoint links_idle_at_;
};

}  // namespace stripeline
