#include "archiver/configured_shares.h"

#include <spdlog/spdlog.h>

namespace stripeline {

absl::Status CheckConfiguredCaps(const ClusterConfig& config) {
  Topology topology;
  for (const RackConfig& rack : config.racks) {
    RETURN_IF_ERROR(topology
                        .AddRack({.name = rack.name,
                                  .uplink_rate = rack.uplink_bytes_per_s,
                                  .link_share = rack.link_share.value_or(config.link_share)})
                        .status());
  }
  for (const ProcessConfig& node : config.nodes) {
    const NodeSpec spec{.name = node.name,
                        .rack = topology.FindRack(node.rack).value_or(kNoRack),
                        .link_rate = node.link_bytes_per_s};
    RETURN_IF_ERROR(topology.AddNode(spec).status());
  }
  return AddContext(CheckMinCaps(topology, topology.links()),
                    config.path.string() + ": link_share");
}

ConfiguredShares LoadConfiguredShares(const ClusterConfig& startup_config) {
  const absl::StatusOr<ClusterConfig> loaded = LoadClusterConfig(startup_config.path);
  const absl::Status status = loaded.ok() ? CheckConfiguredCaps(*loaded) : loaded.status();
  if (!status.ok()) spdlog::error("Using the shares from startup: {}", status.ToString());
  const ClusterConfig& config = status.ok() ? *loaded : startup_config;
  ConfiguredShares shares{.link_share = config.link_share,
                          .repair_share = config.repair_share,
                          .urgent_repair_share = config.urgent_repair_share,
                          .disk_share = config.disk_share};
  for (const RackConfig& rack : config.racks) {
    shares.rack_shares[rack.name] = rack.link_share.value_or(config.link_share);
    shares.max_uplink_rates[rack.name] = rack.uplink_bytes_per_s;
  }
  for (const ProcessConfig& node : config.nodes) {
    shares.max_node_link_rates[node.name] = node.link_bytes_per_s;
  }
  spdlog::info("Shares: link_share={} repair_share={} urgent_repair_share={}", shares.link_share,
               shares.repair_share, shares.urgent_repair_share);
  return shares;
}

}  // namespace stripeline
