#include "archival/slow_flows.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace stripeline {
namespace {

using testing::ElementsAre;

std::vector<NodeId> ListSlowSenders(const std::vector<FlowTimes>& flows) {
  std::vector<NodeId> senders;
  for (const FlowTimes& flow : ListSlowFlows(flows, 32s)) senders.push_back(flow.source);
  return senders;
}

TEST(SlowFlowsTest, EverySlowPathOfAChainIsFound) {
  EXPECT_THAT(ListSlowSenders({{0, 1, 100ms, 100ms},
                               {1, 2, 32s, 32s},
                               {2, 3, 100ms, 32s},
                               {3, 4, 12s, 32s},
                               {4, 5, 100ms, 32s}}),
              ElementsAre(1, 3));
}

TEST(SlowFlowsTest, SenderWithASlowDiskIsFoundButNotTheHopsAfterIt) {
  EXPECT_THAT(ListSlowSenders({{0, 1, 0s, 0s}, {1, 2, 0s, 31s}, {2, 3, 0s, 32s}}), ElementsAre(1));
}

TEST(SlowFlowsTest, SlowFeedsShareTheWaitOfTheirHop) {
  EXPECT_THAT(ListSlowSenders({{0, 3, 0s, 16s}, {1, 3, 0s, 0s}, {2, 3, 0s, 15s}, {3, 4, 0s, 32s}}),
              ElementsAre(0, 2));
}

TEST(SlowFlowsTest, NoFlowIsSlowWithoutReports) {
  EXPECT_THAT(ListSlowSenders({{0, 1}, {1, 2}}), ElementsAre());
}

}  // namespace
}  // namespace stripeline
