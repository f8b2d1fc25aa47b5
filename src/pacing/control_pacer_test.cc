#include "pacing/control_pacer.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace stripeline {
namespace {

constexpr TimePoint kStart = TimePoint() + 1h;
constexpr NodeId kOtherRackNode = 5;

class ControlPacerTest : public testing::Test {
 protected:
  Topology topology_ =
      BuildTopology({{.count = 2, .nodes_per_rack = 5, .node_rate = 5e6, .uplink_rate = 625e3}})
          .value();
  LinkLedger ledger_{topology_, {}};
  ControlPacer pacer_{topology_, ledger_};
  double reserve_ = ledger_.GetControlRate(GetUplinkIn(0));
};

TEST_F(ControlPacerTest, SaturatingSendersFillButNeverExceedAnyOneSecondWindow) {
  std::mt19937 random(1);
  std::vector<std::pair<TimePoint, double>> sent;
  double total_bytes = 0;
  for (TimePoint now = kStart; now < kStart + 20s; now += 3ms) {
    const double bytes = 100 + static_cast<double>(random() % 900);
    if (!pacer_.TryCharge(random() % 5, {.to_node = bytes}, ControlPriority::kUrgent, now))
      continue;
    sent.emplace_back(now, bytes);
    total_bytes += bytes;
    double window_bytes = 0;
    for (const auto& [time, size] : sent) window_bytes += time >= now - 1s ? size : 0;
    ASSERT_LE(window_bytes, reserve_);
  }
  EXPECT_GT(total_bytes, 0.85 * 20 * reserve_);
}

TEST_F(ControlPacerTest, BackgroundMessagesLeaveRoomForUrgentOnes) {
  const ControlBytes message{.to_node = reserve_ / 20};
  while (pacer_.TryCharge(0, message, ControlPriority::kBackground, kStart)) {
  }
  EXPECT_TRUE(pacer_.TryCharge(1, message, ControlPriority::kUrgent, kStart));
  EXPECT_TRUE(pacer_.TryCharge(kOtherRackNode, message, ControlPriority::kBackground, kStart));
}

TEST_F(ControlPacerTest, UrgentMessagesKeepThePreviousReserveBrieflyAfterACapFalls) {
  ASSERT_TRUE(topology_.SetRackShare(0, 0.003).ok());
  pacer_.RefreshReserves(kStart);
  const ControlBytes message{.to_node = reserve_ / 10};
  for (NodeId node = 0; node < 5; ++node) {
    EXPECT_TRUE(pacer_.TryCharge(node, message, ControlPriority::kUrgent, kStart));
  }
  EXPECT_FALSE(pacer_.TryCharge(0, message, ControlPriority::kBackground, kStart));
  EXPECT_FALSE(pacer_.TryCharge(0, message, ControlPriority::kUrgent,
                                kStart + ControlPacer::kPreviousReserveTime));
}

TEST_F(ControlPacerTest, UrgentMessagesQueuedAsACapFellKeepThePreviousReserveAfterAStall) {
  ASSERT_TRUE(topology_.SetRackShare(0, 0.003).ok());
  pacer_.RefreshReserves(kStart);
  const ControlBytes message{.to_node = reserve_ / 10};
  for (NodeId node = 0; node < 5; ++node) {
    EXPECT_TRUE(pacer_.TryCharge(node, message, ControlPriority::kUrgent, kStart + 1500ms, 1400ms));
  }
  EXPECT_FALSE(pacer_.TryCharge(0, message, ControlPriority::kUrgent, kStart + 1500ms, 100ms));
}

TEST_F(ControlPacerTest, OnlyASmallerReserveNeedsTimeToSettle) {
  ledger_.SetMeanBlockBytes(10'000);
  pacer_.RefreshReserves(kStart);
  EXPECT_LE(pacer_.reserves_settled_at(), kStart);

  ledger_.SetMeanBlockBytes(10'000'000);
  pacer_.RefreshReserves(kStart);
  EXPECT_EQ(pacer_.reserves_settled_at(), kStart + ControlPacer::kPreviousReserveTime + kCapWindow);
}

TEST_F(ControlPacerTest, LateResponsesDelayRequestsAndAnOversizedRequestWaitsForAnEmptyWindow) {
  pacer_.Charge(0, {.from_node = ledger_.GetControlRate(GetUplinkOut(0))}, kStart);
  const ControlBytes oversized{.to_node = 2 * reserve_, .from_node = 1};
  EXPECT_FALSE(pacer_.TryCharge(1, oversized, ControlPriority::kUrgent, kStart + 1s));
  EXPECT_TRUE(pacer_.TryCharge(1, oversized, ControlPriority::kUrgent, kStart + 2s));
}

TEST(ControlPacerArchiverTest, MessagesToAllRacksShareTheReservesOfTheArchiversLinks) {
  const Topology topology =
      *BuildTopology({{.count = 40, .nodes_per_rack = 5, .node_rate = 1e6, .uplink_rate = 625e3}});
  for (const char* node_name : {"", "r0n0"}) {
    const LinkLedger ledger(topology, {.archiver = {.rack_name = "r0", .node_name = node_name}});
    ControlPacer pacer(topology, ledger);
    double sent_bytes = 0;
    for (NodeId node = kOtherRackNode; node < topology.node_count(); ++node) {
      while (pacer.TryCharge(node, {.to_node = 100}, ControlPriority::kUrgent, kStart)) {
        sent_bytes += 100;
      }
    }
    const LinkId uplink = GetUplinkOut(0);
    EXPECT_LE(sent_bytes + ledger.GetBudget(uplink), topology.link_cap(uplink));
    EXPECT_GT(sent_bytes, 5 * ledger.GetControlRate(GetUplinkOut(1)));
    EXPECT_TRUE(pacer.TryCharge(1, {.to_node = 100}, ControlPriority::kUrgent, kStart));
  }
}

}  // namespace
}  // namespace stripeline
