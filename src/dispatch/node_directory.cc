#include "dispatch/node_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "client/cluster_view.h"
#include "client/node_disks.h"
#include "leases/lease_timing.h"
#include "scheduling/read_notice_budget.h"

namespace stripeline {
namespace {

// A node learns of a new leader from its next heartbeat to `meta`, within a second.
constexpr Duration kMinSettleTimeout = 2500ms;
// After a restart of the whole cluster, the wait goes on while nodes keep joining.
constexpr Duration kJoinInterval = 1s;
constexpr Duration kMaxSettleTimeout = 30s;
// A node that has been silent for this long has no lease and no flow.
constexpr Duration kMaxSendingSilence =
    kMaxHeartbeatAgeForRenewal + kNodeLeaseDuration + kMaxRetransmissionTime;
// In a window that spans two leaders, this pause leaves room for the first one's allowances and
// control messages.
constexpr Duration kTakeoverPause = kCapWindow / 2;
constexpr Duration kLoadRefreshInterval = 500ms;
// Measured disk speeds vary all the time, and each change of the topology refreshes every budget.
constexpr Duration kDiskRefreshInterval = 2s;
constexpr double kMinDiskRateChange = 1.25;
constexpr double kNewLoadSampleWeight = 0.25;
constexpr double kMaxAverageToSampleRatio = 2;

// Compares everything that a registration can change. Names never do.
bool HaveSameDeclarations(const Topology& left, const Topology& right) {
  if (left.links() != right.links()) return false;
  for (NodeId node = 0; node < left.node_count(); ++node) {
    if (left.rack_of(node) != right.rack_of(node) ||
        left.node(node).placement_weight != right.node(node).placement_weight) {
      return false;
    }
  }
  return std::ranges::all_of(left.links(), [&](LinkId link) {
    return left.link_rate(link) == right.link_rate(link) &&
           left.link_share(link) == right.link_share(link);
  });
}

void AddNodeLoad(const Topology& topology, NodeId node, double in_rate, double out_rate,
                 std::vector<double>& rates) {
  const RackId rack = topology.rack_of(node);
  for (const LinkId link : {GetNodeInLink(node), GetUplinkIn(rack)}) {
    rates[link] += in_rate;
  }
  for (const LinkId link : {GetNodeOutLink(node), GetUplinkOut(rack)}) {
    rates[link] += out_rate;
  }
}

// An average never exceeds a multiple of the latest sample, so it forgets a finished upload at once
// and is still not biased by the noise of steady traffic.
void UpdateAverages(const std::vector<double>& samples, std::vector<double>& averages) {
  for (size_t link = 0; link < averages.size(); ++link) {
    averages[link] = std::min(std::lerp(averages[link], samples[link], kNewLoadSampleWeight),
                              kMaxAverageToSampleRatio * samples[link]);
  }
}

}  // namespace

void NodeDirectory::Refresh(const proto::ClusterView& view, const Topology& view_topology,
                            TimePoint now) {
  if (topology_version_ != view.cluster().topology_version()) AdoptTopology(view, view_topology);
  is_policy_suspended_ = view.cluster().is_policy_suspended();
  if (now >= next_load_refresh_) slow_disks_ = FindSlowDisks(view, view_topology);
  slow_disks_.resize(view_topology.node_count());
  bool has_changed = RefreshNodes(view, view_topology, now);
  if (now >= next_load_refresh_) {
    next_load_refresh_ = now + kLoadRefreshInterval;
    RefreshLoads(view);
    has_changed = true;
  }
  if (now >= next_disk_refresh_ && RefreshDisks(view)) {
    next_disk_refresh_ = now + kDiskRefreshInterval;
    RebuildTopology();
  }
  if (has_changed) ++state_revision_;
}

Duration NodeDirectory::GetShortestOutage() const {
  std::optional<Duration> shortest;
  for (NodeId node = 0; node < silences_.size(); ++node) {
    if (!HasSession(node)) shortest = std::min(shortest.value_or(Duration::max()), silences_[node]);
  }
  return shortest.value_or(Duration::zero());
}

bool NodeDirectory::RefreshDisks(const proto::ClusterView& view) {
  bool has_changed = false;
  for (NodeId node = 0; node < std::min<size_t>(disks_.size(), view.statuses_size()); ++node) {
    const proto::NodeStatus& status = view.statuses(static_cast<int>(node));
    if (!status.reported()) continue;
    const NodeDisks disks = SumServingDisks(status.load(), slow_disks_[node].disks);
    const auto [low_rate, high_rate] = std::minmax(disks.rate, disks_[node].rate);
    if (high_rate <= kMinDiskRateChange * low_rate) continue;
    disks_[node] = disks;
    has_changed = true;
  }
  return has_changed;
}

void NodeDirectory::SetConfiguredShares(ConfiguredShares shares) {
  configured_shares_ = std::move(shares);
  RebuildTopology();
}

void NodeDirectory::SetShareOverrides(ShareOverrides overrides) {
  share_overrides_ = std::move(overrides);
  RebuildTopology();
}

absl::Status NodeDirectory::AddPendingShare(const proto::SetShareRequest& request) {
  const ShareOverrides& latest =
      pending_overrides_.empty() ? share_overrides_ : pending_overrides_.back();
  ASSIGN_OR_RETURN(ShareOverrides overrides, UpdateShareOverrides(latest, request, topology_));
  pending_overrides_.push_back(std::move(overrides));
  RebuildTopology();
  return absl::OkStatus();
}

void NodeDirectory::ResolvePendingShare(bool is_stored) {
  if (is_stored) share_overrides_ = std::move(pending_overrides_.front());
  pending_overrides_.pop_front();
  RebuildTopology();
}

void NodeDirectory::AdoptTopology(const proto::ClusterView& view, const Topology& view_topology) {
  topology_version_ = view.cluster().topology_version();
  addresses_.clear();
  for (const proto::NodeRecord& node : view.nodes()) addresses_.push_back(GetNodeAddress(node));
  // The version also grows when a node restarts with the same declaration.
  if (HaveSameDeclarations(view_topology, declared_topology_)) return;
  declared_topology_ = view_topology;
  disks_.resize(view_topology.node_count());
  silences_.resize(view_topology.node_count());
  known_sessions_.resize(view_topology.node_count());
  customer_rates_.resize(view_topology.link_id_limit());
  repair_rates_.resize(view_topology.link_id_limit());
  RebuildTopology();
}

Topology NodeDirectory::ApplyShares(const ConfiguredShares& shares,
                                    const ShareOverrides& overrides) const {
  Topology topology = declared_topology_;
  ApplyConfiguredShares(shares, topology);
  if (const absl::Status status = ApplyShareOverrides(overrides, topology); !status.ok()) {
    spdlog::error("ApplyShareOverrides failed: {}", status.ToString());
  }
  return topology;
}

Topology NodeDirectory::GetTopologyWith(const ConfiguredShares& shares) const {
  Topology topology = ApplyShares(shares, share_overrides_);
  for (const ShareOverrides& pending : pending_overrides_) {
    LimitShares(ApplyShares(shares, pending), topology);
  }
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    const bool is_known = node < topology_.node_count();
    topology.SetNodeState(node, is_known ? topology_.node_state(node) : NodeState{.alive = false});
    topology.SetNodeDisks(node, disks_[node]);
  }
  return topology;
}

