#include "placement/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

namespace stripeline {
namespace {

using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

constexpr uint64_t kSeedCount = 3000;

Topology MakeTopology(int rack_count = 6) {
  return BuildTopology(
             {{.count = rack_count, .nodes_per_rack = 4, .node_rate = 1, .uplink_rate = 1}})
      .value();
}

std::set<size_t> ListRackCounts(const Topology& topology, PlacementPolicy policy) {
  const ReplicaPlacer placer(topology, {.policy = policy});
  std::set<size_t> rack_counts;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const ReplicaNodes nodes = placer.ChooseReplicas(seed, 1).value();
    EXPECT_EQ(std::set(nodes.begin(), nodes.end()).size(), kReplicaCount);
    std::set<RackId> racks;
    for (const NodeId node : nodes) racks.insert(topology.rack_of(node));
    rack_counts.insert(racks.size());
  }
  return rack_counts;
}

TEST(PlacementTest, ARackWithoutNodesDoesNotCount) {
  Topology topology = MakeTopology(2);
  ASSERT_TRUE(topology.AddRack({.name = "empty", .uplink_rate = 1}).ok());
  EXPECT_EQ(GetReplicasPerRack(topology, {.policy = PlacementPolicy::kThreeRack}), 2);
}

TEST(PlacementTest, EachPolicyHasItsRackSpread) {
  const Topology topology = MakeTopology();
  EXPECT_THAT(ListRackCounts(topology, PlacementPolicy::kThreeRack), UnorderedElementsAre(3));
  EXPECT_THAT(ListRackCounts(topology, PlacementPolicy::kTwoRack), UnorderedElementsAre(2));
  EXPECT_THAT(ListRackCounts(topology, PlacementPolicy::kCopyset), UnorderedElementsAre(3));
  EXPECT_THAT(ListRackCounts(topology, PlacementPolicy::kAnyNode), UnorderedElementsAre(1, 2, 3));
  EXPECT_THAT(ListRackCounts(MakeTopology(2), PlacementPolicy::kThreeRack),
              UnorderedElementsAre(2));
}

TEST(PlacementTest, NodeIsInAtMostTheConfiguredCopysets) {
  const Topology topology = MakeTopology();
  const ReplicaPlacer placer(topology,
                             {.policy = PlacementPolicy::kCopyset, .copysets_per_node = 2});
  std::map<NodeId, std::set<ReplicaNodes>> copysets;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const ReplicaNodes nodes = placer.ChooseReplicas(seed, 1).value();
    for (const NodeId node : nodes) copysets[node].insert(nodes);
  }
  EXPECT_EQ(copysets.size(), topology.node_count());
  for (const auto& [node, node_copysets] : copysets) EXPECT_LE(node_copysets.size(), 2) << node;
}

TEST(PlacementTest, AvoidsDeadDrainingFullAndExcludedNodes) {
  Topology topology = MakeTopology();
  const ReplicaPlacer placer(topology, {.policy = PlacementPolicy::kAnyNode});
  for (NodeId node = 4; node < topology.node_count(); ++node) {
    topology.SetNodeState(node, {.alive = node % 3 != 0,
                                 .draining = node % 3 == 1,
                                 .free_bytes = node % 3 == 2 ? 99 : kUnlimitedBytes});
  }
  EXPECT_THAT(placer.ChooseReplicas(1, 100, std::array{2U}).value(), UnorderedElementsAre(0, 1, 3));
  EXPECT_THAT(placer.ChooseReplicas(1, 100, std::array{2U, 3U}).status().ToString(),
              HasSubstr("eligible_nodes=2"));
}

TEST(PlacementTest, NeverPutsAllReplicasInOneRack) {
  for (const PlacementPolicy policy :
       {PlacementPolicy::kThreeRack, PlacementPolicy::kTwoRack, PlacementPolicy::kCopyset}) {
    Topology topology = MakeTopology();
    const ReplicaPlacer placer(topology, {.policy = policy});
    for (NodeId node = 5; node < topology.node_count(); ++node) {
      topology.SetNodeState(node, {.alive = node % 2 == 0, .free_bytes = 0});
    }
    for (uint64_t seed = 0; seed < 100; ++seed) {
      EXPECT_THAT(placer.ChooseReplicas(seed, 1).value(), testing::Contains(4));
    }
    topology.SetNodeState(4, {.alive = false});
    EXPECT_THAT(placer.ChooseReplicas(1, 1).status().ToString(), HasSubstr("2 in one rack"));
    EXPECT_FALSE(placer.ChooseReplacement(1, 1, std::array{0U, 1U}).ok());
  }
}

