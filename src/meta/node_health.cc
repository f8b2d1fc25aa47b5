#include "meta/node_health.h"

#include <algorithm>

#include "metadata/disk_state.h"

namespace stripeline {
namespace {

constexpr Duration kMaxTimeStep = 1s;
constexpr Duration kMaxFreshAge = 200ms;
constexpr size_t kMaxCauseBytes = 2048;
constexpr double kMaxBytesPerSecond = 1e15;
constexpr double kMaxAccessSeconds = 1e3;

// Returns 0, which stands for unknown, for a value outside [0, max_value].
template <typename Number>
Number SanitizeNumber(Number value, double max_value) {
  return value >= 0 && value <= max_value ? value : 0;
}

// Much faster than DiscardUnknownFields, which visits every field by reflection.
template <typename Message>
void DiscardOwnUnknownFields(Message& message) {
  if (!Message::GetReflection()->GetUnknownFields(message).empty()) message.DiscardUnknownFields();
}

// Every role reads the load from the cluster view, which must fit one RPC and hold finite numbers.
proto::NodeLoad SanitizeLoad(proto::NodeLoad load) {
  DiscardOwnUnknownFields(load);
  load.set_customer_in_bytes_per_second(
      SanitizeNumber(load.customer_in_bytes_per_second(), kMaxBytesPerSecond));
  load.set_customer_out_bytes_per_second(
      SanitizeNumber(load.customer_out_bytes_per_second(), kMaxBytesPerSecond));
  auto& disks = *load.mutable_disks();
  disks.erase(disks.begin() + std::min<int>(disks.size(), kAnyDisk), disks.end());
  for (proto::DiskLoad& disk : disks) {
    DiscardOwnUnknownFields(disk);
    if (disk.cause().size() > kMaxCauseBytes) disk.set_cause("the reported cause is too long");
    disk.set_access_seconds(SanitizeNumber(disk.access_seconds(), kMaxAccessSeconds));
    disk.set_bytes_per_second(SanitizeNumber(disk.bytes_per_second(), kMaxBytesPerSecond));
  }
  return load;
}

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

void NodeHealthTable::RecordHeartbeat(NodeId node_id, proto::NodeLoad reported_load,
                                      int64_t issued_at_unix_ms) {
  auto report = std::make_shared<Report>(SanitizeLoad(std::move(reported_load)));
  if (std::ranges::all_of(report->load.disks(), IsHealthy)) {
    auto disks = std::move(*report->load.mutable_disks());
    report->short_load = report->load;
    *report->load.mutable_disks() = std::move(disks);
  }
  if (node_id >= heartbeats_.size()) heartbeats_.resize(node_id + 1);
  heartbeats_[node_id].emplace(running_time_, issued_at_unix_ms, std::move(report));
}

bool NodeHealthTable::IsHeartbeatFresh(NodeId node_id, int64_t issued_at_unix_ms,
                                       int64_t now_unix_ms) const {
  const Heartbeat* last = FindHeartbeat(node_id);
  return issued_at_unix_ms >= now_unix_ms - ToMilliseconds(kMaxFreshAge) &&
         (last == nullptr || issued_at_unix_ms > last->issued_at_unix_ms);
}

const NodeHealthTable::Heartbeat* NodeHealthTable::FindHeartbeat(NodeId node_id) const {
  if (node_id >= heartbeats_.size()) return nullptr;
  const std::optional<Heartbeat>& heartbeat = heartbeats_[node_id];
  return heartbeat ? &*heartbeat : nullptr;
}

proto::NodeStatus NodeHealthTable::GetLiveness(NodeId node_id) const {
  const Heartbeat* heartbeat = FindHeartbeat(node_id);
  const Duration silence = running_time_ - (heartbeat != nullptr ? heartbeat->time : Duration());
  proto::NodeStatus status;
  status.set_reported(heartbeat != nullptr);
  status.set_alive(silence < kNodeSilenceTimeout);
  status.set_silent_ms(ToMilliseconds(silence));
  return status;
}

proto::NodeStatus NodeHealthTable::GetStatus(NodeId node_id, bool omit_healthy_disks) const {
  proto::NodeStatus status = GetLiveness(node_id);
  if (const Heartbeat* heartbeat = FindHeartbeat(node_id)) {
    const Report& report = *heartbeat->report;
    *status.mutable_load() =
        omit_healthy_disks && report.short_load ? *report.short_load : report.load;
  }
  return status;
}

std::shared_ptr<const proto::NodeLoad> NodeHealthTable::GetLoad(NodeId node_id) const {
  const Heartbeat* heartbeat = FindHeartbeat(node_id);
  if (heartbeat == nullptr) return nullptr;
  return {heartbeat->report, &heartbeat->report->load};
}

bool NodeHealthTable::IsDiskServing(NodeId node_id, DiskIndex disk_index) const {
  return IsKnownAlive(node_id) &&
         GetDiskState(FindHeartbeat(node_id)->report->load, disk_index) == proto::DISK_SERVING;
}

bool NodeHealthTable::IsKnownAlive(NodeId node_id) const {
  const Heartbeat* heartbeat = FindHeartbeat(node_id);
  return heartbeat != nullptr && running_time_ - heartbeat->time < kNodeSilenceTimeout;
}

}  // namespace stripeline
