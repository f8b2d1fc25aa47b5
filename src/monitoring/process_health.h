#pragma once

// The state of each process, as `stripeline status` and the status page show it.

#include <string>
#include <vector>

#include "client/cluster_view.h"
#include "config/cluster_config.h"

namespace stripeline {

struct ProcessHealth {
  std::string name;
  // "up", "not-ready" if /health answers with an error, or "down" if it does not answer. A node has
  // the states of GetNodeStateName.
  std::string state;
  std::string version;  // Empty if unknown.
  bool is_leader = false;

  bool IsServing() const {
    return state == "up" || state == "draining" || state == "drained" || state == "maintenance";
  }
};

struct RoleHealth {
  std::string title;
  std::vector<ProcessHealth> processes;
};

// Returns "up", "reconciling", "down", "draining", "drained", "maintenance", "maintenance-down" or,
// until a new metadata writer has had time to hear from the node, "unknown".
std::string GetNodeStateName(const ClusterViewWatcher& cluster, NodeId node_id);

// Returns "up", "opening", "stalled", "failed", "absent", "draining", "drained", "retired" or, if
// the node is down, "unknown".
std::string GetDiskStateName(const ClusterViewWatcher& cluster, NodeId node_id, DiskIndex index);

// Lists the disks of the running nodes as "NODE:PATH", without the retired ones.
std::vector<ProcessHealth> ListDiskHealth(const ClusterViewWatcher& cluster);

// Lists the registered nodes and those of `config`. A retired node is left out once it is off.
std::vector<ProcessHealth> ListNodeHealth(const ClusterConfig& config,
                                          const ClusterViewWatcher& cluster);

// Asks the metas, the archivers and the gateways for /health, and returns them in that order.
// `view` names the leaders.
Task<std::vector<RoleHealth>> ProbeRoles(const ClusterConfig& config, proto::ClusterView view);

// Returns a text such as "18 up; 2 down: r0n1, r3n0".
std::string SummarizeStates(const std::vector<ProcessHealth>& processes);

// Returns the one version of all processes, or each version with its processes.
std::string SummarizeVersions(const std::vector<RoleHealth>& roles);

}  // namespace stripeline
