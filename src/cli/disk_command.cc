// `stripeline disk`: lists and changes the disks of a node. The node carries the changes out.

#include <absl/strings/str_format.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>
#include <string>
#include <vector>

#include "base/natural_order.h"
#include "cli/disk_selection.h"
#include "cli/meta_connection.h"
#include "cli/metadata_output.h"
#include "cli/wait_notice.h"

namespace stripeline {
namespace {

// `meta` takes this long to notice that a node has stopped.
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kPollInterval = 200ms;

struct DiskArguments {
  std::string node_name;
  std::vector<std::string> disks;
};

using RequestBuilder = absl::StatusOr<proto::ChangeDisksRequest> (*)(const proto::NodeRecord&,
                                                                     const DiskArguments&);

absl::StatusOr<proto::ChangeDisksRequest> BuildRetirement(const proto::NodeRecord& node,
                                                          const std::vector<std::string>& names) {
  ASSIGN_OR_RETURN(const std::vector<DiskIndex> indexes, SelectDisks(node, names));
  proto::ChangeDisksRequest request;
  request.set_mode(proto::DISK_RETIRED);
  request.mutable_disk_indexes()->Assign(indexes.begin(), indexes.end());
  return request;
}

absl::StatusOr<proto::ChangeDisksRequest> BuildRemoval(const proto::NodeRecord& node,
                                                       const DiskArguments& arguments) {
  std::vector<std::string> names;
  std::set<std::string> withdrawn_paths;
  for (const std::string& name : arguments.disks) {
    if (IsOnlyExpected(node, name)) {
      withdrawn_paths.insert(NormalizeDirectory(name).string());
    } else {
      names.push_back(name);
    }
  }
  proto::ChangeDisksRequest request;
  // An empty `names` would select every disk.
  if (!names.empty()) {
    ASSIGN_OR_RETURN(request, BuildRetirement(node, names));
  }
  request.mutable_withdrawn_paths()->Assign(withdrawn_paths.begin(), withdrawn_paths.end());
  return request;
}

absl::StatusOr<proto::ChangeDisksRequest> BuildReplacement(const proto::NodeRecord& node,
                                                           const DiskArguments& arguments) {
  ASSIGN_OR_RETURN(proto::ChangeDisksRequest request, BuildRetirement(node, arguments.disks));
  for (const DiskIndex index : request.disk_indexes()) {
    proto::ExpectedDisk& expected = *request.add_expected_disks();
    expected.set_path(node.disks(static_cast<int>(index)).path());
    expected.set_is_replacement(true);
  }
  return request;
}

absl::StatusOr<proto::ChangeDisksRequest> BuildAddition(const proto::NodeRecord& node,
                                                        const DiskArguments& arguments) {
  proto::ChangeDisksRequest request;
  for (const std::string& text : arguments.disks) {
    const std::string path = NormalizeDirectory(text).string();
    for (const proto::DiskRecord& disk : node.disks()) {
      if (disk.path() != path || disk.mode() == proto::DISK_RETIRED) continue;
      return absl::AlreadyExistsError(absl::StrCat("node ", arguments.node_name, " has a disk at ",
                                                   path, "; see `stripeline disk replace`"));
    }
    request.add_expected_disks()->set_path(path);
  }
  return request;
}

Task<absl::Status> ChangeDisks(ClientContext& context, DiskArguments arguments,
                               RequestBuilder build_request) {
  MetaConnection connection(context);
  proto::GetNodeRequest query;
  query.set_name(arguments.node_name);
  CO_ASSIGN_OR_RETURN(const proto::NodeRecord node, co_await connection.meta.Call(query));
  CO_ASSIGN_OR_RETURN(proto::ChangeDisksRequest request, build_request(node, arguments));
  request.set_node_id(node.node_id());
  const TimePoint deadline = Clock::now() + kSilenceTimeout;
  absl::Status status = (co_await connection.meta.Call(request)).status();
  WaitNotice notice;
  while (absl::IsAborted(status) && Clock::now() < deadline) {
    notice.Print(absl::StrCat(arguments.node_name, ": ", status.message()));
    co_await Sleep(kPollInterval);
    status = (co_await connection.meta.Call(request)).status();
  }
  CO_RETURN_IF_ERROR(status);

  std::vector<std::string> expected_paths;
  for (const auto& disk : request.expected_disks()) expected_paths.push_back(disk.path());
  if (context.is_json) {
    PrintJson({{"node", arguments.node_name},
               {"retired_disks", request.disk_indexes()},
               {"expected_paths", expected_paths},
               {"withdrawn_paths", request.withdrawn_paths()}});
    co_return absl::OkStatus();
  }
  for (const DiskIndex index : request.disk_indexes()) {
    absl::PrintF("%s no longer uses disk %d\n", arguments.node_name, index);
  }
  for (const std::string& path : request.withdrawn_paths()) {
    absl::PrintF("%s no longer expects a disk at %s\n", arguments.node_name, path);
  }
  for (const std::string& path : expected_paths) {
    absl::PrintF("%s accepts a disk at %s\n", arguments.node_name, path);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ListDisks(ClientContext& context, std::string name) {
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  const Topology& topology = connection.cluster.topology();
  std::vector<NodeId> nodes(topology.node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  if (!name.empty()) {
    CO_ASSIGN_OR_RETURN(nodes, SelectNodes(topology, name));
  }
  std::ranges::sort(nodes, IsNaturallyLess, [&](NodeId node) { return topology.node(node).name; });
  nlohmann::json disks = nlohmann::json::array();
  for (const NodeId node : nodes) {
    for (nlohmann::json& disk : DescribeDisks(connection.cluster, node)) {
      disk["node"] = topology.node(node).name;
      disks.push_back(std::move(disk));
    }
  }
  if (context.is_json) {
    PrintJson({{"disks", disks}});
    co_return absl::OkStatus();
  }
  static constexpr const char* kRowFormat = "%-12s %5s %-9s %10s %10s %8s  %s %s\n";
  absl::PrintF(kRowFormat, "NODE", "INDEX", "STATE", "USED", "FREE", "COPIES", "PATH", "");
  for (const nlohmann::json& disk : disks) {
    absl::PrintF(kRowFormat, disk.value("node", ""),
                 disk["index"].is_null() ? "-" : disk["index"].dump(), disk.value("state", ""),
                 FormatByteSize(disk.value("used_bytes", 0.0)),
                 FormatByteSize(disk.value("free_bytes", 0.0)),
                 std::to_string(disk.value("copy_count", uint64_t{0})), disk.value("path", ""),
                 disk.value("cause", ""));
  }
  co_return absl::OkStatus();
}

CLI::App& AddChangeCommand(CLI::App& disk, const char* name, const char* description,
                           const char* disks_description, RequestBuilder build_request) {
  CLI::App& command = *disk.add_subcommand(name, description);
  const auto arguments = std::make_shared<DiskArguments>();
  command.add_option("node", arguments->node_name, "The node's name")->required();
  command.add_option("disks", arguments->disks, disks_description);
  SetClientAction(command, [arguments, build_request](ClientContext& context) {
    return ChangeDisks(context, *arguments, build_request);
  });
  return command;
}

void DefineDisk(CLI::App& root) {
  CLI::App& disk = *root.add_subcommand("disk", "List, add, replace or remove a node's disks");
  disk.require_subcommand(1);
  CLI::App& list = *disk.add_subcommand("list", "Show the state and space of each disk");
  const auto name = std::make_shared<std::string>();
  list.add_option("name", *name, "Only this node or rack");
  SetClientAction(list, [name](ClientContext& context) { return ListDisks(context, *name); });
  AddChangeCommand(disk, "add", "Take new disks into service", "Absolute paths on the node",
                   BuildAddition)
      .get_option("disks")
      ->required();
  AddChangeCommand(disk, "replace", "Give disks up, and accept empty ones at their paths",
                   "Paths or indexes; default: all, for a new machine", BuildReplacement);
  AddChangeCommand(disk, "remove", "Give drained, failed or expected disks up", "Paths or indexes",
                   BuildRemoval)
      .get_option("disks")
      ->required();
}

const CommandRegistration kDisk(DefineDisk);

}  // namespace
}  // namespace stripeline