TEST(PlacementTest, CountsRacksWhoseNodesHaveNotRegistered) {
  const Topology topology = MakeTopology(1);
  EXPECT_TRUE(ReplicaPlacer(topology, {.declared_rack_names = {"r0"}}).ChooseReplicas(1, 1).ok());
  EXPECT_FALSE(ReplicaPlacer(topology, {.declared_rack_names = {"r0", "r1", "r2"}})
                   .ChooseReplicas(1, 1)
                   .ok());
}

void SetRackState(Topology& topology, RackId rack, const NodeState& state) {
  for (const NodeId node : topology.nodes_in_rack(rack)) topology.SetNodeState(node, state);
}

TEST(PlacementTest, ADrainedRackDoesNotCount) {
  Topology topology = MakeTopology(3);
  const ReplicaPlacer placer(topology, {.declared_rack_names = {"r0", "r1", "r2"}});
  SetRackState(topology, 2, {.draining = true});
  EXPECT_EQ(placer.replicas_per_rack(), 2);
  SetRackState(topology, 1, {.alive = false, .draining = true});
  EXPECT_TRUE(placer.ChooseReplicas(1, 1).ok());
  EXPECT_TRUE(placer.ChooseReplacement(1, 1, std::array{0U, 1U}).ok());
  // "r3" has no registered node, and the drained racks are no longer declared.
  EXPECT_EQ(GetReplicasPerRack(topology, {.declared_rack_names = {"r0", "r3"}}), 2);
}

TEST(PlacementTest, ARackThatIsDownOrInMaintenanceCounts) {
  Topology topology = MakeTopology(2);
  const ReplicaPlacer placer(topology, {});
  SetRackState(topology, 1, {.draining = true, .in_maintenance = true});
  EXPECT_FALSE(placer.ChooseReplicas(1, 1).ok());
  SetRackState(topology, 1, {.draining = true});
  topology.SetNodeState(topology.nodes_in_rack(1).back(), {.alive = false});
  EXPECT_FALSE(placer.ChooseReplicas(1, 1).ok());
}

TEST(PlacementTest, LinkAwareKeepsAReplicaOutsideSlowRacksAndFillsRacksEvenly) {
  constexpr uint64_t kBlockCount = 100'000;
  constexpr RackId kFastRackCount = 6;
  const Topology topology =
      BuildTopology(
          {{.count = kFastRackCount, .nodes_per_rack = 4, .node_rate = 1, .uplink_rate = 10},
           {.count = 4, .nodes_per_rack = 4, .node_rate = 1, .uplink_rate = 1}})
          .value();
  const auto is_slow = [&](NodeId node) { return topology.rack_of(node) >= kFastRackCount; };
  for (const PlacementPolicy policy : {PlacementPolicy::kThreeRack, PlacementPolicy::kTwoRack,
                                       PlacementPolicy::kAnyNode, PlacementPolicy::kCopyset}) {
    const ReplicaPlacer placer(topology, {.policy = policy, .is_link_aware = true});
    double slow_count = 0;
    for (uint64_t seed = 0; seed < kBlockCount; ++seed) {
      const ReplicaNodes nodes = placer.ChooseReplicas(seed, 1).value();
      ASSERT_FALSE(std::ranges::all_of(nodes, is_slow));
      ASSERT_LE(CountMaxNodesInRack(topology, nodes), placer.replicas_per_rack());
      slow_count += static_cast<double>(std::ranges::count_if(nodes, is_slow));
      ASSERT_FALSE(is_slow(placer.ChooseReplacement(seed, 1, std::array{24U, 28U}).value()));
    }
    // Only moving the replicas of slow-only blocks would give 0.356 with two racks.
    EXPECT_NEAR(slow_count / (kReplicaCount * kBlockCount), 0.4,
                policy == PlacementPolicy::kCopyset ? 0.02 : 0.005);
  }
}

