#include "cli/disk_selection.h"

#include <optional>

#include "config/cluster_config.h"

namespace stripeline {

absl::StatusOr<std::vector<DiskIndex>> SelectDisks(const proto::NodeRecord& node,
                                                   const std::vector<std::string>& names) {
  std::vector<DiskIndex> indexes;
  for (int index = 0; names.empty() && index < node.disks_size(); ++index) {
    if (node.disks(index).mode() != proto::DISK_RETIRED) indexes.push_back(index);
  }
  for (const std::string& name : names) {
    std::optional<DiskIndex> selected;
    for (int index = 0; index < node.disks_size(); ++index) {
      const proto::DiskRecord& disk = node.disks(index);
      if (name != std::to_string(index) && NormalizeDirectory(name) != disk.path()) continue;
      selected = index;
      if (disk.mode() != proto::DISK_RETIRED) break;
    }
    if (!selected) {
      return absl::NotFoundError(
          absl::StrCat("node ", node.declaration().name(), " has no disk ", name));
    }
    indexes.push_back(*selected);
  }
  return indexes;
}

absl::StatusOr<std::vector<NodeId>> SelectNodes(const Topology& topology, const std::string& name) {
  if (const std::optional<NodeId> node = topology.FindNode(name)) return std::vector{*node};
  if (const std::optional<RackId> rack = topology.FindRack(name)) {
    return topology.nodes_in_rack(*rack);
  }
  return absl::NotFoundError("no registered node or rack named " + name);
}

}  // namespace stripeline
