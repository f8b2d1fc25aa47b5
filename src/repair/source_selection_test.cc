#include "repair/source_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "planning/chain.h"

namespace stripeline {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

TEST(SourceSelectionTest, BrokenFlowImplicatesOnlyItsEnds) {
  EXPECT_THAT(
      ListSuspects({}, {.kind = PlanFailure::Kind::kFlowBroken, .node = 1, .reporting_node = 2}),
      ElementsAre(1, 2));
  EXPECT_THAT(ListSuspects({}, {.kind = PlanFailure::Kind::kTaskError, .node = 1}), ElementsAre(1));
  EXPECT_THAT(ListSuspects({}, {.kind = PlanFailure::Kind::kCancelled}), ElementsAre());
}

TEST(SourceSelectionTest, SlowFlowsOfOtherGroupsAreAvoidedUntilTheyExpire) {
  SlowNodeTable slow_nodes;
  slow_nodes.AddSlowFlow(0, 1, TimePoint());
  slow_nodes.AddSlowFlow(2, 3, TimePoint());
  const std::vector<SuspectSet> suspect_sets = {{0, 1}};
  for (uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_THAT(SelectSources({0, 1, 2, 3}, 2, {}, seed, &slow_nodes), UnorderedElementsAre(1, 3));
    EXPECT_THAT(SelectSources({0, 1, 4}, 2, suspect_sets, seed, &slow_nodes),
                UnorderedElementsAre(1, 4));
  }
  slow_nodes.RemoveExpired(TimePoint() + 10min);
  EXPECT_THAT(SelectSources({0, 1, 2}, 2, {}, 0, &slow_nodes), ElementsAre(0, 1, 2));
}

TEST(SourceSelectionTest, SlowReceiverIsOmittedInsteadOfItsSenders) {
  SlowNodeTable slow_nodes;
  for (const NodeId source : {0, 1, 2}) slow_nodes.AddSlowFlow(source, 3, TimePoint());
  EXPECT_THAT(SelectSources({0, 1, 2, 3}, 3, {}, 0, &slow_nodes), UnorderedElementsAre(0, 1, 2));
}

TEST(SourceSelectionTest, TimeoutGrowsOnlyForAPlanThatKeepsASlowSender) {
  Plan plan{.kind = PlanKind::kCopy, .inputs = {{.length = 1}}, .outputs = {{0, 1, 5}}};
  AppendChain({.rows = 1, .end = 1, .hops = {{.node = 1, .local_inputs = 1}}}, plan);
  std::vector<SuspectSet> slow_sender_sets = {{2}, {5}};
  EXPECT_EQ(ComputeTimeoutFactor(plan, slow_sender_sets), 1);
  slow_sender_sets = {{1, 2}, {1}};
  EXPECT_EQ(ComputeTimeoutFactor(plan, slow_sender_sets), 16);
}

TEST(SourceSelectionTest, TimeoutGrowsOnlyForAPlanThatKeepsItsDestination) {
  Plan plan{.kind = PlanKind::kCopy, .inputs = {{.length = 1}}, .outputs = {{0, 1, 5}}};
  AppendChain({.rows = 1, .end = 1, .hops = {{.node = 1, .local_inputs = 1}}}, plan);
  std::vector<SuspectSet> destination_sets = {{1}, {2}};
  EXPECT_EQ(ComputeTimeoutFactor(plan, {}, destination_sets), 1);
  destination_sets = {ListDestinations(plan), {2, 5}};
  EXPECT_EQ(ComputeTimeoutFactor(plan, {}, destination_sets), 16);
}

// Each attempt reveals only the chain's first broken flow.
TEST(SourceSelectionTest, EveryThreeUnreachableSourcesAreFound) {
  constexpr NodeId kDestination = 13;
  std::vector<NodeId> nodes(13);
  std::iota(nodes.begin(), nodes.end(), 0);
  std::vector<int> is_unreachable(kDestination + 1);
  std::fill_n(is_unreachable.begin(), 3, 1);
  uint64_t seed = 0;
  do {
    std::vector<SuspectSet> suspect_sets;
    while (true) {
      std::vector<NodeId> chain = SelectSources(nodes, 10, suspect_sets, ++seed);
      chain.resize(10);
      std::ranges::sort(chain);
      chain.push_back(kDestination);
      const auto sender = std::ranges::adjacent_find(chain, [&](NodeId source, NodeId destination) {
        return is_unreachable[source] + is_unreachable[destination] > 0;
      });
      if (sender == chain.end()) break;
      suspect_sets.push_back({sender[0], sender[1]});
      ASSERT_LE(suspect_sets.size(), 12) << "seed=" << seed;
    }
  } while (std::prev_permutation(is_unreachable.begin(), is_unreachable.end() - 1));
}

}  // namespace
}  // namespace stripeline
