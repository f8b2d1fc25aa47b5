#include "repair/source_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace stripeline {
namespace {

using testing::ElementsAre;

TEST(SourceSelectionTest, BrokenFlowImplicatesOnlyItsEnds) {
  EXPECT_THAT(
      ListSuspects({}, {.kind = PlanFailure::Kind::kFlowBroken, .node = 1, .reporting_node = 2}),
      ElementsAre(1, 2));
  EXPECT_THAT(ListSuspects({}, {.kind = PlanFailure::Kind::kTaskError, .node = 1}), ElementsAre(1));
  EXPECT_THAT(ListSuspects({}, {.kind = PlanFailure::Kind::kCancelled}), ElementsAre());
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
