#include "leases/leader_election.h"

#include <algorithm>
#include <utility>

#include "leases/lease_timing.h"

namespace stripeline {

LeaderElection::LeaderElection(std::string holder_id, std::string name, const Address& address) {
  request_.set_holder_id(std::move(holder_id));
  request_.set_name(std::move(name));
  request_.set_host(address.host);
  request_.set_port(address.port);
  request_.set_duration_ms(ToMilliseconds(kLeadershipDuration));
}

bool LeaderElection::IsRenewalOverdue(TimePoint now) const {
  return state_ == State::kStandby && observed_lease_.duration_ms() > 0 &&
         now >= revision_observed_at_ + kLeadershipRenewalInterval;
}

TimePoint LeaderElection::GetObservedLeaseExpiry() const {
  return revision_observed_at_ + std::chrono::milliseconds(observed_lease_.duration_ms()) +
         kClockDriftAllowance;
}

proto::AcquireLeaseRequest LeaderElection::MakeRequest(TimePoint now,
                                                       bool has_leader_exited) const {
  proto::AcquireLeaseRequest request = request_;
  if (state_ == State::kStandby && (has_leader_exited || now >= GetObservedLeaseExpiry())) {
    request.set_expired_revision(observed_lease_.revision());
  }
  return request;
}

void LeaderElection::OnResponse(const proto::AcquireLeaseResponse& response, TimePoint sent_at,
                                TimePoint now) {
  const proto::LeaseRecord& lease = response.lease();
  if (state_ == State::kDeposed || sent_at < last_answered_request_at_) return;
  last_answered_request_at_ = sent_at;
  const TimePoint previous_lease_expiry = std::max(now, GetObservedLeaseExpiry());
  if (lease.revision() != observed_lease_.revision()) revision_observed_at_ = now;
  observed_lease_ = lease;

  if (state_ == State::kLeader && (!response.acquired() || lease.epoch() != epoch_)) {
    state_ = State::kDeposed;
    return;
  }
  if (!response.acquired()) return;
  if (state_ == State::kStandby) {
    state_ = State::kLeader;
    epoch_ = lease.epoch();
    // Node leases end with their leader's lease, but paused nodes may still retransmit.
    links_idle_at_ = epoch_ == 1 ? now : previous_lease_expiry + kMaxRetransmissionTime;
  }
  valid_until_ = std::max(valid_until_, sent_at + kLeadershipDuration);
}

}  // namespace stripeline
