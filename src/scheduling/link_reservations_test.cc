#include "scheduling/link_reservations.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(LinkReservationsTest, UnreservedRateFollowsFlowsAndBudgets) {
  const Topology topology =
      *BuildTopology({{.count = 2, .nodes_per_rack = 1, .node_rate = 1e8, .uplink_rate = 1e8}});
  LinkLedger ledger(topology, {});
  LinkReservations reservations(ledger);
  const LinkId link = GetUplinkOut(0);
  const double full_budget = ledger.GetBudget(link);
  EXPECT_EQ(reservations.GetUnreservedRate(link), full_budget);

  const FlowGrant flow = {.source = 0, .destination = 1, .paced_bytes = 1e6};
  reservations.AddFlow(flow, 1, 1);
  const double reserved_rate = full_budget - reservations.GetUnreservedRate(link);
  EXPECT_GT(reserved_rate, flow.paced_bytes);

  ASSERT_TRUE(ledger.SetThrottle(0.5));
  reservations.RefreshBudgets();
  EXPECT_NEAR(reservations.GetUnreservedRate(link), (full_budget / 2) - reserved_rate, 1e-3);

  reservations.AddFlow(flow, 1, -1);
  EXPECT_EQ(reservations.GetUnreservedRate(link), full_budget / 2);
}

}  // namespace
}  // namespace stripeline
