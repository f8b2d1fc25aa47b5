#include "pricing/price_solver.h"

#include <gtest/gtest.h>

#include <array>

namespace stripeline {
namespace {

constexpr size_t kStepCount = 4000;
constexpr LinkId kFastLink = GetUplinkOut(0);
constexpr LinkId kSlowLink = GetUplinkOut(1);

struct Outcome {
  LinkPrices prices;
  double slow_fraction = 0;
};

// One in `slow_only_period` items needs the slow link. The others take the cheaper one.
Outcome Solve(size_t slow_only_period) {
  const Topology topology =
      BuildTopology({{.count = 1, .nodes_per_rack = 1, .node_rate = 1e6, .uplink_rate = 9000},
                     {.count = 1, .nodes_per_rack = 1, .node_rate = 1e6, .uplink_rate = 1000}})
          .value();
  const std::vector<double> rates = topology.GetLinkCaps();
  PriceSolver solver(topology, rates, kStepCount);
  Outcome outcome;
  for (size_t step = 0; step < kStepCount; ++step) {
    const bool is_slow =
        step % slow_only_period == 0 || solver.prices()[kSlowLink] < solver.prices()[kFastLink];
    solver.AddLoad(std::array{LinkBytes{.link = is_slow ? kSlowLink : kFastLink, .bytes = 1000}});
    if (is_slow) outcome.slow_fraction += 1.0 / kStepCount;
  }
  outcome.prices = solver.GetAveragePrices();
  double total = 0;
  for (const LinkId link : topology.links()) {
    if (rates[link] != kUnlimitedRate) total += outcome.prices[link] * rates[link];
  }
  EXPECT_NEAR(total, 1, 0.02);
  return outcome;
}

TEST(PriceSolverTest, LinksThatShareWorkFinishTogetherAtEqualPrices) {
  const Outcome outcome = Solve(50);
  EXPECT_NEAR(outcome.slow_fraction, 0.1, 0.005);
  EXPECT_NEAR(outcome.prices[kSlowLink] / outcome.prices[kFastLink], 1, 0.2);
}

TEST(PriceSolverTest, ScarceLinkGetsOnlyTheWorkThatHasNoAlternative) {
  const Outcome outcome = Solve(5);
  EXPECT_NEAR(outcome.slow_fraction, 0.2, 0.002);
  EXPECT_GT(outcome.prices[kSlowLink], 100 * outcome.prices[kFastLink]);
}

}  // namespace
}  // namespace stripeline
