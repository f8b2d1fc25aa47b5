#include "leases/lease_issuer.h"

#include <algorithm>
#include <vector>

#include "leases/lease_timing.h"

namespace stripeline {

absl::StatusOr<proto::RenewLeaseResponse> LeaseIssuer::RenewLease(
    const proto::RenewLeaseRequest& request, TimePoint now, TimePoint leadership_end) {
  int64_t duration_ms = ToMilliseconds(std::min(kNodeLeaseDuration, leadership_end - now));
  if (duration_ms <= 0) {
    return absl::UnavailableError(
        absl::StrCat("RenewLease: leadership has lapsed: epoch=", epoch_));
  }
  NodeLease& lease = leases_[request.node_id()];
  if (request.incarnation() < lease.current.incarnation) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "RenewLease: stale incarnation: node_id=%d incarnation=%d current_incarnation=%d",
        request.node_id(), request.incarnation(), lease.current.incarnation));
  }
  const NodeSession presented{.session = request.session(), .incarnation = request.incarnation()};
  const TimePoint session_end =
      std::min({leadership_end, FindEarliestEnd(cluster_limits_, presented.session),
                FindEarliestEnd(node_limits_[request.node_id()], presented.session)});
  const int64_t remaining_ms = ToMilliseconds(session_end - now);
  if (request.epoch() == epoch_ && presented.session != 0 && presented == lease.current &&
      !lease.is_abandoned && now < lease.expiry + kMaxLeaseLapse && remaining_ms > 0) {
    lease.is_echoed = true;
    duration_ms = std::min(duration_ms, remaining_ms);
  } else {
    lease = {.current = {.session = ++last_session_, .incarnation = request.incarnation()},
             .earlier_sessions_expiry = std::max(lease.expiry, lease.earlier_sessions_expiry)};
  }
  lease.expiry = std::max(lease.expiry, now + std::chrono::milliseconds(duration_ms));
  lease.renewed_at = now;
  lease.task_loop_delay = std::chrono::milliseconds(request.task_loop_delay_ms());

  proto::RenewLeaseResponse response;
  response.set_epoch(epoch_);
  response.set_session(lease.current.session);
  response.set_duration_ms(static_cast<uint32_t>(duration_ms));
  return response;
}

std::optional<NodeSession> LeaseIssuer::FindSession(NodeId node, TimePoint now) const {
  const auto found = leases_.find(node);
  if (found == leases_.end()) return std::nullopt;
  const NodeLease& lease = found->second;
  if (!lease.is_echoed || lease.is_abandoned || now >= lease.expiry + kMaxLeaseLapse)
    return std::nullopt;
  return lease.current;
}

bool LeaseIssuer::IsStalled(NodeId node, TimePoint now) const {
  const auto found = leases_.find(node);
  return found == leases_.end() ||
         now >= std::min(found->second.expiry, found->second.renewed_at + kStallDetectionTime);
}

Duration LeaseIssuer::GetMedianTaskLoopDelay(TimePoint now) const {
  std::vector<Duration> delays;
  for (const auto& [node, lease] : leases_) {
    if (now < lease.expiry) delays.push_back(lease.task_loop_delay);
  }
  if (delays.empty()) return {};
  const auto median = delays.begin() + (std::ssize(delays) / 2);
  std::ranges::nth_element(delays, median);
  return *median;
}

LeaseLimitHandle LeaseIssuer::LimitAllLeases(TimePoint now) {
  auto handle = std::make_shared<const LeaseLimit>(
      LeaseLimit{.end = now + kNodeLeaseDuration, .last_session = last_session_});
  cluster_limits_.push_back(handle);
  return handle;
}

LeaseLimitHandle LeaseIssuer::LimitLease(NodeId node, const LeaseLimit& limit) {
  auto handle = std::make_shared<const LeaseLimit>(limit);
  node_limits_[node].push_back(handle);
  return handle;
}

TimePoint LeaseIssuer::FindEarliestEnd(LeaseLimits& limits, uint64_t session) {
  TimePoint end = TimePoint::max();
  std::erase_if(limits, [&](const auto& entry) {
    const LeaseLimitHandle limit = entry.lock();
    if (limit && session <= limit->last_session) end = std::min(end, limit->end);
    return limit == nullptr;
  });
  return end;
}

TimePoint LeaseIssuer::AbandonSession(NodeId node, uint64_t session) {
  NodeLease& lease = leases_[node];
  const bool is_current = lease.current.session == session;
  if (is_current) lease.is_abandoned = true;
  const TimePoint expiry = is_current ? lease.expiry : lease.earlier_sessions_expiry;
  return expiry + kMaxRetransmissionTime + kClockDriftAllowance;
}

}  // namespace stripeline
