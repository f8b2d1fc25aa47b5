#include "archiver/configured_shares.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace stripeline {
namespace {

ClusterConfig ApplyNightShares(ClusterConfig config, const NightlySchedule& nightly) {
  config.link_share = nightly.link_share.value_or(config.link_share);
  for (RackConfig& rack : config.racks) {
    const auto entry = nightly.rack_shares.find(rack.name);
    if (entry != nightly.rack_shares.end()) rack.link_share = entry->second;
  }
  return config;
}

absl::Status CheckCaps(const ClusterConfig& config, const char* key) {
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
  return AddContext(CheckMinCaps(topology, topology.links()), config.path.string() + ": " + key);
}

ConfiguredShares GetShares(const ClusterConfig& config) {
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
  return shares;
}

}  // namespace

ConfiguredShares ShareSchedule::GetSharesAt(absl::Time now) const {
  if (!nightly) return day;
  const TimeInterval window = nightly->FindWindow(now);
  const absl::Time soon = now + absl::FromChrono(kLeadTime);
  if (soon < window.start) return day;
  if (now >= window.start && soon < window.end) return night;
  ConfiguredShares lower = day;
  lower.link_share = std::min(day.link_share, night.link_share);
  for (auto& [rack, share] : lower.rack_shares) share = std::min(share, night.rack_shares.at(rack));
  return lower;
}

absl::Status CheckConfiguredCaps(const ClusterConfig& config) {
  RETURN_IF_ERROR(CheckCaps(config, "link_share"));
  ASSIGN_OR_RETURN(const auto nightly, ParseNightlySchedule(config));
  return nightly ? CheckCaps(ApplyNightShares(config, *nightly), "nightly") : absl::OkStatus();
}

ShareSchedule MakeShareSchedule(const ClusterConfig& config) {
  ShareSchedule schedule{.day = GetShares(config), .night = GetShares(config)};
  std::optional<NightlySchedule> nightly = ParseNightlySchedule(config).value();
  if (nightly && (nightly->link_share || !nightly->rack_shares.empty())) {
    schedule.night = GetShares(ApplyNightShares(config, *nightly));
    schedule.nightly = std::move(nightly);
  }
  return schedule;
}

ShareSchedule LoadShareSchedule(const ClusterConfig& startup_config) {
  const absl::StatusOr<ClusterConfig> loaded = LoadClusterConfig(startup_config.path);
  const absl::Status status = loaded.ok() ? CheckConfiguredCaps(*loaded) : loaded.status();
  if (!status.ok()) spdlog::error("Using the shares from startup: {}", status.ToString());
  ShareSchedule schedule = MakeShareSchedule(status.ok() ? *loaded : startup_config);
  spdlog::info("Shares: link_share={} repair_share={} urgent_repair_share={} nightly.link_share={}",
               schedule.day.link_share, schedule.day.repair_share, schedule.day.urgent_repair_share,
               schedule.night.link_share);
  return schedule;
}

}  // namespace stripeline
