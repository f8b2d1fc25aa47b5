#include "topology/topology.h"

#include <array>
#include <utility>

namespace stripeline {
namespace {

// Indexed by LinkKind.
constexpr std::array<const char*, kLinkKindCount> kLinkSuffixes = {".link.out", ".link.in", ".disk",
                                                                   ".uplink.out", ".uplink.in"};

absl::Status CheckShare(double share, const std::string& owner) {
  if (share > 0 && share <= 1) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("link_share of %s must be in (0, 1]: link_share=%g", owner, share));
}

absl::Status CheckRate(double rate, const char* parameter, const std::string& owner) {
  if (rate > 0) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%s of %s must be above zero: %s=%g", parameter, owner, parameter, rate));
}

std::optional<uint32_t> FindId(const std::unordered_map<std::string, uint32_t>& ids,
                               std::string_view name) {
  const auto entry = ids.find(std::string(name));
  if (entry == ids.end()) return std::nullopt;
  return entry->second;
}

double GetFiniteRate(double rate) { return rate == kUnlimitedRate ? 0 : rate; }

}  // namespace

LinkId GetReverseLink(LinkId link) {
  const uint32_t owner = GetLinkOwner(link);
  switch (GetLinkKind(link)) {
    case LinkKind::kNodeOut:
      return GetNodeInLink(owner);
    case LinkKind::kNodeIn:
      return GetNodeOutLink(owner);
    case LinkKind::kUplinkOut:
      return GetUplinkIn(owner);
    case LinkKind::kUplinkIn:
      return GetUplinkOut(owner);
    case LinkKind::kDisk:
      break;
  }
  return link;
}

absl::StatusOr<RackId> Topology::AddRack(RackSpec spec) {
  if (spec.name.empty() || rack_ids_.contains(spec.name)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("AddRack: rack name is empty or duplicate: name=\"%s\"", spec.name));
  }
  RETURN_IF_ERROR(CheckRate(spec.uplink_rate, "uplink_rate", spec.name));
  RETURN_IF_ERROR(CheckShare(spec.link_share, spec.name));
  const auto rack = static_cast<RackId>(racks_.size());
  AddLink(GetUplinkOut(rack), spec.uplink_rate, spec.link_share);
  AddLink(GetUplinkIn(rack), spec.uplink_rate, spec.link_share);
  rack_ids_.emplace(spec.name, rack);
  rack_nodes_.emplace_back();
  rack_spaces_.emplace_back();
  racks_.push_back(std::move(spec));
  return rack;
}

absl::StatusOr<NodeId> Topology::AddNode(NodeSpec spec) {
  if (spec.name.empty() || node_ids_.contains(spec.name)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("AddNode: node name is empty or duplicate: name=\"%s\"", spec.name));
  }
  if (spec.rack >= racks_.size()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("AddNode: unknown rack: node=%s rack=%d rack_count=%d", spec.name,
                        spec.rack, rack_count()));
  }
  if (!(spec.placement_weight >= 0)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("AddNode: placement_weight is negative: node=%s placement_weight=%g",
                        spec.name, spec.placement_weight));
  }
  RETURN_IF_ERROR(CheckRate(spec.link_rate, "link_rate", spec.name));
  RETURN_IF_ERROR(CheckRate(spec.disks.rate, "disk_rate", spec.name));
  const auto node = static_cast<NodeId>(nodes_.size());
  const double share = racks_[spec.rack].link_share;
  AddLink(GetNodeOutLink(node), spec.link_rate, share);
  AddLink(GetNodeInLink(node), spec.link_rate, share);
  AddLink(GetDiskLink(node), spec.disks.rate, disk_share_);
  node_ids_.emplace(spec.name, node);
  node_states_.emplace_back();
  node_racks_.push_back(spec.rack);
  rack_nodes_[spec.rack].push_back(node);
  nodes_.push_back(std::move(spec));
  return node;
}

void Topology::SetNodeState(NodeId node, const NodeState& state) {
  CountSpace(node, -1);
  node_states_[node] = state;
  CountSpace(node, 1);
}

void Topology::CountSpace(NodeId node, double sign) {
  const NodeState& state = node_states_[node];
  if (!state.alive || state.draining || state.capacity_bytes == kUnlimitedBytes) return;
  max_capacity_bytes_ = std::max(max_capacity_bytes_, state.capacity_bytes);
  for (SpaceTotal* space : {&rack_spaces_[rack_of(node)], &total_space_}) {
    space->capacity_bytes += sign * static_cast<double>(state.capacity_bytes);
    space->free_bytes +=
        sign * static_cast<double>(std::min(state.free_bytes, state.capacity_bytes));
  }
}

void Topology::AddLink(LinkId link, double rate, double share) {
  const size_t limit = (size_t{GetLinkOwner(link)} + 1) * kLinkKindCount;
  if (limit > link_rates_.size()) {
    link_rates_.resize(limit);
    link_shares_.resize(limit);
    link_caps_.resize(limit);
  }
  links_.push_back(link);
  link_shares_[link] = share;
  SetLinkRate(link, rate);
}

