#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "leases/lease_issuer.h"

namespace stripeline {

// An operator's request, and the limit that stops the flows of nodes that it does not reach.
struct ShareChange {
  proto::SetShareRequest request;
  LeaseLimitHandle lease_limit;
};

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

  void SetDiskShare(double share) {
    const std::scoped_lock lock(mutex_);
    disk_share_ = static_cast<float>(share);
  }

  absl::StatusOr<proto::RenewLeaseResponse> RenewLease(const proto::RenewLeaseRequest& request,
                                                       TimePoint now) {
    const std::scoped_lock lock(mutex_);
    ASSIGN_OR_RETURN(proto::RenewLeaseResponse response,
                     issuer_.RenewLease(request, now, leadership_end_));
    response.set_read_notice_key(read_notice_key_);
    response.set_disk_share(disk_share_);
    if (request.node_id() < read_notice_rates_.size()) {
      response.set_read_notice_bytes_per_s(
          static_cast<uint32_t>(read_notice_rates_[request.node_id()]));
    }
    return response;
  }

  ShareChange CreateShareChange(proto::SetShareRequest request, TimePoint now) {
    const std::scoped_lock lock(mutex_);
    return {.request = std::move(request), .lease_limit = issuer_.LimitAllLeases(now)};
  }

  // Queues `change` for the main event loop. Its limit applies even if that loop stalls.
  void AnnounceShare(ShareChange change) {
    const std::scoped_lock lock(mutex_);
    announced_shares_.push_back(std::move(change));
  }

  std::vector<ShareChange> TakeAnnouncedShares() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(announced_shares_, {});
  }

  LeaseLimitHandle LimitLease(NodeId node, const LeaseLimit& limit) {
    const std::scoped_lock lock(mutex_);
    return issuer_.LimitLease(node, limit);
  }

  // `rates` is indexed by node, and reaches each with its next renewal.
  void SetReadNoticeRates(std::vector<double> rates) {
    const std::scoped_lock lock(mutex_);
    read_notice_rates_ = std::move(rates);
  }

  std::optional<NodeSession> FindSession(NodeId node, TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return issuer_.FindSession(node, now);
  }

  bool IsStalled(NodeId node, TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return issuer_.IsStalled(node, now);
  }

  TimePoint AbandonSession(NodeId node, uint64_t session) {
    const std::scoped_lock lock(mutex_);
    return issuer_.AbandonSession(node, session);
  }

  Duration GetMedianTaskLoopDelay(TimePoint now) const {
    const std::scoped_lock lock(mutex_);
    return issuer_.GetMedianTaskLoopDelay(now);
  }

  uint64_t epoch() const { return issuer_.epoch(); }

 private:
  mutable std::mutex mutex_;
  LeaseIssuer issuer_;
  float disk_share_ = 0;
  const std::string read_notice_key_ = RawId::Generate().ToBytes();
  std::vector<double> read_notice_rates_;
  std::vector<ShareChange> announced_shares_;
  TimePoint leading_since_;
  TimePoint leadership_end_;
};

}  // namespace stripeline
