// LoadTopologyScenario().

#include <utility>

#include "config/cluster_config.h"
#include "sim/scenario.h"

namespace stripeline {
namespace {

absl::StatusOr<Topology> BuildDeclaredTopology(const ClusterConfig& config) {
  Topology topology;
  for (const RackConfig& rack : config.racks) {
    RETURN_IF_ERROR(topology
                        .AddRack({.name = rack.name,
                                  .uplink_rate = rack.uplink_bytes_per_s,
                                  .link_share = rack.link_share.value_or(config.link_share)})
                        .status());
  }
  for (const ProcessConfig& node : config.nodes) {
    NodeSpec spec{.name = node.name,
                  .rack = topology.FindRack(node.rack).value_or(kNoRack),
                  .link_rate = node.link_bytes_per_s,
                  .placement_weight = node.placement_weight};
    if (node.disk_bytes_per_s) {
      spec.disks = NodeDisks::FromEqualDisks(node.disks.size(), node.disk_access_s.value_or(0),
                                             *node.disk_bytes_per_s);
    }
    RETURN_IF_ERROR(topology.AddNode(std::move(spec)).status());
  }
  return topology;
}

}  // namespace

absl::StatusOr<Scenario> LoadTopologyScenario(const std::filesystem::path& path,
                                              uint64_t batch_bytes) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(path));
  ASSIGN_OR_RETURN(Topology topology, BuildDeclaredTopology(config));
  const uint64_t block_bytes = config.max_block_size;
  return Scenario{
      .name = path.stem().string(),
      .topology = std::move(topology),
      .data = {.cold_bytes = batch_bytes,
               .block_sizes = {{.min_bytes = block_bytes, .max_bytes = block_bytes, .weight = 1}},
               .placement = config.placement,
               .is_link_aware = config.is_placement_link_aware,
               .copysets_per_node = static_cast<uint32_t>(config.copysets_per_node)},
      .archive = {.link_share = config.link_share,
                  .disk_share = config.disk_share,
                  .stripe_policy = config.stripe_policy,
                  .max_pieces_per_rack = static_cast<uint32_t>(config.max_pieces_per_rack)}};
}

}  // namespace stripeline
