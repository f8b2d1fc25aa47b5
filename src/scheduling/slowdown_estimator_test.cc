#include "scheduling/slowdown_estimator.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/units.h"
#include "placement/random.h"
#include "scheduling/transfer_test_support.h"

namespace stripeline {
namespace {

constexpr int kRackCount = 8;
constexpr int kNodesPerRack = 10;

class SlowdownEstimatorTest : public testing::Test {
 protected:
  // Runs random chains of two nodes in one rack and a third in another. Each takes as long as its
  // slowest node.
  void RunChains(const std::function<double(NodeId)>& get_time_ratio) {
    for (int count = 0; count < 2000; ++count) {
      const size_t rack = random_.DrawIndex(kRackCount);
      const size_t other_rack = (rack + 1 + random_.DrawIndex(kRackCount - 1)) % kRackCount;
      const size_t offset = random_.DrawIndex(kNodesPerRack);
      const NodeId first = GetNode(rack, offset);
      const NodeId second = GetNode(rack, offset + 1 + random_.DrawIndex(kNodesPerRack - 1));
      const NodeId third = GetNode(other_rack, random_.DrawIndex(kNodesPerRack));
      Transfer transfer =
          MakeTransfer(topology_, {{.source = first, .destination = second, .bytes = kMiB},
                                   {.source = second, .destination = third, .bytes = kMiB}});
      const double ratio =
          std::max({get_time_ratio(first), get_time_ratio(second), get_time_ratio(third)});
      for (size_t index = 0; index < transfer.flows.size(); ++index) {
        estimator_.RecordFlowEnd(transfer, index, {.remaining_fraction = 1 - ratio});
        transfer.grant.flows[index].is_released = true;
      }
      now_ += 10ms;
      estimator_.Update(now_);
    }
  }

  static NodeId GetNode(size_t rack, size_t offset) {
    return static_cast<NodeId>((rack * kNodesPerRack) + (offset % kNodesPerRack));
  }

  Topology topology_ = *BuildTopology({{.count = kRackCount,
                                        .nodes_per_rack = kNodesPerRack,
                                        .node_rate = 100e6,
                                        .uplink_rate = 10e6}});
  SlowdownEstimator estimator_{topology_};
  SeededRandom random_{1};
  TimePoint now_;
};

TEST_F(SlowdownEstimatorTest, BlamesOnlyTheSlowNodeOfLateChains) {
  RunChains([](NodeId node) { return node == 7 ? 3 : 1; });
  for (NodeId node = 0; node < topology_.node_count(); ++node) {
    EXPECT_NEAR(estimator_.GetNodeSlowdown(node), node == 7 ? 3 : 1, 0.1) << "node=" << node;
  }
}

TEST_F(SlowdownEstimatorTest, BlamesOnlyTheSlowRackOfLateChains) {
  RunChains([this](NodeId node) { return topology_.rack_of(node) == 2 ? 2 : 1; });
  for (RackId rack = 0; rack < kRackCount; ++rack) {
    EXPECT_NEAR(estimator_.GetRackSlowdown(rack), rack == 2 ? 2 : 1, 0.1) << "rack=" << rack;
  }
}

TEST_F(SlowdownEstimatorTest, NothingIsSlowIfEverythingIsEquallyLate) {
  RunChains([](NodeId) { return 2; });
  EXPECT_TRUE(estimator_.node_slowdowns().empty());
}

TEST_F(SlowdownEstimatorTest, AnEstimateExpiresWithoutSamples) {
  RunChains([this](NodeId node) { return topology_.rack_of(node) == 2 ? 2 : 1; });
  ASSERT_FALSE(estimator_.node_slowdowns().empty());
  for (const TimePoint end = now_ + 2min; now_ < end; now_ += 1s) estimator_.Update(now_);
  EXPECT_TRUE(estimator_.node_slowdowns().empty());
}

}  // namespace
}  // namespace stripeline