void Topology::ApplyShare(LinkId link, double share) {
  link_shares_[link] = share;
  const double cap = link_rates_[link] * share;
  const double old_cap = std::exchange(link_caps_[link], cap);
  total_caps_[static_cast<size_t>(GetLinkKind(link))] +=
      GetFiniteRate(cap) - GetFiniteRate(old_cap);
}

void Topology::SetLinkRate(LinkId link, double rate) {
  const double old_rate = std::exchange(link_rates_[link], rate);
  total_rates_[static_cast<size_t>(GetLinkKind(link))] +=
      GetFiniteRate(rate) - GetFiniteRate(old_rate);
  ApplyShare(link, link_shares_[link]);
}

void Topology::SetNodeDisks(NodeId node, const NodeDisks& disks) {
  nodes_[node].disks = disks;
  SetLinkRate(GetDiskLink(node), disks.rate);
}

void Topology::LimitUplinkRate(RackId rack, double max_rate) {
  const double rate = racks_[rack].uplink_rate = std::min(racks_[rack].uplink_rate, max_rate);
  for (const LinkId link : {GetUplinkOut(rack), GetUplinkIn(rack)}) SetLinkRate(link, rate);
}

void Topology::LimitNodeLinkRate(NodeId node, double max_rate) {
  const double rate = nodes_[node].link_rate = std::min(nodes_[node].link_rate, max_rate);
  for (const LinkId link : {GetNodeOutLink(node), GetNodeInLink(node)}) SetLinkRate(link, rate);
}

absl::Status Topology::SetDiskShare(double share) {
  RETURN_IF_ERROR(CheckShare(share, "the disks"));
  disk_share_ = share;
  for (NodeId node = 0; node < node_count(); ++node) ApplyShare(GetDiskLink(node), share);
  return absl::OkStatus();
}

absl::Status Topology::SetLinkShare(LinkId link, double share) {
  RETURN_IF_ERROR(CheckShare(share, GetLinkName(link)));
  ApplyShare(link, share);
  return absl::OkStatus();
}

absl::Status Topology::SetRackShare(RackId rack, double share) {
  RETURN_IF_ERROR(CheckShare(share, racks_[rack].name));
  racks_[rack].link_share = share;
  ApplyShare(GetUplinkOut(rack), share);
  ApplyShare(GetUplinkIn(rack), share);
  for (const NodeId node : rack_nodes_[rack]) {
    ApplyShare(GetNodeOutLink(node), share);
    ApplyShare(GetNodeInLink(node), share);
  }
  return absl::OkStatus();
}

absl::Status Topology::SetClusterShare(double share) {
  RETURN_IF_ERROR(CheckShare(share, "the cluster"));
  for (RackId rack = 0; rack < racks_.size(); ++rack) RETURN_IF_ERROR(SetRackShare(rack, share));
  return absl::OkStatus();
}

absl::Status Topology::CheckNode(NodeId node) const {
  if (node == kNoNode || node < node_count()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("unknown node: node=%d node_count=%d", node, node_count()));
}

std::string Topology::GetLinkName(LinkId link) const {
  const uint32_t owner = GetLinkOwner(link);
  const std::string& owner_name = IsUplink(link) ? racks_[owner].name : nodes_[owner].name;
  return owner_name + kLinkSuffixes[static_cast<size_t>(GetLinkKind(link))];
}

std::optional<RackId> Topology::FindRack(std::string_view name) const {
  return FindId(rack_ids_, name);
}

std::optional<NodeId> Topology::FindNode(std::string_view name) const {
  return FindId(node_ids_, name);
}

std::optional<LinkId> Topology::FindLink(std::string_view name) const {
  for (uint32_t index = 0; index < kLinkKindCount; ++index) {
    const std::string_view suffix = kLinkSuffixes[index];
    if (!name.ends_with(suffix)) continue;
    const auto kind = static_cast<LinkKind>(index);
    const std::optional<uint32_t> owner =
        FindId(kind >= LinkKind::kUplinkOut ? rack_ids_ : node_ids_,
               name.substr(0, name.size() - suffix.size()));
    if (owner.has_value()) return MakeLinkId(*owner, kind);
  }
  return std::nullopt;
}

absl::StatusOr<Topology> BuildTopology(const std::vector<RackGroup>& groups) {
  Topology topology;
  for (const RackGroup& group : groups) {
    for (int rack_index = 0; rack_index < group.count; ++rack_index) {
      const std::string rack_name = absl::StrCat("r", topology.rack_count());
      ASSIGN_OR_RETURN(const RackId rack, topology.AddRack({.name = rack_name,
                                                            .uplink_rate = group.uplink_rate,
                                                            .link_share = group.link_share}));
      for (int node_index = 0; node_index < group.nodes_per_rack; ++node_index) {
        const NodeSpec spec{.name = absl::StrCat(rack_name, "n", node_index),
                            .rack = rack,
                            .link_rate = group.node_rate,
                            .disks = group.disks};
        RETURN_IF_ERROR(topology.AddNode(spec).status());
      }
    }
  }
  return topology;
}

}  // namespace stripeline