TEST(PlacementTest, FewSlowRacksGetTheirShareWithOneReplicaOfABlockAndNoReplacements) {
  constexpr uint64_t kBlockCount = 50'000;
  const Topology topology =
      BuildTopology({{.count = 8, .nodes_per_rack = 4, .node_rate = 1, .uplink_rate = 10},
                     {.count = 2, .nodes_per_rack = 4, .node_rate = 1, .uplink_rate = 1}})
          .value();
  const auto is_slow = [&](NodeId node) { return topology.rack_of(node) >= 8; };
  const ReplicaPlacer placer(topology, {.is_link_aware = true});
  double slow_count = 0;
  for (uint64_t seed = 0; seed < kBlockCount; ++seed) {
    const ReplicaNodes nodes = placer.ChooseReplicas(seed, 1).value();
    ASSERT_LE(std::ranges::count_if(nodes, is_slow), 1);
    ASSERT_EQ(CountMaxNodesInRack(topology, nodes), 1);
    slow_count += static_cast<double>(std::ranges::count_if(nodes, is_slow));
    ASSERT_FALSE(is_slow(placer.ChooseReplacement(seed, 1, std::array{0U, 4U}).value()));
  }
  EXPECT_NEAR(slow_count / (kReplicaCount * kBlockCount), 0.2, 0.005);
}

TEST(PlacementTest, NodesOfDifferentSizesFillEvenly) {
  Topology topology = MakeTopology(12);
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    const uint64_t capacity = uint64_t{2000} << (node % 3);
    topology.SetNodeState(node, {.capacity_bytes = capacity, .free_bytes = capacity});
  }
  const ReplicaPlacer placer(topology, {});
  for (uint64_t seed = 0; topology.total_space().GetUsage() < 0.8; ++seed) {
    const ReplicaNodes nodes = placer.ChooseReplicas(seed, 1).value();
    for (const NodeId node : nodes) {
      NodeState state = topology.node_state(node);
      --state.free_bytes;
      topology.SetNodeState(node, state);
    }
  }
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    const NodeState& state = topology.node_state(node);
    EXPECT_NEAR(static_cast<double>(state.free_bytes) / static_cast<double>(state.capacity_bytes),
                0.2, 0.06);
  }
}

TEST(PlacementTest, FollowsWeightsInAnyRegistrationOrder) {
  const auto count_first_replicas = [](const std::vector<std::string>& names) {
    Topology topology;
    const RackId rack = topology.AddRack({.name = "r", .uplink_rate = 1}).value();
    for (const std::string& name : names) {
      const double weight = name == "a" ? 3 : 1;
      EXPECT_TRUE(
          topology.AddNode({.name = name, .rack = rack, .link_rate = 1, .placement_weight = weight})
              .ok());
    }
    const ReplicaPlacer placer(topology, {});
    std::map<std::string, int> counts;
    for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
      ++counts[topology.node(placer.ChooseReplicas(seed, 1).value()[0]).name];
    }
    return counts;
  };
  const std::map<std::string, int> counts = count_first_replicas({"a", "b", "c", "d"});
  EXPECT_NEAR(counts.at("a"), kSeedCount / 2.0, kSeedCount / 20.0);
  EXPECT_EQ(counts, count_first_replicas({"d", "b", "a", "c"}));
}

TEST(PlacementTest, ReplacementKeepsThePolicy) {
  const Topology topology = MakeTopology();
  const ReplicaPlacer three_rack(topology, {});
  const ReplicaPlacer two_rack(topology, {.policy = PlacementPolicy::kTwoRack});
  for (uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_GE(topology.rack_of(three_rack.ChooseReplacement(seed, 1, std::array{0U, 4U}).value()),
              2);
    EXPECT_EQ(topology.rack_of(two_rack.ChooseReplacement(seed, 1, std::array{0U, 4U}).value()), 1);
    EXPECT_NE(topology.rack_of(two_rack.ChooseReplacement(seed, 1, std::array{0U, 1U}).value()), 0);
  }
}

TEST(PlacementTest, UnknownPolicyNameListsTheValidOnes) {
  EXPECT_EQ(ParsePlacementPolicy("copyset").value(), PlacementPolicy::kCopyset);
  EXPECT_THAT(ParsePlacementPolicy("four-rack").status().ToString(),
              HasSubstr("three-rack, two-rack"));
}

}  // namespace
}  // namespace stripeline
