#include "gateway/storage/read_cost_model.h"

#include <algorithm>
#include <cmath>

namespace stripeline::gateway {
namespace {

// The round trip and the node's own work.
constexpr Duration kBaseLatency = 1ms;
// The cost of a node that has missed heartbeats or failed a read, and how long a failure counts.
constexpr Duration kSuspectCost = 2s;
constexpr Duration kSuspectPeriod = 2s;

constexpr double kSampleWeight = 0.2;
constexpr double kMaxSlowdown = 30;
constexpr Duration kSlowdownDecayTime = 5s;

}  // namespace

double ReadCostModel::LinkLoad::GetSlowdown(TimePoint now) const {
  const double age = std::max(0.0, ToSeconds(now - slowdown_time));
  return 1 + ((slowdown - 1) * std::exp(-age / ToSeconds(kSlowdownDecayTime)));
}

void ReadCostModel::LinkLoad::RecordSlowdown(double sample, TimePoint now) {
  // A short read can pass a slow link within a shaper's burst, which says nothing of a long one.
  slowdown = std::lerp(GetSlowdown(now), std::clamp(sample, 1.0, kMaxSlowdown), kSampleWeight);
  slowdown_time = now;
}

Duration ReadCostModel::ModelRead(const Topology& topology, NodeId node, uint64_t byte_count) {
  nodes_.resize(std::max(nodes_.size(), topology.node_count()));
  uplinks_.resize(std::max(uplinks_.size(), topology.rack_count()));
  const auto get_drain_seconds = [&](const LinkLoad& load, LinkId link) {
    return static_cast<double>(load.pending_bytes + byte_count) / topology.link_rate(link);
  };
  const RackId rack = topology.rack_of(node);
  return kBaseLatency +
         FromSeconds(std::max(get_drain_seconds(nodes_[node].link, GetNodeOutLink(node)),
                              get_drain_seconds(uplinks_[rack], GetUplinkOut(rack))));
}

ReadEstimate ReadCostModel::EstimateRead(const Topology& topology, NodeId node, uint64_t byte_count,
                                         TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Duration modelled_time = ModelRead(topology, node, byte_count);
  const NodeLoad& load = nodes_[node];
  const double slowdown =
      std::max(load.link.GetSlowdown(now), uplinks_[topology.rack_of(node)].GetSlowdown(now));
  const Duration transfer_time = FromSeconds(ToSeconds(modelled_time) * slowdown);
  Duration delay = load.link.pending_bytes > 0 ? now - load.silent_since : Duration::zero();
  if (!topology.node_state(node).alive || now < load.suspect_until) delay += kSuspectCost;
  return {.transfer_time = transfer_time, .cost = std::max(transfer_time, delay)};
}

ReadCostModel::Ticket ReadCostModel::StartRead(const Topology& topology, NodeId node,
                                               uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Ticket ticket{.node = node,
                      .rack = topology.rack_of(node),
                      .byte_count = byte_count,
                      .start_time = now,
                      .modelled_time = ModelRead(topology, node, byte_count)};
  NodeLoad& load = nodes_[node];
  if (load.link.pending_bytes == 0) load.silent_since = now;
  load.link.pending_bytes += byte_count;
  uplinks_[ticket.rack].pending_bytes += byte_count;
  return ticket;
}

void ReadCostModel::FinishRead(const Ticket& ticket, bool has_answered, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  NodeLoad& load = nodes_[ticket.node];
  LinkLoad& uplink = uplinks_[ticket.rack];
  load.link.pending_bytes -= ticket.byte_count;
  uplink.pending_bytes -= ticket.byte_count;
  if (!has_answered) {
    load.suspect_until = now + kSuspectPeriod;
    return;
  }
  load.silent_since = now;
  load.suspect_until = {};
  const double slowdown = ToSeconds(now - ticket.start_time) / ToSeconds(ticket.modelled_time);
  load.link.RecordSlowdown(slowdown, now);
  uplink.RecordSlowdown(slowdown, now);
}

}  // namespace stripeline::gateway
