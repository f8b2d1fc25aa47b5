#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/clock.h"
#include "base/status.h"
#include "dispatch/node_leases.h"
#include "dispatch/share_overrides.h"
#include "dispatch/slow_disks.h"
#include "proto/meta.pb.h"
#include "topology/topology.h"

namespace stripeline {

// The leader's picture of the nodes: the topology, the node leases and the load on each link. A
// node is alive in topology() while it holds a lease and has reconciled its disk.
//
// Used from one event loop. It lives as long as the leadership, which ends with the process.
class NodeDirectory {
 public:
  // Subscribers are called in order of subscription.
  struct Subscriber {
    // Racks or nodes were added, or a rate or share changed.
    std::function<void()> on_topology_change = [] {};
    std::function<void(NodeId)> on_session_start = [](NodeId) {};
    std::function<void(NodeId)> on_session_end = [](NodeId) {};
  };

  // At `links_idle_at` the grants of earlier leaders have expired even on unreachable nodes.
  explicit NodeDirectory(std::shared_ptr<NodeLeases> leases, ConfiguredShares shares = {},
                         TimePoint links_idle_at = {})
      : leases_(std::move(leases)),
        configured_shares_(std::move(shares)),
        links_idle_at_(links_idle_at) {}

  // `subscriber`'s targets must live as long as the directory.
  void Subscribe(Subscriber subscriber) { subscribers_.push_back(std::move(subscriber)); }

  // Takes over `view` and its topology, and notices sessions that started or ended. Call it several
  // times a second.
  void Refresh(const proto::ClusterView& view, const Topology& view_topology, TimePoint now);

  const ConfiguredShares& configured_shares() const { return configured_shares_; }
  void SetConfiguredShares(ConfiguredShares shares);
  // Returns topology() as it would be with `shares` in place of the configured ones.
  Topology GetTopologyWith(const ConfiguredShares& shares) const;

  void SetShareOverrides(ShareOverrides overrides);
  const ShareOverrides& share_overrides() const { return share_overrides_; }
  // Queues a change of the overrides that is not yet durable. Until it is removed, each link has
  // the lowest of its shares before and after each queued change. Returns the errors of
  // UpdateShareOverrides().
  absl::Status AddPendingShare(const proto::SetShareRequest& request);
  // Returns the overrides with the oldest pending change.
  ShareOverrides GetNextShareOverrides() const { return pending_overrides_.front(); }
  // Removes the oldest pending change. If `is_stored`, it becomes the current overrides.
  void ResolvePendingShare(bool is_stored);

  // See LeaseIssuer.
  std::optional<NodeSession> FindSession(NodeId node, TimePoint now) const {
    return leases_->FindSession(node, now);
  }
  LeaseLimitHandle LimitLease(NodeId node, const LeaseLimit& limit) {
    return leases_->LimitLease(node, limit);
  }
  TimePoint AbandonSession(NodeId node, uint64_t session) {
    return leases_->AbandonSession(node, session);
  }

  // As of the last Refresh, and cheaper than FindSession.
  bool HasSession(NodeId node) const {
    return node < known_sessions_.size() && known_sessions_[node] != 0;
  }

  // The time since the node's last heartbeat, as of the last Refresh.
  Duration GetSilence(NodeId node) const { return silences_[node]; }

  // The least silence among the nodes without a session. Zero if every node has one.
  Duration GetShortestOutage() const;

  // False from the start or a lapse of the leadership until the nodes have had time to get leases.
  // Until then a node that is not alive in topology() may well be running.
  bool is_settled() const { return is_settled_; }
  // A recovery may have lost lower shares, so no stripe may start. See metadata/policy.h.
  bool is_policy_suspended() const { return is_policy_suspended_; }
  // Nothing may be granted before this. It moves forward once every node that could hold a lease of
  // an earlier leader has exchanged it for one of this leader.
  TimePoint links_idle_at() const { return links_idle_at_; }
  Duration GetMedianTaskLoopDelay(TimePoint now) const {
    return leases_->GetMedianTaskLoopDelay(now);
  }

  // Grow when links or shares change, and when node states or loads change.
  uint64_t topology_revision() const { return topology_revision_; }
  uint64_t state_revision() const { return state_revision_; }

  uint64_t epoch() const { return leases_->epoch(); }
  // Its address is stable. Includes the share overrides.
  const Topology& topology() const { return topology_; }
  const Address& GetAddress(NodeId node) const { return addresses_[node]; }

  // Bytes per second by LinkId, averaged over a few seconds. An uplink's rate is the sum over the
  // rack's nodes, since gateways are outside the racks.
  const std::vector<double>& customer_rates() const { return customer_rates_; }
  // As granted. The nodes' counters would not tell which bytes stay within a rack.
  const std::vector<double>& repair_rates() const { return repair_rates_; }
  void SetRepairRate(LinkId link, double rate) { repair_rates_[link] = rate; }

 private:
  void AdoptTopology(const proto::ClusterView& view, const Topology& view_topology);
  Topology ApplyShares(const ConfiguredShares& shares, const ShareOverrides& overrides) const;
  void RebuildTopology();
  // Returns whether a node became alive or stopped being alive.
  bool RefreshNodes(const proto::ClusterView& view, const Topology& view_topology, TimePoint now);
  bool ComputeIsSettled(bool are_all_nodes_up, TimePoint now);
  // Returns whether the speed of any node's disks has changed.
  bool RefreshDisks(const proto::ClusterView& view);
  void RefreshLoads(const proto::ClusterView& view);

  std::shared_ptr<NodeLeases> leases_;
  ConfiguredShares configured_shares_;
  TimePoint links_idle_at_;
  std::vector<NodeDisks> disks_;       // By NodeId.
  std::vector<SlowDisks> slow_disks_;  // By NodeId.
  TimePoint next_disk_refresh_;
  std::optional<TimePoint> leading_since_;
  TimePoint last_node_join_;
  bool is_settled_ = false;
  bool is_policy_suspended_ = false;
  uint64_t topology_revision_ = 0;
  uint64_t state_revision_ = 0;

  std::optional<uint64_t> topology_version_;
  Topology declared_topology_;  // Without the share overrides.
  ShareOverrides share_overrides_;
  std::deque<ShareOverrides> pending_overrides_;  // Each includes the changes before it.
  Topology topology_;
  std::vector<Address> addresses_;
  std::vector<Duration> silences_;
  std::vector<uint64_t> known_sessions_;  // As told to the subscribers; 0 for none.

  TimePoint next_load_refresh_;
  std::vector<double> customer_rates_;
  std::vector<double> repair_rates_;
  std::vector<Subscriber> subscribers_;
};

}  // namespace stripeline
