#include "planning/plan_validator.h"

#include <gmock/gmock.h>

#include <functional>

#include "planning/chain.h"
#include "planning/planner_test_support.h"

namespace stripeline {
namespace {

using test_cluster::kBlockLength;
using ::testing::HasSubstr;

class PlanValidatorTest : public PlannerFixture {
 protected:
  // Block i is on node i of the racks 0 and 1, and in rack 2 + i. One chain in rack 0 has two hops,
  // and the first receives six feeds.
  Plan MakeValidPlan() const {
    Plan plan = MakePlan(MakeBlocks([](RackId input) { return std::array{0U, 1U, 2 + input}; }));
    Hop first{.node = 0, .local_inputs = 0b100001};
    for (const uint8_t input : {2, 3, 4, 7, 8, 9}) {
      first.feeds.push_back({.input = input, .source = input % 5U});
    }
    plan.steps.clear();
    AppendChain({.rows = 0b1111,
                 .end = kBlockLength,
                 .hops = {first, {.node = 1, .local_inputs = 0b1000010}}},
                plan);
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      plan.kept[input] = {.node = plan.inputs[input].holders[2]};
    }
    for (RackId row = 0; row < kStripeParityCount; ++row) {
      plan.outputs[row].node = row == 0 ? 1 : GetNode(12 + row, 0);
    }
    return plan;
  }

  std::string GetError(const std::function<void(Plan&)>& damage) const {
    Plan plan = MakeValidPlan();
    damage(plan);
    return ValidatePlan(plan, topology_).ToString();
  }
};

TEST_F(PlanValidatorTest, FlowsCarryNoPadding) {
  Plan plan = MakeValidPlan();
  for (const size_t input : {0, 2, 3, 4, 5, 7, 8}) plan.inputs[input].length = 100;
  plan.inputs[9].length = 0;
  ExpectValid(plan);
  std::vector<std::pair<FlowKind, uint64_t>> expected(5, {FlowKind::kFeed, 100});
  expected.emplace_back(FlowKind::kPartial, 400);
  expected.insert(expected.end(), 3, {FlowKind::kDelivery, kBlockLength});
  std::vector<std::pair<FlowKind, uint64_t>> flows;
  for (const Flow& flow : ListFlows(plan)) flows.emplace_back(flow.kind, flow.bytes);
  EXPECT_EQ(flows, expected);
  EXPECT_EQ(GetLinkLoad(plan, GetUplinkOut(0)), 3);
  EXPECT_EQ(GetPlanShape(plan), (PlanShape{.chain_count = 1, .hop_count = 2, .feed_count = 6}));
}

TEST_F(PlanValidatorTest, RejectsWrongFolds) {
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[0].feeds.pop_back(); }),
              HasSubstr("wrong coefficient: step=1 row=0 input=9 actual=0"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[1].feeds = {{.input = 0, .source = 0}}; }),
              HasSubstr("wrong coefficient: step=1 row=0 input=0 actual=0"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[0].feeds[0] = plan.steps[0].feeds[1]; }),
              HasSubstr("folded twice: input=3"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[0].feeds[0].source = 3; }),
              HasSubstr("does not hold"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[0].feeds[0].input = 10; }),
              HasSubstr("unknown input"));
  EXPECT_THAT(GetError([](Plan& plan) { std::swap(plan.inputs[0], plan.inputs[5]); }),
              HasSubstr("out of order"));
}

TEST_F(PlanValidatorTest, RejectsWrongCoefficients) {
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[0].coefficients[2][5] ^= 1; }),
              HasSubstr("wrong coefficient: step=1 row=2 input=5"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[1].partials[0].matrix[3][1] = 7; }),
              HasSubstr("wrong coefficient: step=1 row=3 input=0"));
}

TEST_F(PlanValidatorTest, RejectsAMalformedGraph) {
  for (const uint8_t sender : {1, 200}) {
    EXPECT_THAT(GetError([&](Plan& plan) { plan.steps[1].partials[0].step = sender; }),
                HasSubstr("earlier step"));
  }
  EXPECT_THAT(GetError([](Plan& plan) { --plan.steps[0].end; }), HasSubstr("same range"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[1].partials.resize(3); }),
              HasSubstr("two partials"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps.push_back(plan.steps[0]); }),
              HasSubstr("unused_step_count=1"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[1].node = 100; }), HasSubstr("unknown node"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[0].rows = 0b11111; }), HasSubstr("bad rows"));
}

TEST_F(PlanValidatorTest, RejectsWrongCoverage) {
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[0].rows = 0b0111; }), HasSubstr("row=3"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[1].delivered_rows = 0b0111; }),
              HasSubstr("row=3"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[1].end = --plan.steps[0].end; }),
              HasSubstr("do not cover"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps[1].begin = plan.steps[0].begin = 1; }),
              HasSubstr("gap"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.steps.push_back(plan.steps[1]); }),
              HasSubstr("overlap"));
  EXPECT_THAT(GetError([](Plan& plan) { --plan.outputs[2].length; }), HasSubstr("output length"));
}

TEST_F(PlanValidatorTest, RejectsUnsafePlacement) {
  EXPECT_THAT(GetError([](Plan& plan) { plan.outputs[1].node = 2; }),
              HasSubstr("two parities in one rack: rack=r0"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.kept[1].node = 1; }),
              HasSubstr("two pieces on one node: node=r0n1"));
  EXPECT_THAT(GetError([](Plan& plan) {
                for (const NodeId node : {0, 2, 3, 4}) plan.kept[node].node = node;
              }),
              HasSubstr("too many pieces in one rack: rack=r0"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.kept[0].node = 99; }), HasSubstr("neither a holder"));
  EXPECT_THAT(GetError([](Plan& plan) { plan.outputs[1].node = 100; }),
              HasSubstr("unknown output"));
}

TEST_F(PlanValidatorTest, SaysWhyAClusterIsTooSmall) {
  const auto check = [](int rack_count, int nodes_per_rack, int max_pieces_per_rack) {
    const Topology topology =
        BuildTopology({test_cluster::MakeRacks(rack_count, nodes_per_rack, 1, 1)}).value();
    return CheckClusterFitsStripe(topology, max_pieces_per_rack).ToString();
  };
  EXPECT_EQ(check(4, 4, 4), "OK");
  EXPECT_THAT(check(13, 1, 4), HasSubstr("live_nodes=13"));
  EXPECT_THAT(check(3, 20, 4), HasSubstr("live_racks=3"));
  EXPECT_THAT(check(6, 20, 2), HasSubstr("placeable_pieces=12"));
  EXPECT_THAT(check(6, 20, 5), HasSubstr("max_pieces_per_rack=5"));
}

}  // namespace
}  // namespace stripeline
