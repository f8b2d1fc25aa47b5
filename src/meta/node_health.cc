#include "meta/node_health.h"

#include <algorithm>

#include "metadata/disk_state.h"

namespace stripeline {
namespace {

constexpr Duration kMaxTimeStep = 1s;

}  // namespace

void NodeHealthTable::AdvanceTime(uint64_t term, TimePoint now) {
  if (term_ == term) {
    running_time_ += std::min(now - last_call_time_, kMaxTimeStep);
  } else {
    term_ = term;
    running_time_ = {};
    heartbeats_.clear();
  }
  last_call_time_ = now;
}

void NodeHealthTable::RecordHeartbeat(NodeId node_id, const proto::NodeLoad& load) {
  if (node_id >= heartbeats_.size()) heartbeats_.resize(node_id + 1);
  Heartbeat& heartbeat = heartbeats_[node_id].emplace(running_time_, load, load);
  if (std::ranges::all_of(load.disks(), IsHealthy)) heartbeat.short_load.clear_disks();
}

const NodeHealthTable::Heartbeat* NodeHealthTable::FindHeartbeat(NodeId node_id) const {
  if (node_id >= heartbeats_.size()) return nullptr;
  const std::optional<Heartbeat>& heartbeat = heartbeats_[node_id];
  return heartbeat ? &*heartbeat : nullptr;
}

proto::NodeStatus NodeHealthTable::GetStatus(NodeId node_id, bool omit_healthy_disks) const {
  proto::NodeStatus status;
  Duration silence = running_time_;
  if (const Heartbeat* heartbeat = FindHeartbeat(node_id)) {
    silence -= heartbeat->time;
    status.set_reported(true);
    *status.mutable_load() = omit_healthy_disks ? heartbeat->short_load : heartbeat->load;
  }
  status.set_alive(silence < kNodeSilenceTimeout);
  status.set_silent_ms(ToMilliseconds(silence));
  return status;
}

bool NodeHealthTable::IsDiskServing(NodeId node_id, DiskIndex disk_index) const {
  return IsKnownAlive(node_id) &&
         GetDiskState(FindHeartbeat(node_id)->load, disk_index) == proto::DISK_SERVING;
}

bool NodeHealthTable::IsKnownAlive(NodeId node_id) const {
  const Heartbeat* heartbeat = FindHeartbeat(node_id);
  return heartbeat != nullptr && running_time_ - heartbeat->time < kNodeSilenceTimeout;
}

}  // namespace stripeline
