#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/status.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// The leases of one node, until one lapses for kMaxLeaseLapse. Every task, and so every grant,
// belongs to a session. During a lapse the node sends nothing, and its grants stay charged.
struct NodeSession {
  uint64_t session = 0;
  uint64_t incarnation = 0;

  bool operator==(const NodeSession&) const = default;
};

// While a handle exists, the sessions up to `last_session` are not renewed beyond `end`.
struct LeaseLimit {
  TimePoint end;
  uint64_t last_session = 0;
};
using LeaseLimitHandle = std::shared_ptr<const LeaseLimit>;

// The leader's side of the node leases. Its memory is constant per node.
//
// A node counts a lease from when it sent the request and the issuer from when the request
// arrived, so the node's lease always ends first.
class LeaseIssuer {
 public:
  explicit LeaseIssuer(uint64_t epoch) : epoch_(epoch) {}

  // Renews the node's session, or starts a new one if the node presents none or an abandoned one.
  // The lease ends by `leadership_end`. Returns Unavailable if that time has passed, and
  // FailedPrecondition for a request from an earlier incarnation.
  absl::StatusOr<proto::RenewLeaseResponse> RenewLease(const proto::RenewLeaseRequest& request,
                                                       TimePoint now, TimePoint leadership_end);

  // Returns the session under which `node` can be given tasks: one that it has echoed and that is
  // neither ended nor abandoned.
  std::optional<NodeSession> FindSession(NodeId node, TimePoint now) const;
  // Returns whether the node's renewal is overdue or its lease has lapsed.
  bool IsStalled(NodeId node, TimePoint now) const;

  // Never renews `session` again. Returns the time from which none of its traffic is on any link.
  TimePoint AbandonSession(NodeId node, uint64_t session);

  // Limits every current session to one lease duration from `now`.
  LeaseLimitHandle LimitAllLeases(TimePoint now);
  // Returns a copy of `limit` that applies only to `node`.
  LeaseLimitHandle LimitLease(NodeId node, const LeaseLimit& limit);

  // Of the nodes that hold a lease; zero if there are none.
  Duration GetMedianTaskLoopDelay(TimePoint now) const;

  uint64_t epoch() const { return epoch_; }

 private:
  using LeaseLimits = std::vector<std::weak_ptr<const LeaseLimit>>;

  struct NodeLease {
    NodeSession current;
    Duration task_loop_delay{};
    bool is_echoed = false;
    bool is_abandoned = false;
    TimePoint renewed_at;
    TimePoint expiry;
    TimePoint earlier_sessions_expiry;
  };

  // Returns the earliest end among the `limits` of `session`, and removes those without a handle.
  static TimePoint FindEarliestEnd(LeaseLimits& limits, uint64_t session);

  uint64_t epoch_;
  uint64_t last_session_ = 0;
  absl::flat_hash_map<NodeId, NodeLease> leases_;
  LeaseLimits cluster_limits_;
  absl::flat_hash_map<NodeId, LeaseLimits> node_limits_;
};

}  // namespace stripeline
