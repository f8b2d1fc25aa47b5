#include "scheduling/transfer_scheduler.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "scheduling/transfer_test_support.h"

namespace stripeline {
namespace {

// Rack r has the nodes 2r and 2r + 1.
class TransferSchedulerTest : public testing::Test {
 protected:
  TransferSchedulerTest() { scheduler_.BeginRound(now_); }

  Transfer MakeCopy(NodeId source, NodeId destination) const {
    return MakeTransfer(topology_, {{.source = source, .destination = destination, .bytes = kGiB}});
  }

  // Ends the round, confirms its decreases and begins the next.
  void RunRound() {
    scheduler_.EndRound();
    for (const RateChange& change : scheduler_.Poll(now_)) {
      for (const FlowRate& flow : change.rates) {
        const NodeId sender = scheduler_.Find(change.transfer)->flows[flow.flow_index].source;
        if (change.is_decrease && !topology_.node_state(sender).is_stalled) {
          scheduler_.ConfirmDecrease(change.transfer, flow.flow_index);
        }
      }
    }
    scheduler_.Poll(now_);
    now_ = scheduler_.next_round_time();
    scheduler_.BeginRound(now_);
  }

  // Returns the rate of the transfer's first flow over the budget of `link`.
  double GetBudgetFraction(TransferId id, LinkId link = GetUplinkOut(0)) const {
    return scheduler_.Find(id)->grant.flows[0].rate / scheduler_.ledger().GetBudget(link);
  }

