#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "proto/archiver.pb.h"
#include "topology/topology.h"

namespace stripeline {

// The shares of the leader's configuration file, which is their only source.
struct ConfiguredShares {
  double link_share = 1;
  double repair_share = 1;
  double urgent_repair_share = 1;
  double disk_share = kDefaultDiskShare;
  std::map<std::string, double> rack_shares;  // Of every rack in the file.
  // By rack or node name. A node registers the rates of its own file, which may be outdated.
  std::map<std::string, double> max_uplink_rates;
  std::map<std::string, double> max_node_link_rates;
};

// Returns InvalidArgument, with the lowest valid share, if the cap of one of `links` is below
// GetMinArchivalCap().
absl::Status CheckMinCaps(const Topology& topology, std::vector<LinkId> links);

// Replaces the shares that nodes declared in `topology`. A rack that was added after the file was
// read keeps its declared share, if that is lower than `shares.link_share`. Lowers the
// declared link rates to the configured ones.
void ApplyConfiguredShares(const ConfiguredShares& shares, Topology& topology);

// Archival shares that an operator has set, by scope: "cluster", "rack:r3" or "link:r3.uplink.out".
using ShareOverrides = std::map<std::string, double>;

// Returns `overrides` with `request` applied. Returns InvalidArgument for a share outside (0, 1],
// one that lowers a cap below GetMinArchivalCap(), or a rack or network link that `topology` lacks.
absl::StatusOr<ShareOverrides> UpdateShareOverrides(ShareOverrides overrides,
                                                    const proto::SetShareRequest& request,
                                                    const Topology& topology);

// Sets the shares of `topology`. The narrowest scope takes precedence.
absl::Status ApplyShareOverrides(const ShareOverrides& overrides, Topology& topology);

// Lowers the share of each link of `topology` to at most its share in `limits`.
void LimitShares(const Topology& limits, Topology& topology);

}  // namespace stripeline
