// `stripeline status`: the health of every process, and the space in use.

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "base/version.h"
#include "cli/expiration_state.h"
#include "cli/meta_connection.h"
#include "cli/metadata_output.h"
#include "cli/redundancy_request.h"
#include "metadata/disk_state.h"
#include "monitoring/group_health.h"
#include "monitoring/redundancy_format.h"
#include "monitoring/space_monitor.h"

namespace stripeline {
namespace {

using nlohmann::json;

constexpr Duration kMetaTimeout = 5s;
// A group that is down delays the command by this much.
constexpr Duration kExpirationTimeout = 2s;

json DescribeProcesses(const std::vector<ProcessHealth>& processes) {
  json entries = json::array();
  for (const ProcessHealth& process : processes) {
    entries.push_back({{"name", process.name},
                       {"state", process.state},
                       {"version", process.version},
                       {"leader", process.is_leader}});
  }
  return entries;
}

json DescribeNodes(const std::vector<ProcessHealth>& health, const ClusterConfig& config,
                   const ClusterViewWatcher& cluster) {
  json nodes = DescribeProcesses(health);
  for (json& entry : nodes) {
    entry.erase("leader");
    const std::string name = entry["name"];
    const std::optional<NodeId> node_id = cluster.topology().FindNode(name);
    if (!node_id) {
      entry["rack"] = config.FindProcess(name)->rack;
      continue;
    }
    const proto::NodeRecord& node = cluster.node(*node_id);
    const proto::NodeStatus& status = cluster.status(*node_id);
    // The last report of a node that is down describes space that the cluster does not have.
    const proto::NodeLoad& load =
        status.alive() ? status.load() : proto::NodeLoad::default_instance();
    entry.update({{"id", node.node_id()},
                  {"rack", node.declaration().rack_name()},
                  {"incarnation", node.incarnation()},
                  {"used_bytes", load.used_bytes()},
                  {"free_bytes", load.free_bytes()},
                  {"copy_count", load.copy_count()},
                  {"maintenance_remaining_s", status.maintenance_remaining_ms() / 1000},
                  {"disks", DescribeDisks(cluster, *node_id)}});
  }
  return nodes;
}

json DescribeEta(double eta_s) { return eta_s > 0 ? json(eta_s) : json(); }

json DescribeProgressCounts(const proto::RedundancyReport::Progress& progress) {
  return {{"remaining_bytes", progress.remaining_bytes()},
          {"bytes_per_s", progress.bytes_per_second()},
          {"eta_s", DescribeEta(progress.eta_s())}};
}

json DescribeRedundancyCounts(const proto::RedundancyReport& report) {
  if (!report.is_counted()) return nullptr;
  return {{"degraded_blocks", report.degraded().blocks()},
          {"degraded_stripes", report.degraded().stripes()},
          {"unreadable_blocks", report.unreadable().blocks()},
          {"unreadable_stripes", report.unreadable().stripes()},
          {"blocks_without_margin", report.without_margin().blocks()},
          {"stripes_without_margin", report.without_margin().stripes()},
          {"misplaced_blocks", report.misplaced_blocks()},
          {"repair_backlog_bytes", report.degraded().missing_bytes()},
          {"repair_bytes_per_s", report.repair_bytes_per_second()},
          {"repair_eta_s", DescribeEta(report.repair_eta_s())},
          {"drain", DescribeProgressCounts(report.drain())},
          {"rebalance", DescribeProgressCounts(report.rebalance())},
          {"is_complete", report.incomplete_cause().empty()},
          {"age_s", report.age_s()}};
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

// Returns what remains of an upgrade, or null.
json DescribeUpgrade(const proto::ClusterView& view) {
  const auto node_count = std::ranges::count_if(view.nodes(), AwaitsManifests);
  const bool awaits_processes = view.cluster().format_version() < kProtocolVersion;
  if (node_count == 0 && !awaits_processes) return nullptr;
  return {{"awaits_processes", awaits_processes}, {"nodes_awaiting_manifests", node_count}};
}

json DescribeExpiration(const absl::StatusOr<ExpirationDelays>& delays) {
  if (!delays.ok()) return nullptr;
  return {{"suspended_bucket_count", delays->suspended_bucket_count},
          {"clock_lag_s", ToSeconds(delays->clock_lag)}};
}

bool HasLeader(const RoleHealth& role) {
  return std::ranges::any_of(role.processes, &ProcessHealth::is_leader);
}

std::string DescribeReadiness(const std::vector<ProcessHealth>& nodes, const RoleHealth& archivers,
                              const GroupHealth& groups) {
  if (!AreGroupsUp(groups)) return "not ready: a metadata group is down";
  if (!HasLeader(archivers)) return "not ready: no archiver leads";
  const auto absent_count = std::ranges::count(nodes, false, &ProcessHealth::IsServing);
  if (absent_count == 0) return "ready";
  return absl::StrFormat("running without %d of its %d nodes", absent_count, nodes.size());
}

void PrintStatus(const json& status, const std::string& readiness,
                 const std::vector<RoleHealth>& roles, const std::vector<ProcessHealth>& disks,
                 const GroupHealth& groups, const proto::RedundancyReport& redundancy,
                 const SpaceReport& space_report, const ExpirationDelays& expiration) {
  const json& space = status["space"];
  const auto count = [&](const char* name) { return space[name].get<int64_t>(); };
  const auto size = [&](const char* name) { return FormatByteSize(space[name]); };
  const SpaceUsage& usage = space_report.trend.cluster;
  absl::PrintF(
      "Cluster    %s%s%s%s\n", readiness,
      status["policy_suspended"].get<bool>()
          ? "; S3 and archival wait for `stripeline metadata confirm`"
          : "",
      status["object_acls_suspended"].get<bool>()
          ? "; objects' public-read ACLs wait for `stripeline metadata confirm`"
          : "",
      status["deletes_frozen"].get<bool>() ? "; deletes are frozen until fsck passes" : "");
  absl::PrintF("Redundancy %s\n", DescribeRedundancy(redundancy));
  for (const auto& [title, text] : DescribeBacklogs(redundancy))
    absl::PrintF("%-11s%s\n", title, text);
  for (const RoleHealth& role : roles)
    absl::PrintF("%-11s%s\n", role.title, SummarizeStates(role.processes));
  if (groups.size() > 1) absl::PrintF("Groups     %s\n", SummarizeGroups(groups));
  absl::PrintF("Versions   %s\n", SummarizeVersions(roles));
  if (const json& upgrade = status["upgrade"]; !upgrade.is_null()) {
    absl::PrintF("Upgrade    unfinished: %s\n",
                 upgrade["awaits_processes"].get<bool>()
                     ? "a process may still run the previous version"
                     : absl::StrFormat("parity manifests are pending on %d nodes",
                                       upgrade["nodes_awaiting_manifests"].get<int64_t>()));
  }
  absl::PrintF("Disks      %s used, %s free; %s\n", FormatByteSize(usage.used_bytes),
               FormatByteSize(usage.free_bytes), SummarizeStates(disks));
  for (const auto& [title, text] : DescribeSpaceReport(space_report))
    absl::PrintF("%-11s%s\n", title, text);
  for (const std::string& text : DescribeExpirationDelays(expiration))
    absl::PrintF("Expiration %s\n", text);
  absl::PrintF("Objects    %d, %s\n", count("object_count"), size("object_bytes"));
  absl::PrintF("Replicated %d blocks, %s\n", count("replicated_block_count"),
               size("replicated_bytes"));
  if (count("backlog_block_count") > 0) {
    absl::PrintF("Backlog    %d of these blocks, %s, are STANDARD_IA and await archival\n",
                 count("backlog_block_count"), size("backlog_bytes"));
  }
  absl::PrintF("Archived   %d stripes, %s of data (%s deleted), %s of parity\n",
               count("stripe_count"), size("archived_bytes"), size("deleted_archived_bytes"),
               size("parity_bytes"));
  if (count("hot_copy_count") > 0) {
    absl::PrintF("Hot        %d replicas of archived blocks, %s\n", count("hot_copy_count"),
                 size("hot_copy_bytes"));
  }
  absl::PrintF(
      "Copies     %d damaged, %d spare (%s), %d awaiting deletion (%s), %d being written\n",
      count("damaged_copy_count"), count("spare_copy_count"), size("spare_copy_bytes"),
      count("tombstoned_copy_count"), size("tombstoned_copy_bytes"), count("pending_copy_count"));
}

Task<absl::Status> ShowStatus(ClientContext& context) {
  MetaConnection connection(context);
  const absl::Status view_status = co_await connection.cluster.Refresh(kMetaTimeout);
  const proto::ClusterView& view = connection.cluster.view();
  const std::vector<RoleHealth> probed = co_await ProbeRoles(context.config, view);
  const RoleHealth& metas = probed[0];
  const RoleHealth& archivers = probed[1];
  const RoleHealth& gateways = probed[2];
  CO_RETURN_IF_ERROR(AddContext(view_status, "metas: " + SummarizeStates(metas.processes)));
  const RoleHealth nodes{"Nodes", ListNodeHealth(context.config, connection.cluster)};
  proto::RedundancyReport redundancy;
  GroupHealth groups;
  const auto fetch_redundancy = [&]() -> Task<void> {
    if (HasLeader(archivers)) redundancy = co_await FetchRedundancy(context);
  };
  const auto probe_groups = [&]() -> Task<void> {
    groups = co_await ProbeGroups(connection.groups, view);
  };
  SpaceReport space;
  const auto fetch_space = [&]() -> Task<void> {
    space = co_await FetchSpaceReport(connection.groups, connection.cluster);
  };
  absl::StatusOr<ExpirationDelays> expiration;
  const auto fetch_expiration = [&, cluster = view.cluster()]() -> Task<void> {
    // A meta of the previous version does not know the request.
    if (cluster.format_version() < kProtocolVersion) co_return;
    expiration = co_await FetchExpirationDelays(connection.groups, cluster, kExpirationTimeout);
  };
  std::vector<Task<void>> requests;
  requests.push_back(fetch_expiration());
  requests.push_back(fetch_space());
  requests.push_back(fetch_redundancy());
  requests.push_back(probe_groups());
  co_await WhenAll(std::move(requests));
  const std::string readiness = DescribeReadiness(nodes.processes, archivers, groups);
  json status = {{"cluster_id", EncodeHex(view.cluster().cluster_id())},
                 {"ready", readiness == "ready"},
                 {"policy_suspended", view.cluster().is_policy_suspended()},
                 {"object_acls_suspended", view.cluster().are_object_acls_suspended()},
                 {"deletes_frozen", view.cluster().deletes_frozen()},
                 {"cluster_version", view.cluster().format_version()},
                 {"upgrade", DescribeUpgrade(view)},
                 {"archiver_epoch", view.archiver().epoch()},
                 {"redundancy", DescribeRedundancyCounts(redundancy)},
                 {"expiration", DescribeExpiration(expiration)},
                 {"nodes", DescribeNodes(nodes.processes, context.config, connection.cluster)},
                 {"metas", DescribeProcesses(metas.processes)},
                 {"metadata_groups", DescribeGroups(groups)},
                 {"archivers", DescribeProcesses(archivers.processes)},
                 {"gateways", DescribeProcesses(gateways.processes)},
                 {"space", DescribeSpace(view.space())}};
  status.update(ConvertToJson(space));
  if (context.is_json) {
    PrintJson(status);
  } else {
    PrintStatus(status, readiness, {nodes, metas, archivers, gateways},
                ListDiskHealth(connection.cluster), groups, redundancy, space,
                expiration.value_or(ExpirationDelays()));
  }
  co_return absl::OkStatus();
}

void DefineStatus(CLI::App& root) {
  SetClientAction(*root.add_subcommand("status", "Show health and space"), ShowStatus);
}

const CommandRegistration kStatus(DefineStatus);

}  // namespace
}  // namespace stripeline
