#include "dispatch/share_overrides.h"

#include <algorithm>
#include <string_view>
#include <vector>

namespace stripeline {
namespace {

constexpr const char* kClusterScope = "cluster";
constexpr std::string_view kRackPrefix = "rack:";
constexpr std::string_view kLinkPrefix = "link:";

absl::StatusOr<std::vector<std::string>> ListScopes(const proto::SetShareRequest& request,
                                                    const Topology& topology) {
  if (!request.rack().empty() && !request.link().empty()) {
    return absl::InvalidArgumentError("SetShare: rack and link are mutually exclusive");
  }
  if (!request.rack().empty()) {
    if (!topology.FindRack(request.rack())) {
      return absl::InvalidArgumentError("SetShare: unknown rack: rack=" + request.rack());
    }
    return std::vector{std::string(kRackPrefix) + request.rack()};
  }
  if (request.link().empty()) return std::vector<std::string>{kClusterScope};

  std::vector<std::string> scopes;
  for (const char* direction : {"", ".in", ".out"}) {
    const std::string name = request.link() + direction;
    if (topology.FindLink(name)) scopes.push_back(std::string(kLinkPrefix) + name);
  }
  if (scopes.empty()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "SetShare: unknown link: link=%s; expected a name such as r3.uplink or r3n1.link.out",
        request.link()));
  }
  return scopes;
}

}  // namespace

void ApplyConfiguredShares(const ConfiguredShares& shares, Topology& topology) {
  STRIPELINE_CHECK(topology.SetDiskShare(shares.disk_share).ok());
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    const RackSpec& spec = topology.rack(rack);
    const auto entry = shares.rack_shares.find(spec.name);
    const double share = entry != shares.rack_shares.end()
                             ? entry->second
                             : std::min(shares.link_share, spec.link_share);
    STRIPELINE_CHECK(topology.SetRackShare(rack, share).ok());
  }
  for (const auto& [name, rate] : shares.max_uplink_rates) {
    if (const auto rack = topology.FindRack(name)) topology.LimitUplinkRate(*rack, rate);
  }
  for (const auto& [name, rate] : shares.max_node_link_rates) {
    if (const auto node = topology.FindNode(name)) topology.LimitNodeLinkRate(*node, rate);
  }
}

absl::StatusOr<ShareOverrides> UpdateShareOverrides(ShareOverrides overrides,
                                                    const proto::SetShareRequest& request,
                                                    const Topology& topology) {
  const bool is_share_valid = request.share() > 0 && request.share() <= 1;
  if (!request.reset() && !is_share_valid) {
    return absl::InvalidArgumentError(
        absl::StrCat("SetShare: share must be in (0, 1]: share=", request.share()));
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> scopes, ListScopes(request, topology));
  for (const std::string& scope : scopes) {
    if (request.reset()) {
      overrides.erase(scope);
    } else {
      overrides[scope] = request.share();
    }
  }
  return overrides;
}

absl::Status ApplyShareOverrides(const ShareOverrides& overrides, Topology& topology) {
  if (const auto cluster = overrides.find(kClusterScope); cluster != overrides.end()) {
    RETURN_IF_ERROR(topology.SetClusterShare(cluster->second));
  }
  for (const auto& [scope, share] : overrides) {
    if (!scope.starts_with(kRackPrefix)) continue;
    if (const auto rack = topology.FindRack(scope.substr(kRackPrefix.size()))) {
      RETURN_IF_ERROR(topology.SetRackShare(*rack, share));
    }
  }
  for (const auto& [scope, share] : overrides) {
    if (!scope.starts_with(kLinkPrefix)) continue;
    if (const auto link = topology.FindLink(scope.substr(kLinkPrefix.size()))) {
      RETURN_IF_ERROR(topology.SetLinkShare(*link, share));
    }
  }
  return absl::OkStatus();
}

void LimitShares(const Topology& limits, Topology& topology) {
  for (const LinkId link : topology.links()) {
    if (limits.link_share(link) >= topology.link_share(link)) continue;
    STRIPELINE_CHECK(topology.SetLinkShare(link, limits.link_share(link)).ok());
  }
}

}  // namespace stripeline