void NodeDirectory::RebuildTopology() {
  topology_ = GetTopologyWith(configured_shares_);
  leases_->SetReadNoticeRates(ComputeReadNoticeRates(topology_));
  ++topology_revision_;
  for (const Subscriber& subscriber : subscribers_) subscriber.on_topology_change();
}

bool NodeDirectory::RefreshNodes(const proto::ClusterView& view, const Topology& view_topology,
                                 TimePoint now) {
  bool has_changed = false;
  bool is_any_node_awaited = topology_.node_count() == 0;
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    const NodeSession session = leases_->FindSession(node, now).value_or(NodeSession{});
    if (const uint64_t known = std::exchange(known_sessions_[node], session.session);
        known != session.session) {
      for (const Subscriber& subscriber : subscribers_) {
        if (known != 0) subscriber.on_session_end(node);
        if (session.session != 0) subscriber.on_session_start(node);
      }
    }
    const proto::NodeRecord& record = view.nodes(static_cast<int>(node));
    NodeState state = view_topology.node_state(node);
    // Tasks may use the reserve.
    const uint64_t reserve_bytes = view.statuses(static_cast<int>(node)).load().reserve_bytes();
    state.free_bytes += reserve_bytes;
    state.max_copy_bytes += reserve_bytes;
    state.slow_disks = slow_disks_[node].disks;
    if (slow_disks_[node].is_whole_node) state.free_bytes = 0;
    state.alive =
        session.session != 0 && record.reconciled() && record.incarnation() == session.incarnation;
    state.is_stalled = state.alive && leases_->IsStalled(node, now);
    has_changed |= state.is_stalled != topology_.node_state(node).is_stalled;
    silences_[node] = std::chrono::milliseconds(view.statuses(static_cast<int>(node)).silent_ms());
    is_any_node_awaited |= !state.alive && silences_[node] < kMaxSendingSilence;
    has_changed |= state.unavailable_disks != topology_.node_state(node).unavailable_disks;
    if (state.alive != topology_.node_state(node).alive) {
      has_changed = true;
      if (state.alive) last_node_join_ = now;
    }
    topology_.SetNodeState(node, state);
  }
  if (!is_any_node_awaited) links_idle_at_ = std::min(links_idle_at_, now + kTakeoverPause);
  const bool is_settled = ComputeIsSettled(!is_any_node_awaited, now);
  return std::exchange(is_settled_, is_settled) != is_settled || has_changed;
}

bool NodeDirectory::ComputeIsSettled(bool are_all_nodes_up, TimePoint now) {
  const std::optional<TimePoint> since = leases_->GetLeadingSince(now);
  const bool has_lapsed = std::exchange(leading_since_, since) != since;
  if (!since) return false;
  const TimePoint deadline = std::clamp(last_node_join_ + kJoinInterval, *since + kMinSettleTimeout,
                                        *since + kMaxSettleTimeout);
  return (is_settled_ && !has_lapsed) || are_all_nodes_up || now >= deadline;
}

void NodeDirectory::RefreshLoads(const proto::ClusterView& view) {
  std::vector<double> customer_samples(customer_rates_.size());
  const size_t node_count = std::min<size_t>(topology_.node_count(), view.statuses_size());
  for (NodeId node = 0; node < node_count; ++node) {
    const proto::NodeStatus& status = view.statuses(static_cast<int>(node));
    if (!status.alive()) continue;
    const proto::NodeLoad& load = status.load();
    AddNodeLoad(topology_, node, load.customer_in_bytes_per_second(),
                load.customer_out_bytes_per_second(), customer_samples);
  }
  UpdateAverages(customer_samples, customer_rates_);
}

}  // namespace stripeline
