// `stripeline status`: the health of every process, and the space in use.

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/meta_connection.h"
#include "cli/metadata_output.h"
#include "net/rpc.h"
#include "net/rpc_status.h"

namespace stripeline {
namespace {

using nlohmann::json;

constexpr Duration kMetaTimeout = 5s;
constexpr Duration kProbeTimeout = 1s;

// Sends a metadata query. Any answer shows that the process runs, also an archiver's refusal of
// the method; a member of `meta` without a quorum answers Unavailable.
Task<json> ProbeProcess(RpcClient& rpc, const ProcessConfig& process, std::string leader_name) {
  proto::MetaRequest probe;
  probe.set_method(proto::GetLeaseRequest::descriptor()->name());
  const absl::Status status =
      (co_await rpc.Call<proto::MetaResponse>(process.address, probe, {.timeout = kProbeTimeout}))
          .status();
  const bool is_up = !IsRetryable(status);
  co_return json{{"name", process.name},
                 {"state", is_up ? "up" : "down"},
                 {"leader", is_up && process.name == leader_name}};
}

Task<json> ProbeProcesses(RpcClient& rpc, const std::vector<ProcessConfig>& processes,
                          std::string leader_name) {
  std::vector<Task<json>> probes;
  probes.reserve(processes.size());
  for (const auto& process : processes) probes.push_back(ProbeProcess(rpc, process, leader_name));
  co_return co_await WhenAll(std::move(probes));
}

json DescribeNodes(const ClusterConfig& config, const ClusterViewWatcher& cluster) {
  json nodes = json::array();
  for (const proto::NodeRecord& node : cluster.view().nodes()) {
    const proto::NodeLoad& load = cluster.status(node.node_id()).load();
    nodes.push_back({{"name", node.declaration().name()},
                     {"id", node.node_id()},
                     {"rack", node.declaration().rack_name()},
                     {"state", GetNodeStateName(cluster, node.node_id())},
                     {"incarnation", node.incarnation()},
                     {"used_bytes", load.used_bytes()},
                     {"free_bytes", load.free_bytes()},
                     {"copy_count", load.copy_count()}});
  }
  for (const ProcessConfig& node : config.nodes) {
    if (cluster.topology().FindNode(node.name)) continue;
    nodes.push_back({{"name", node.name}, {"rack", node.rack}, {"state", "unregistered"}});
  }
  return nodes;
}

json DescribeSpace(const proto::SpaceCounters& space) {
  json counters;
  const google::protobuf::Descriptor& type = *proto::SpaceCounters::descriptor();
  for (int index = 0; index < type.field_count(); ++index) {
    counters[type.field(index)->name()] =
        proto::SpaceCounters::GetReflection()->GetInt64(space, type.field(index));
  }
  return counters;
}

bool IsReady(const json& status) {
  const auto is_serving = [](const json& node) {
    return node["state"] == "up" || node["state"] == "draining" || node["state"] == "drained";
  };
  const auto is_leader = [](const json& process) { return process["leader"].get<bool>(); };
  return std::all_of(status["nodes"].begin(), status["nodes"].end(), is_serving) &&
         std::any_of(status["archivers"].begin(), status["archivers"].end(), is_leader);
}

// Prints a line such as "Nodes  18 up; 2 down: r0n1, r3n0".
void PrintProcesses(const char* title, const json& processes) {
  constexpr size_t kMaxPrintedNames = 20;
  std::map<std::string, std::vector<std::string>, std::greater<>> names_by_state;
  std::string leader;
  for (const json& process : processes) {
    names_by_state[process["state"]].push_back(process["name"]);
    if (process.value("leader", false)) leader = "; leader " + process.value("name", "");
  }
  std::vector<std::string> groups;
  for (auto& [state, names] : names_by_state) {
    groups.push_back(absl::StrCat(names.size(), " ", state));
    if (names.size() > kMaxPrintedNames) {
      names.resize(kMaxPrintedNames);
      names.emplace_back("...");
    }
    if (state != "up") groups.back() += ": " + absl::StrJoin(names, ", ");
  }
  absl::PrintF("%-11s%s%s\n", title, absl::StrJoin(groups, "; "), leader);
}

void PrintStatus(const json& status) {
  const json& space = status["space"];
  const auto count = [&](const char* name) { return space[name].get<int64_t>(); };
  const auto size = [&](const char* name) { return FormatByteSize(space[name]); };
  double used_bytes = 0;
  double free_bytes = 0;
  for (const json& node : status["nodes"]) {
    used_bytes += node.value("used_bytes", 0.0);
    free_bytes += node.value("free_bytes", 0.0);
  }
  absl::PrintF(
      "Cluster    %s%s\n", status["ready"].get<bool>() ? "ready" : "not ready",
      status["deletes_frozen"].get<bool>() ? "; deletes are frozen until fsck passes" : "");
  PrintProcesses("Nodes", status["nodes"]);
  PrintProcesses("Metadata", status["metas"]);
  PrintProcesses("Archivers", status["archivers"]);
  absl::PrintF("Disks      %s used, %s free\n", FormatByteSize(used_bytes),
               FormatByteSize(free_bytes));
  absl::PrintF("Objects    %d, %s\n", count("object_count"), size("object_bytes"));
  absl::PrintF("Replicated %d blocks, %s\n", count("replicated_block_count"),
               size("replicated_bytes"));
  absl::PrintF("Archived   %d stripes, %s of data (%s deleted), %s of parity\n",
               count("stripe_count"), size("archived_bytes"), size("deleted_archived_bytes"),
               size("parity_bytes"));
  absl::PrintF(
      "Copies     %d damaged, %d spare (%s), %d awaiting deletion (%s), %d being written\n",
      count("damaged_copy_count"), count("spare_copy_count"), size("spare_copy_bytes"),
      count("tombstoned_copy_count"), size("tombstoned_copy_bytes"), count("pending_copy_count"));
}

Task<absl::Status> ShowStatus(ClientContext& context) {
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh(kMetaTimeout));
  const proto::ClusterView& view = connection.cluster.view();
  RpcClient rpc(context.executor, context.tls);
  json status = {{"cluster_id", EncodeHex(view.cluster().cluster_id())},
                 {"deletes_frozen", view.cluster().deletes_frozen()},
                 {"archiver_epoch", view.archiver().epoch()},
                 {"nodes", DescribeNodes(context.config, connection.cluster)},
                 {"space", DescribeSpace(view.space())}};
  status["metas"] = co_await ProbeProcesses(rpc, context.config.metas, view.writer_name());
  status["archivers"] =
      co_await ProbeProcesses(rpc, context.config.archivers,
                              view.archiver().duration_ms() > 0 ? view.archiver().name() : "");
  status["ready"] = IsReady(status);
  if (context.is_json) {
    PrintJson(status);
  } else {
    PrintStatus(status);
  }
  co_return absl::OkStatus();
}

void DefineStatus(CLI::App& root) {
  SetClientAction(*root.add_subcommand("status", "Show health and space"), ShowStatus);
}

const CommandRegistration kStatus(DefineStatus);

}  // namespace
}  // namespace stripeline