  Topology topology_ = *BuildTopology({{.count = 3,
                                        .nodes_per_rack = 2,
                                        .node_rate = 100e6,
                                        .uplink_rate = 10e6,
                                        .disks = {.rate = 2e6}}});
  TransferScheduler scheduler_{topology_, {}};
  TimePoint now_;
};

TEST_F(TransferSchedulerTest, RaisesARateWhenAnotherTransferEnds) {
  const TransferId first = scheduler_.Add(MakeCopy(0, 2));
  const TransferId second = scheduler_.Add(MakeCopy(1, 4));
  RunRound();
  EXPECT_NEAR(GetBudgetFraction(first), 0.49, 0.02);
  scheduler_.Remove(second);
  RunRound();
  EXPECT_NEAR(GetBudgetFraction(first), 0.98, 0.02);
}

TEST_F(TransferSchedulerTest, ReusesCapacityOnlyAfterTheDecreaseIsConfirmed) {
  const TransferId first = scheduler_.Add(MakeCopy(0, 2));
  RunRound();
  const TransferId second = scheduler_.Add(MakeCopy(1, 4));
  scheduler_.EndRound();
  ASSERT_TRUE(scheduler_.Poll(now_).at(0).is_decrease);
  EXPECT_TRUE(scheduler_.Poll(now_).empty());
  EXPECT_EQ(GetBudgetFraction(second), 0);
  scheduler_.ConfirmDecrease(first, 0);
  EXPECT_EQ(scheduler_.Poll(now_).at(0).transfer, second);
  EXPECT_NEAR(GetBudgetFraction(second), 0.49, 0.02);
}

TEST_F(TransferSchedulerTest, ATransferToAStalledNodeYieldsItsRateUntilTheNodeIsBack) {
  const TransferId stalled = scheduler_.Add(MakeCopy(0, 2));
  const TransferId other = scheduler_.Add(MakeCopy(1, 4));
  RunRound();
  topology_.SetNodeState(2, {.is_stalled = true});
  RunRound();
  RunRound();
  EXPECT_EQ(GetBudgetFraction(stalled), 0);
  EXPECT_NEAR(GetBudgetFraction(other), 0.98, 0.02);
  EXPECT_FALSE(scheduler_.CanAdmit(MakeCopy(5, 2)));
  EXPECT_TRUE(scheduler_.CanAdmit(MakeCopy(5, 3)));
  topology_.SetNodeState(2, {});
  RunRound();
  RunRound();
  EXPECT_NEAR(GetBudgetFraction(stalled), 0.49, 0.02);
}

TEST_F(TransferSchedulerTest, AStalledSenderKeepsItsRateWhileTheOtherSendersYield) {
  const TransferId stalled =
      scheduler_.Add(MakeTransfer(topology_, {{.source = 0, .destination = 2, .bytes = kGiB},
                                              {.source = 2, .destination = 4, .bytes = kGiB}}));
  const TransferId upstream = scheduler_.Add(MakeCopy(1, 3));
  const TransferId downstream = scheduler_.Add(MakeCopy(3, 5));
  RunRound();
  const double downstream_fraction = GetBudgetFraction(downstream);
  topology_.SetNodeState(2, {.is_stalled = true});
  RunRound();
  RunRound();
  EXPECT_EQ(GetBudgetFraction(stalled), 0);
  EXPECT_GT(GetBudgetFraction(upstream), 0.9);
  EXPECT_NEAR(GetBudgetFraction(downstream), downstream_fraction, 0.02);
  EXPECT_FALSE(scheduler_.ledger().IsOverloaded(GetUplinkIn(2)));
}

TEST_F(TransferSchedulerTest, AStalledChainWithinOneRackDoesNotHoldTheOtherChain) {
  const TransferId id =
      scheduler_.Add(MakeTransfer(topology_, {{.source = 0, .destination = 2, .bytes = kGiB},
                                              {.source = 4, .destination = 5, .bytes = kGiB}}));
  scheduler_.Add(MakeCopy(1, 3));
  RunRound();
  topology_.SetNodeState(4, {.is_stalled = true});
  RunRound();
  RunRound();
  EXPECT_NEAR(GetBudgetFraction(id), 0.49, 0.02);
}

TEST_F(TransferSchedulerTest, AdmitsASuccessorEarlierByTheStartupTimeOfTheDisks) {
  const auto get_time_until_successor_fits = [&](double disk_startup_s) {
    std::vector<TransferId> ids;
    while (scheduler_.CanAdmit(MakeCopy(0, 2))) {
      Transfer transfer = MakeCopy(0, 2);
      transfer.disk_startup_s = disk_startup_s;
      ids.push_back(scheduler_.Add(std::move(transfer)));
    }
    const TimePoint start_time = now_;
    while (!scheduler_.CanAdmit(MakeCopy(0, 2))) RunRound();
    const double seconds = ToSeconds(now_ - start_time);
    for (const TransferId id : ids) scheduler_.Remove(id);
    RunRound();
    return seconds;
  };
  EXPECT_NEAR(get_time_until_successor_fits(0) - get_time_until_successor_fits(10), 10, 1.5);
}

TEST_F(TransferSchedulerTest, AnUrgentTransferTakesMostOfAFullLink) {
  while (scheduler_.CanAdmit(MakeCopy(0, 2))) scheduler_.Add(MakeCopy(0, 2), /*rank=*/5);
  RunRound();
  scheduler_.ComputeReservations(/*max_rank=*/5);
  EXPECT_FALSE(scheduler_.CanAdmit(MakeCopy(1, 4)));
  scheduler_.ComputeReservations(/*max_rank=*/1);
  ASSERT_TRUE(scheduler_.CanAdmit(MakeCopy(1, 4)));
  const TransferId urgent = scheduler_.Add(MakeCopy(1, 4), /*rank=*/1);
  RunRound();
  EXPECT_GT(GetBudgetFraction(urgent), 0.75);
}

TEST_F(TransferSchedulerTest, ReclaimsASurplusRateThatAnotherTransferNeeds) {
  const TransferId chain =
      scheduler_.Add(MakeTransfer(topology_, {{.source = 0, .destination = 1, .bytes = kGiB},
                                              {.source = 1, .destination = 2, .bytes = kGiB}}));
  RunRound();
  const std::vector<FlowGrant>& flows = scheduler_.Find(chain)->grant.flows;
  ASSERT_GT(flows[0].rate, 1.1 * flows[1].rate);
  const TransferId copy = scheduler_.Add(MakeCopy(0, 1));
  RunRound();
  EXPECT_NEAR(flows[0].rate / flows[1].rate, 1, 0.001);
  EXPECT_GT(GetBudgetFraction(copy, GetNodeOutLink(0)), 0.85);
}

TEST_F(TransferSchedulerTest, TransfersShareTheTimeOfADisk) {
  std::vector<TransferId> ids;
  for (const NodeId destination : {2, 4}) {
    Transfer transfer = MakeCopy(0, destination);
    transfer.demand.push_back({.link = GetDiskLink(0), .wire_bytes = kGiB, .paced_bytes = kGiB});
    transfer.disk_count = 1;
    ids.push_back(scheduler_.Add(std::move(transfer)));
  }
  RunRound();
  for (const TransferId id : ids) {
    EXPECT_NEAR(scheduler_.Find(id)->grant.plans_per_s * kGiB / topology_.link_cap(GetDiskLink(0)),
                0.5, 0.01);
  }
}

TEST_F(TransferSchedulerTest, ALateTransferReleasesMostOfItsDisks) {
  Transfer transfer = MakeCopy(0, 2);
  transfer.demand.push_back({.link = GetDiskLink(0), .wire_bytes = kGiB, .paced_bytes = kGiB});
  transfer.disk_count = 1;
  scheduler_.Add(std::move(transfer));
  const auto get_reserved_rate = [&] {
    return scheduler_.ledger().GetBudget(GetDiskLink(0)) -
           scheduler_.GetUnreservedRate(GetDiskLink(0));
  };
  RunRound();
  const double initial_rate = get_reserved_rate();
  now_ += 1h;
  scheduler_.BeginRound(now_);
  EXPECT_NEAR(get_reserved_rate() / initial_rate, 0.25, 0.01);
}

}  // namespace
}  // namespace stripeline
