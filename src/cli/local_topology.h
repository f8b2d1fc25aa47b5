#pragma once

#include <string>

#include "base/status.h"
#include "config/cluster_config.h"

namespace stripeline {

// The shape of a cluster that runs on one machine.
struct LocalTopologyOptions {
  int rack_count = 8;
  int nodes_per_rack = 4;
  int gateway_count = 1;
  GroupId meta_group_count = 1;
  std::string host = "127.0.0.1";
  std::string placement = "three-rack";
  std::string node_link = "10Gbit/s";
  std::string uplink = "10Gbit/s";
};

// Returns a topology file whose processes use the first free range of ports from 9000.
absl::StatusOr<std::string> CreateLocalTopology(const LocalTopologyOptions& options);

// Returns the tables that give the one-machine cluster of `config` `group_count` metadata groups.
absl::StatusOr<std::string> CreateAdditionalMetaGroups(const ClusterConfig& config,
                                                       GroupId group_count);

}  // namespace stripeline
