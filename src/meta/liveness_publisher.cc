#include "meta/liveness_publisher.h"

#include <algorithm>
#include <utility>

namespace stripeline {
namespace {

// Keeps the passes over all nodes to a few percent of the writer's loop.
constexpr Duration kLifetimePerNode = 10us;

std::string BuildLiveness(const NodeHealthTable& health, NodeId node_count) {
  proto::NodeLiveness part;
  part.set_node_count(node_count);
  // Serialized messages merge, and one entry at a time gives the map a stable order.
  std::string bytes = part.SerializeAsString();
  const auto is_serving = [](const proto::DiskLoad& disk) {
    return disk.state() == proto::DISK_SERVING;
  };
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    const std::shared_ptr<const proto::NodeLoad> load = health.GetLoad(node_id);
    const bool is_alive = health.IsKnownAlive(node_id);
    if (is_alive && std::ranges::all_of(load->disks(), is_serving)) continue;
    part.Clear();
    proto::NodeStatus& status = (*part.mutable_exceptions())[node_id] = health.GetLiveness(node_id);
    status.clear_silent_ms();
    for (int index = 0; is_alive && index < load->disks_size(); ++index) {
      status.mutable_load()->add_disks()->set_state(load->disks(index).state());
    }
    part.AppendToString(&bytes);
  }
  return bytes;
}

}  // namespace

std::string LivenessPublisher::Publish(const NodeHealthTable& health, NodeId node_count,
                                       uint64_t known_version, TimePoint now) {
  if (now >= expiry_time_) {
    expiry_time_ = now + node_count * kLifetimePerNode;
    std::string liveness = BuildLiveness(health, node_count);
    if (version_ == 0 || liveness != liveness_) version_ = RawId::Generate().low | 1;
    liveness_ = std::move(liveness);
  }
  proto::SyncGroupResponse response;
  response.set_liveness_version(version_);
  if (known_version != version_) response.set_liveness(liveness_);
  return response.SerializeAsString();
}

}  // namespace stripeline
