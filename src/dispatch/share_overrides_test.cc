#include "dispatch/share_overrides.h"

#include <gtest/gtest.h>

#include <cmath>

namespace stripeline {
namespace {

Topology MakeTopology() {
  return BuildTopology({{.count = 2, .nodes_per_rack = 1, .node_rate = 1, .uplink_rate = 1}})
      .value();
}

TEST(ShareOverridesTest, NarrowestScopeTakesPrecedence) {
  Topology topology = MakeTopology();
  const ShareOverrides overrides = {
      {"link:r1.uplink.out", 0.6}, {"rack:r1", 0.5}, {"cluster", 0.4}};
  ASSERT_TRUE(ApplyShareOverrides(overrides, topology).ok());
  EXPECT_EQ(topology.link_share(GetUplinkOut(0)), 0.4);
  EXPECT_EQ(topology.link_share(GetNodeOutLink(1)), 0.5);
  EXPECT_EQ(topology.link_share(GetUplinkIn(1)), 0.5);
  EXPECT_EQ(topology.link_share(GetUplinkOut(1)), 0.6);
}

TEST(ShareOverridesTest, ShareOutsideTheUnitIntervalIsRefused) {
  for (const double share : {0.0, -0.1, 1.1, std::nan("")}) {
    proto::SetShareRequest request;
    request.set_share(share);
    EXPECT_TRUE(
        absl::IsInvalidArgument(UpdateShareOverrides({}, request, MakeTopology()).status()));
  }
}

TEST(ShareOverridesTest, ShareBelowTheControlTrafficIsRefusedWithTheMinimum) {
  const Topology topology =
      *BuildTopology({{.count = 2, .nodes_per_rack = 10, .node_rate = 1e6, .uplink_rate = 3e5}});
  proto::SetShareRequest request;
  request.set_share(0.001);
  const absl::Status status = UpdateShareOverrides({}, request, topology).status();
  EXPECT_NE(status.message().find("min_share=0.0335"), std::string::npos) << status;
  request.set_share(0.0335);
  EXPECT_TRUE(UpdateShareOverrides({}, request, topology).ok());
}

TEST(ShareOverridesTest, DiskOverrideIsRefusedAndAStoredOneIsIgnoredAndCanBeReset) {
  Topology topology = MakeTopology();
  proto::SetShareRequest request;
  request.set_share(1);
  request.set_link("r0n0.disk");
  EXPECT_TRUE(absl::IsInvalidArgument(UpdateShareOverrides({}, request, topology).status()));

  const ShareOverrides stored = {{"link:r0n0.disk", 1}};
  ASSERT_TRUE(ApplyShareOverrides(stored, topology).ok());
  EXPECT_EQ(topology.link_share(GetDiskLink(0)), kDefaultDiskShare);
  request.set_reset(true);
  EXPECT_TRUE(UpdateShareOverrides(stored, request, topology).value().empty());
}

}  // namespace
}  // namespace stripeline
