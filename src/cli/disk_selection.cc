#include "cli/disk_selection.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <optional>

#include "config/cluster_config.h"

namespace stripeline {
namespace {

absl::StatusOr<DiskIndex> SelectDisk(const proto::NodeRecord& node, const std::string& name) {
  std::vector<DiskIndex> indexes;
  std::optional<DiskIndex> retired_index;
  for (int index = 0; index < node.disks_size(); ++index) {
    const proto::DiskRecord& disk = node.disks(index);
    if (name != std::to_string(index) && NormalizeDirectory(name) != disk.path()) continue;
    if (disk.mode() == proto::DISK_RETIRED) {
      retired_index = index;
    } else {
      indexes.push_back(index);
    }
  }
  const std::string& node_name = node.declaration().name();
  if (indexes.size() > 1) {
    return absl::InvalidArgumentError(absl::StrCat(
        "disks ", absl::StrJoin(indexes, " and "), " of node ", node_name, " were last found at ",
        name, "; name one by its index from `stripeline disk list ", node_name, "`"));
  }
  if (!indexes.empty()) return indexes.front();
  if (retired_index) return *retired_index;
  return absl::NotFoundError(absl::StrCat(
      "node ", node_name, " has no disk ", name,
      IsOnlyExpected(node, name) ? " yet; `stripeline disk remove` undoes its addition" : ""));
}

}  // namespace

bool IsOnlyExpected(const proto::NodeRecord& node, const std::string& name) {
  const std::string path = NormalizeDirectory(name).string();
  return std::ranges::count(node.expected_disks(), path, &proto::ExpectedDisk::path) > 0 &&
         std::ranges::count(node.disks(), path, &proto::DiskRecord::path) == 0;
}

absl::StatusOr<std::vector<DiskIndex>> SelectDisks(const proto::NodeRecord& node,
                                                   const std::vector<std::string>& names) {
  std::vector<DiskIndex> indexes;
  for (int index = 0; names.empty() && index < node.disks_size(); ++index) {
    if (node.disks(index).mode() != proto::DISK_RETIRED) indexes.push_back(index);
  }
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const DiskIndex index, SelectDisk(node, name));
    indexes.push_back(index);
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
