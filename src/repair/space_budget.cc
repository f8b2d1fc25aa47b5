#include "repair/space_budget.h"

#include <algorithm>

#include "base/disk_reserve.h"
#include "base/saturating.h"
#include "metadata/disk_state.h"
#include "repair/outage_table.h"

namespace stripeline {
namespace {

// One heartbeat interval and one poll of the cluster view.
constexpr Duration kLoadReportDelay = 2s;

// An estimate for a load without `withheld_bytes`. A disk's capacity may exceed what its file
// system has room for, and the node's remaining reserve is an upper bound of each disk's.
uint64_t SumFullReserveBytes(const proto::NodeRecord& node, const proto::NodeLoad& load) {
  uint64_t bytes = 0;
  for (int index = 0; index < load.disks_size(); ++index) {
    if (GetDiskState(load, index) == proto::DISK_SERVING &&
        GetDiskMode(node, index) == proto::DISK_ACTIVE) {
      const proto::DiskLoad& disk = load.disks(index);
      bytes += GetReserveBytes(std::min(
          disk.capacity_bytes(), disk.used_bytes() + disk.free_bytes() + load.reserve_bytes()));
    }
  }
  return bytes;
}

}  // namespace

void SpaceBudget::SetTopology(const Topology& topology) {
  compaction_topology_ = repair_topology_ = topology;
  withheld_bytes_.resize(topology.node_count());
  unreported_bytes_.resize(topology.node_count());
}

void SpaceBudget::UpdateStates(const Topology& topology, const proto::ClusterView& view,
                               TimePoint now) {
  while (!recent_outputs_.empty() && recent_outputs_.front().first <= now) {
    const PlanOutput& output = recent_outputs_.front().second;
    unreported_bytes_[output.node] -= output.length;
    recent_outputs_.pop_front();
  }
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    NodeState state = topology.node_state(node);
    const auto index = static_cast<int>(node);
    if (index < view.statuses_size()) state.alive = CanRunRepairs(state, view.statuses(index));
    if (index < view.statuses_size() && view.statuses(index).reported()) {
      const proto::NodeLoad& load = view.statuses(index).load();
      state.free_bytes = load.free_bytes() + load.reserve_bytes();
      const uint64_t withheld_bytes = load.has_withheld_bytes()
                                          ? load.withheld_bytes()
                                          : SumFullReserveBytes(view.nodes(index), load) / 2;
      withheld_bytes_[node] = std::min(withheld_bytes, load.reserve_bytes());
    }
    compaction_topology_.SetNodeState(node, state);
    UpdateRepairState(node);
  }
}

void SpaceBudget::ReserveOutputs(const Plan& plan) {
  for (const PlanOutput& output : plan.outputs) {
    unreported_bytes_[output.node] += output.length;
    UpdateRepairState(output.node);
  }
}

void SpaceBudget::ReleaseOutputs(const Plan& plan, bool are_written, TimePoint now) {
  for (const PlanOutput& output : plan.outputs) {
    if (are_written) {
      recent_outputs_.emplace_back(now + kLoadReportDelay, output);
    } else {
      unreported_bytes_[output.node] -= output.length;
      UpdateRepairState(output.node);
    }
  }
}

void SpaceBudget::UpdateRepairState(NodeId node) {
  NodeState state = compaction_topology_.node_state(node);
  state.free_bytes =
      SubtractSaturating(state.free_bytes, withheld_bytes_[node] + unreported_bytes_[node]);
  repair_topology_.SetNodeState(node, state);
}

}  // namespace stripeline
