#include "monitoring/process_health.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "base/natural_order.h"
#include "base/version.h"
#include "metadata/disk_state.h"
#include "monitoring/drain_state.h"
#include "net/http_client.h"
#include "net/role.h"

namespace stripeline {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr size_t kMaxListedNames = 20;

using NameGroups = std::map<std::string, std::vector<std::string>, std::greater<>>;

// Lists the names of each group but `expected_label`.
std::string FormatGroups(NameGroups groups, const std::string& expected_label) {
  std::vector<std::string> parts;
  for (auto& [label, names] : groups) {
    parts.push_back(absl::StrCat(names.size(), " ", label));
    if (names.size() > kMaxListedNames) {
      names.resize(kMaxListedNames);
      names.emplace_back("...");
    }
    if (label != expected_label) parts.back() += ": " + absl::StrJoin(names, ", ");
  }
  return absl::StrJoin(parts, "; ");
}

Task<ProcessHealth> ProbeProcess(const ProcessConfig& process, std::string leader_name) {
  auto page = co_await FetchPage(process.address.WithPortOffset(kMetricsPortOffset), "/health",
                                 kProbeTimeout);
  const bool is_up = page.ok() && page->status_code == PageResponse().status_code;
  co_return ProcessHealth{.name = process.name,
                          .state = is_up       ? "up"
                                   : page.ok() ? "not-ready"
                                               : "down",
                          .version = page.ok() ? page->headers[kVersionHeader] : "",
                          .is_leader = is_up && process.name == leader_name};
}

Task<RoleHealth> ProbeRole(std::string title, const std::vector<ProcessConfig>& processes,
                           std::string leader_name) {
  std::vector<Task<ProcessHealth>> probes;
  probes.reserve(processes.size());
  for (const auto& process : processes) probes.push_back(ProbeProcess(process, leader_name));
  std::vector<ProcessHealth> results = co_await WhenAll(std::move(probes));
  co_return RoleHealth{.title = std::move(title), .processes = std::move(results)};
}

}  // namespace

std::string GetNodeStateName(const ClusterViewWatcher& cluster, NodeId node_id) {
  const proto::NodeRecord& node = cluster.node(node_id);
  if (node.mode() == proto::NODE_DRAINED) {
    return MayHoldUnindexedFiles(cluster.view(), node_id, kAnyDisk) ? "draining" : "drained";
  }
  const proto::NodeStatus& status = cluster.status(node_id);
  const bool is_in_maintenance = status.maintenance_remaining_ms() > 0;
  if (!status.alive()) return is_in_maintenance ? "maintenance-down" : "down";
  if (!status.reported()) return "unknown";
  if (!node.reconciled()) return "reconciling";
  if (node.mode() == proto::NODE_DRAINING) return "draining";
  return is_in_maintenance ? "maintenance" : "up";
}

std::string GetDiskStateName(const ClusterViewWatcher& cluster, NodeId node_id, DiskIndex index) {
  const proto::DiskMode mode = GetDiskMode(cluster.node(node_id), index);
  const proto::NodeStatus& status = cluster.status(node_id);
  if (mode == proto::DISK_RETIRED) return "retired";
  if (mode == proto::DISK_DRAINED) {
    return MayHoldUnindexedFiles(cluster.view(), node_id, index) ? "draining" : "drained";
  }
  if (!status.alive() || !status.reported()) return "unknown";
  const proto::DiskState state = GetDiskState(status.load(), index);
  if (state != proto::DISK_SERVING) return FormatDiskState(state);
  return mode == proto::DISK_DRAINING ? "draining" : "up";
}

std::vector<ProcessHealth> ListDiskHealth(const ClusterViewWatcher& cluster) {
  std::vector<ProcessHealth> disks;
  for (const proto::NodeRecord& node : cluster.view().nodes()) {
    for (int index = 0; index < node.disks_size(); ++index) {
      std::string state = GetDiskStateName(cluster, node.node_id(), index);
      if (state == "retired" || state == "unknown") continue;
      disks.push_back({.name = node.declaration().name() + ":" + node.disks(index).path(),
                       .state = std::move(state)});
    }
  }
  std::ranges::sort(disks, IsNaturallyLess, &ProcessHealth::name);
  return disks;
}

std::vector<ProcessHealth> ListNodeHealth(const ClusterConfig& config,
                                          const ClusterViewWatcher& cluster) {
  std::vector<ProcessHealth> nodes;
  for (const proto::NodeRecord& node : cluster.view().nodes()) {
    std::string state = GetNodeStateName(cluster, node.node_id());
    if (state == "drained" && !cluster.status(node.node_id()).alive()) continue;
    nodes.push_back({.name = node.declaration().name(),
                     .state = std::move(state),
                     .version = node.declaration().version()});
  }
  for (const ProcessConfig& node : config.nodes) {
    if (cluster.topology().FindNode(node.name)) continue;
    nodes.push_back({.name = node.name, .state = "unregistered"});
  }
  std::ranges::sort(nodes, IsNaturallyLess, &ProcessHealth::name);
  return nodes;
}

Task<std::vector<RoleHealth>> ProbeRoles(const ClusterConfig& config, proto::ClusterView view) {
  const proto::LeaseRecord& lease = view.archiver();
  std::vector<Task<RoleHealth>> probes;
  probes.push_back(ProbeRole("Metadata", config.metas, view.writer_name()));
  probes.push_back(
      ProbeRole("Archivers", config.archivers, lease.duration_ms() > 0 ? lease.name() : ""));
  probes.push_back(ProbeRole("Gateways", config.gateways, ""));
  co_return co_await WhenAll(std::move(probes));
}

std::string SummarizeStates(const std::vector<ProcessHealth>& processes) {
  NameGroups groups;
  std::string leader;
  for (const ProcessHealth& process : processes) {
    groups[process.state].push_back(process.name);
    if (process.is_leader) leader = "; leader " + process.name;
  }
  return FormatGroups(std::move(groups), "up") + leader;
}

std::string SummarizeVersions(const std::vector<RoleHealth>& roles) {
  NameGroups groups;
  for (const RoleHealth& role : roles) {
    for (const ProcessHealth& process : role.processes) {
      if (!process.IsServing()) continue;
      groups["on " + (process.version.empty() ? "an earlier version" : process.version)].push_back(
          process.name);
    }
  }
  return FormatGroups(std::move(groups), absl::StrCat("on ", kVersion));
}

}  // namespace stripeline
