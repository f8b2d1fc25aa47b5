#include "repair/space_budget.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "topology/topology.h"

namespace stripeline {
namespace {

// Returns the bytes that repair may write to a node with one disk.
uint64_t GetRepairBytes(uint64_t capacity_bytes, uint64_t used_bytes, uint64_t free_bytes,
                        uint64_t reserve_bytes) {
  const Topology topology =
      *BuildTopology({{.count = 1, .nodes_per_rack = 1, .node_rate = 1e8, .uplink_rate = 1e8}});
  proto::ClusterView view;
  view.add_nodes();
  proto::NodeStatus& status = *view.add_statuses();
  status.set_reported(true);
  status.mutable_load()->set_free_bytes(free_bytes);
  status.mutable_load()->set_reserve_bytes(reserve_bytes);
  proto::DiskLoad& disk = *status.mutable_load()->add_disks();
  disk.set_state(proto::DISK_SERVING);
  disk.set_capacity_bytes(capacity_bytes);
  disk.set_used_bytes(used_bytes);
  disk.set_free_bytes(free_bytes);
  SpaceBudget budget;
  budget.SetTopology(topology);
  budget.UpdateStates(topology, view, TimePoint());
  return budget.repair_topology().node_state(0).free_bytes;
}

TEST(SpaceBudgetTest, HalfOfTheReserveIsWithheldWhateverTheCapacity) {
  for (const uint64_t capacity_bytes : {uint64_t{1000} * kMiB, uint64_t{100} * kGiB}) {
    EXPECT_EQ(GetRepairBytes(capacity_bytes, 0, 900 * kMiB, 100 * kMiB), 950 * kMiB);
    EXPECT_EQ(GetRepairBytes(capacity_bytes, 920 * kMiB, 0, 80 * kMiB), 30 * kMiB);
    EXPECT_EQ(GetRepairBytes(capacity_bytes, 960 * kMiB, 0, 40 * kMiB), 0);
  }
}

TEST(SpaceBudgetTest, RepairMayUseWhatUploadsMayUse) {
  EXPECT_EQ(GetRepairBytes(100 * kGiB, 50 * kGiB, 10 * kMiB, 0), 10 * kMiB);
}

}  // namespace
}  // namespace stripeline
