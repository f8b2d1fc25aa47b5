#include "placement/failure_avoidance.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace stripeline {
namespace {

constexpr uint64_t kSeedCount = 200;

Topology MakeTopology(int rack_count, int nodes_per_rack) {
  return BuildTopology({{.count = rack_count,
                         .nodes_per_rack = nodes_per_rack,
                         .node_rate = 1,
                         .uplink_rate = 1}})
      .value();
}

// Repeats a write, which every node of rack 0 fails, and returns its last placement.
ReplicaNodes PlaceWrite(const Topology& topology, const ReplicaPlacer& placer, uint64_t seed,
                        WriteFailures failures, int max_failure_count) {
  ReplicaNodes nodes{};
  for (int attempt = 0; attempt <= max_failure_count; ++attempt) {
    nodes = ChooseReplicasAvoidingFailures(topology, placer, MixBits(seed) + attempt, 1, failures)
                .value();
    const auto failed =
        std::ranges::find(nodes, 0, [&](NodeId node) { return topology.rack_of(node); });
    if (failed == nodes.end()) break;
    failures.own_nodes.insert(*failed);
  }
  return nodes;
}

TEST(FailureAvoidanceTest, AFailedRackTakesAtMostTwoAttemptsUnderEachPolicy) {
  const Topology topology = MakeTopology(3, 40);
  for (const auto policy : {PlacementPolicy::kThreeRack, PlacementPolicy::kTwoRack,
                            PlacementPolicy::kCopyset, PlacementPolicy::kAnyNode}) {
    const ReplicaPlacer placer(topology, {.policy = policy});
    for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
      EXPECT_EQ(CountNodesInRack(topology, PlaceWrite(topology, placer, seed, {}, 2), 0), 0);
    }
  }
}

TEST(FailureAvoidanceTest, ASpareRackReplacesAFailedOneAfterOneAttempt) {
  const Topology topology = MakeTopology(4, 40);
  const ReplicaPlacer placer(topology, {});
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const ReplicaNodes nodes = PlaceWrite(topology, placer, seed, {}, 1);
    EXPECT_EQ(CountNodesInRack(topology, nodes, 0), 0);
    EXPECT_EQ(CountMaxNodesInRack(topology, nodes), 1);
  }
}

TEST(FailureAvoidanceTest, TheRackWithTheMostFailuresIsAvoidedFirst) {
  const Topology topology = MakeTopology(3, 40);
  const ReplicaPlacer placer(topology, {});
  const WriteFailures failures{
      .own_nodes = {topology.nodes_in_rack(1)[0], topology.nodes_in_rack(1)[1]}};
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    EXPECT_EQ(CountNodesInRack(topology, PlaceWrite(topology, placer, seed, failures, 3), 0), 0);
  }
}

TEST(FailureAvoidanceTest, OneFailedNodeOrOtherWritesFailuresMisplaceNoBlock) {
  const Topology topology = MakeTopology(3, 4);
  const ReplicaPlacer placer(topology, {});
  const auto& rack = topology.nodes_in_rack(0);
  for (const WriteFailures& failures :
       {WriteFailures{.own_nodes = {rack[0]}, .recent_nodes = {rack[0]}},
        WriteFailures{.recent_nodes = {rack[0], rack[1]}}}) {
    for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
      const ReplicaNodes nodes =
          ChooseReplicasAvoidingFailures(topology, placer, seed, 1, failures).value();
      EXPECT_EQ(CountMaxNodesInRack(topology, nodes), 1);
      EXPECT_EQ(std::ranges::count(nodes, rack[0]), 0);
    }
  }
}

TEST(FailureAvoidanceTest, FailedNodesAreUsedIfNoOthersExist) {
  const Topology topology = MakeTopology(3, 1);
  const WriteFailures failures{.own_nodes = {0, 1, 99}, .recent_nodes = {2}};
  EXPECT_TRUE(
      ChooseReplicasAvoidingFailures(topology, ReplicaPlacer(topology, {}), 0, 1, failures).ok());
}

}  // namespace
}  // namespace stripeline
