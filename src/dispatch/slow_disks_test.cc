#include "dispatch/slow_disks.h"

#include <gtest/gtest.h>

#include <string>

namespace stripeline {
namespace {

// Node 0 has disks with `rates`. Every other node has one disk with the rate 100.
SlowDisks FindSlowDisksOfFirstNode(int node_count, const std::vector<float>& rates,
                                   double link_rate = 1000) {
  Topology topology;
  proto::ClusterView view;
  for (int node = 0; node < node_count; ++node) {
    const std::string name = std::to_string(node);
    const RackId rack = topology.AddRack({.name = "r" + name, .uplink_rate = 1}).value();
    EXPECT_TRUE(topology.AddNode({.name = name, .rack = rack, .link_rate = link_rate}).ok());
    proto::NodeLoad& load = *view.add_statuses()->mutable_load();
    for (const float rate : node == 0 ? rates : std::vector<float>{100}) {
      proto::DiskLoad& disk = *load.add_disks();
      disk.set_state(proto::DISK_SERVING);
      disk.set_bytes_per_second(rate);
    }
  }
  return FindSlowDisks(view, topology).front();
}

TEST(SlowDisksTest, FindsOnlyMeasuredOutliers) {
  const SlowDisks slow = FindSlowDisksOfFirstNode(30, {50, 10, 0});
  EXPECT_EQ(slow.disks, DiskMask().set(1));
  EXPECT_FALSE(slow.is_whole_node);
}

TEST(SlowDisksTest, KeepsAnOutlierThatIsFasterThanItsLink) {
  EXPECT_EQ(FindSlowDisksOfFirstNode(30, {20, 10}, /*link_rate=*/15).disks, DiskMask().set(1));
}

TEST(SlowDisksTest, KeepsANodeThatStripesNeed) {
  EXPECT_TRUE(FindSlowDisksOfFirstNode(15, {10}).is_whole_node);
  EXPECT_TRUE(FindSlowDisksOfFirstNode(14, {10}).disks.none());
}

}  // namespace
}  // namespace stripeline
