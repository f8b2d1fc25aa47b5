#include "gateway/storage/read_cost_model.h"

#include <algorithm>
#include <cmath>

namespace stripeline::gateway {
namespace {

// The round trip and the node's own work.
constexpr Duration kBaseLatency = 1ms;
// The cost of a source that is out of service or has failed a read, and how long a failure counts.
constexpr Duration kSuspectCost = 2s;
constexpr Duration kSuspectPeriod = 2s;

constexpr double kSampleWeight = 0.2;
constexpr double kMaxSlowdown = 30;
constexpr Duration kDecayTime = 5s;

Duration GetServiceTime(const ReadTarget& target, uint64_t byte_count) {
  if (target.disk_bytes_per_s <= 0) return {};
  return FromSeconds(target.access_seconds +
                     (static_cast<double>(byte_count) / target.disk_bytes_per_s));
}

}  // namespace

double ReadCostModel::DecayingAverage::Get(TimePoint now) const {
  return value_ * std::exp(-std::max(0.0, ToSeconds(now - time_)) / ToSeconds(kDecayTime));
}

void ReadCostModel::DecayingAverage::Add(double sample, TimePoint now) {
  value_ = std::lerp(Get(now), sample, kSampleWeight);
  time_ = now;
}

ReadCostModel::Ticket ReadCostModel::ModelRead(const Topology& topology, const ReadTarget& target,
                                               uint64_t byte_count, TimePoint now) {
  nodes_.resize(std::max(nodes_.size(), topology.node_count()));
  uplinks_.resize(std::max(uplinks_.size(), topology.rack_count()));
  const auto get_drain_seconds = [&](const LinkLoad& load, LinkId link) {
    return static_cast<double>(load.pending_bytes + byte_count) / topology.link_rate(link);
  };
  const RackId rack = topology.rack_of(target.node);
  const double link_seconds =
      std::max(get_drain_seconds(nodes_[target.node].link, GetNodeOutLink(target.node)),
               get_drain_seconds(uplinks_[rack], GetUplinkOut(rack)));
  const DiskLoad& disk = GetDiskLoad(target);
  return {.target = target,
          .rack = rack,
          .byte_count = byte_count,
          .start_time = now,
          .modelled_link_time = kBaseLatency + FromSeconds(link_seconds),
          .modelled_disk_time = std::max(disk.pending_time, disk.busy_until - now) +
                                GetServiceTime(target, byte_count)};
}

ReadEstimate ReadCostModel::EstimateRead(const Topology& topology, const ReadTarget& target,
                                         uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Ticket read = ModelRead(topology, target, byte_count, now);
  const NodeLoad& node = nodes_[target.node];
  const DiskLoad& disk = GetDiskLoad(target);
  const double slowdown = 1 + std::max(node.link.excess_fraction.Get(now),
                                       uplinks_[read.rack].excess_fraction.Get(now));
  const Duration transfer_time =
      read.modelled_disk_time + FromSeconds((ToSeconds(read.modelled_link_time) * slowdown) +
                                            std::max(0.0, disk.excess_seconds.Get(now)));
  Duration delay = disk.pending_count > 0 ? now - disk.silent_since : Duration::zero();
  // One silent disk says nothing about the others.
  if (node.pending_disk_count > 1) delay = std::max(delay, now - node.silent_since);
  if (!topology.node_state(target.node).alive || !target.is_disk_serving ||
      now < disk.suspect_until) {
    delay += kSuspectCost;
  }
  return {.transfer_time = transfer_time, .cost = std::max(transfer_time, delay)};
}

ReadCostModel::Ticket ReadCostModel::StartRead(const Topology& topology, const ReadTarget& target,
                                               uint64_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Ticket ticket = ModelRead(topology, target, byte_count, now);
  NodeLoad& node = nodes_[target.node];
  DiskLoad& disk = GetDiskLoad(target);
  if (disk.pending_count++ == 0) {
    disk.silent_since = now;
    if (++node.pending_disk_count <= 2) node.silent_since = now;
  }
  disk.pending_time += GetServiceTime(target, byte_count);
  node.link.pending_bytes += byte_count;
  uplinks_[ticket.rack].pending_bytes += byte_count;
  return ticket;
}

void ReadCostModel::FinishRead(const Ticket& ticket, const ReadOutcome& outcome, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  NodeLoad& node = nodes_[ticket.target.node];
  LinkLoad& uplink = uplinks_[ticket.rack];
  DiskLoad& disk = GetDiskLoad(ticket.target);
  node.link.pending_bytes -= ticket.byte_count;
  uplink.pending_bytes -= ticket.byte_count;
  disk.pending_time -= GetServiceTime(ticket.target, ticket.byte_count);
  if (--disk.pending_count == 0) --node.pending_disk_count;
  if (outcome.kind == ReadOutcome::Kind::kFailed) {
    disk.suspect_until = now + kSuspectPeriod;
    return;
  }
  node.silent_since = now;
  if (outcome.kind == ReadOutcome::Kind::kDeclined) {
    disk.busy_until = now + outcome.disk_time;
    return;
  }
  disk.silent_since = now;
  disk.suspect_until = {};
  disk.excess_seconds.Add(ToSeconds(outcome.disk_time - ticket.modelled_disk_time), now);
  // A short read can pass a slow link within a shaper's burst, which says nothing of a long one.
  const double slowdown = std::clamp(
      ToSeconds(now - ticket.start_time - outcome.disk_time) / ToSeconds(ticket.modelled_link_time),
      1.0, kMaxSlowdown);
  node.link.excess_fraction.Add(slowdown - 1, now);
  uplink.excess_fraction.Add(slowdown - 1, now);
}

}  // namespace stripeline::gateway
