#include "dispatch/share_overrides.h"

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "scheduling/control_reserve.h"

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
    const auto link = topology.FindLink(name);
    if (!link) continue;
    if (GetLinkKind(*link) == LinkKind::kDisk && !request.reset()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "SetShare: not a network link: link=%s; set [archive] disk_share instead", name));
    }
    scopes.push_back(std::string(kLinkPrefix) + name);
  }
  if (scopes.empty()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "SetShare: unknown link: link=%s; expected a name such as r3.uplink or r3n1.link.out",
        request.link()));
  }
  return scopes;
}

// `topology` has the shares before `overrides`.
absl::Status CheckLoweredCaps(const ShareOverrides& overrides, const Topology& topology) {
  Topology updated = topology;
  RETURN_IF_ERROR(ApplyShareOverrides(overrides, updated));
  std::vector<LinkId> links = topology.links();
  std::erase_if(links,
                [&](LinkId link) { return updated.link_cap(link) >= topology.link_cap(link); });
  return AddContext(CheckMinCaps(updated, std::move(links)), "SetShare");
}

}  // namespace

absl::Status CheckMinCaps(const Topology& topology, std::vector<LinkId> links) {
  std::erase_if(links, [&](LinkId link) {
    return GetLinkKind(link) == LinkKind::kDisk ||
           topology.link_cap(link) >= GetMinArchivalCap(topology, link);
  });
  if (links.empty()) return absl::OkStatus();
  const auto get_min_share = [&](LinkId link) {
    return GetMinArchivalCap(topology, link) / topology.link_rate(link);
  };
  const LinkId link = std::ranges::max(links, {}, get_min_share);
  constexpr double kRoundingFactor = 1.005;  // The printed share is never below the minimum.
  return absl::InvalidArgumentError(
      absl::StrFormat("control traffic alone can exceed this cap: link=%s cap=%s min_share=%.3g; "
                      "`archive pause` stops a job",
                      topology.GetLinkName(link), FormatRate(topology.link_cap(link)),
                      kRoundingFactor * get_min_share(link)));
}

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
  if (!request.reset()) RETURN_IF_ERROR(CheckLoweredCaps(overrides, topology));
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
    // Releases up to 0.2.0 stored overrides for disks, which no node applies.
    const auto link = topology.FindLink(scope.substr(kLinkPrefix.size()));
    if (link && GetLinkKind(*link) != LinkKind::kDisk) {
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
