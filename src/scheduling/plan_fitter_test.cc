#include "scheduling/plan_fitter.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "placement/placement.h"
#include "planning/plan_validator.h"
#include "planning/planner.h"
#include "scheduling/transfer_test_support.h"

namespace stripeline {
namespace {

constexpr size_t kBlockCount = 3000;

std::vector<Block> PlaceBlocks(const Topology& topology) {
  const ReplicaPlacer placer(topology, {});
  std::vector<Block> blocks;
  blocks.reserve(kBlockCount);
  for (uint64_t seed = 0; seed < kBlockCount; ++seed) {
    blocks.push_back({.length = 64 * kMiB, .holders = *placer.ChooseReplicas(seed, 1)});
  }
  return blocks;
}

// Returns the only node of a new rack that no plan uses.
NodeId AddDeadRack(Topology& topology) {
  const RackId rack = *topology.AddRack({.name = "spare", .uplink_rate = 50e6});
  const NodeId node = *topology.AddNode({.name = "spare0", .rack = rack, .link_rate = 1e9});
  topology.SetNodeState(node, {.alive = false});
  return node;
}

// The first stripe of a batch of random stripes, whose plans have feeds from other racks.
class PlanFitterTest : public testing::Test {
 protected:
  PlanFitterTest() {
    transfers_.BeginRound({});
    pricer_.Refresh(transfers_.remaining_bytes(), batch_.stripes.size());
    candidate_.plan = *PlanStripe(Strategy::kAuto, GatherBlocks(batch_.stripes[0], blocks_),
                                  {.topology = &topology_,
                                   .prices = pricer_.GetPrices(),
                                   .peak_weight = pricer_.peak_weight()},
                                  1);
    candidate_.transfer = transfers_.CreateTransfer(candidate_.plan);
    candidate_.target_plans_per_s = transfers_.GetTargetSpeed(candidate_.transfer);
    candidate_.cost = pricer_.GetCost(candidate_.transfer.demand, 1);
  }

  const Flow& FindCrossRackFlow(FlowKind kind) const {
    return *std::ranges::find_if(candidate_.transfer.flows, [&](const Flow& flow) {
      return flow.kind == kind &&
             topology_.rack_of(flow.source) != topology_.rack_of(flow.destination);
    });
  }

  // Reserves all of `uplink` with a flow to or from the spare node.
  void ReserveUplink(LinkId uplink) {
    const NodeId node = topology_.nodes_in_rack(GetLinkOwner(uplink)).front();
    Flow flow = {.source = node, .destination = spare_node_, .bytes = kGiB};
    if (GetLinkKind(uplink) == LinkKind::kUplinkIn) std::swap(flow.source, flow.destination);
    while (transfers_.GetUnreservedRate(uplink) > -transfers_.GetMaxExcessRate(uplink))
      transfers_.Add(MakeTransfer(topology_, {flow}));
  }

  std::optional<PlanFit> FitCandidate() {
    PlanFitter fitter(context_);
    fitter.RefreshOpenRacks();
    return fitter.FitCandidate(candidate_, {});
  }

  void ExpectValidRerouteAround(LinkId uplink) {
    ReserveUplink(uplink);
    const std::optional<PlanFit> fit = FitCandidate();
    ASSERT_TRUE(fit.has_value());
    const Plan plan = ApplyReroutes(candidate_, fit.value_or(PlanFit()));
    EXPECT_TRUE(ValidatePlan(plan, topology_, kMaxPiecesPerRack).ok());
    EXPECT_EQ(std::ranges::count(ComputeLinkBytes(plan, topology_), uplink, &LinkBytes::link), 0);
  }

  Topology topology_ =
      *BuildTopology({{.count = 16, .nodes_per_rack = 5, .node_rate = 1e9, .uplink_rate = 50e6}});
  std::vector<Block> blocks_ = PlaceBlocks(topology_);
  NodeId spare_node_ = AddDeadRack(topology_);
  BatchOptions options_ = {.striping = {.policy = StripePolicy::kRandom}};
  Batch batch_ = *PrepareBatch(topology_, topology_.GetLinkCaps(), blocks_, options_);
  NodeTracker nodes_{topology_};
  TransferScheduler transfers_{topology_, {}};
  LinkPricer pricer_{topology_, transfers_.ledger(), batch_.solution, 64 * kMiB, std::nullopt};
  BatchContext context_ = {.topology = &topology_,
                           .options = &options_,
                           .transfers = &transfers_,
                           .pricer = &pricer_,
                           .nodes = &nodes_};
  Candidate candidate_;
};

TEST_F(PlanFitterTest, LeavesAPlanUnchangedOnIdleLinks) {
  const PlanFit fit = FitCandidate().value_or(PlanFit{.extra_cost = 1});
  EXPECT_EQ(fit.extra_cost, 0);
  EXPECT_TRUE(fit.reroutes.empty());
}

TEST_F(PlanFitterTest, TakesAFeedFromAnotherHolderIfItsUplinkIsReserved) {
  ExpectValidRerouteAround(
      GetUplinkOut(topology_.rack_of(FindCrossRackFlow(FlowKind::kFeed).source)));
}

TEST_F(PlanFitterTest, SendsAParityToAnotherRackIfItsUplinkIsReserved) {
  ExpectValidRerouteAround(
      GetUplinkIn(topology_.rack_of(FindCrossRackFlow(FlowKind::kDelivery).destination)));
}

TEST_F(PlanFitterTest, RejectsAPlanWhoseEncoderHasNoCapacity) {
  ReserveUplink(GetUplinkOut(topology_.rack_of(FindCrossRackFlow(FlowKind::kDelivery).source)));
  EXPECT_FALSE(FitCandidate().has_value());
}

TEST_F(PlanFitterTest, DoesNotRerouteALinkBlindPlan) {
  options_.strategy = Strategy::kCentral;
  ReserveUplink(GetUplinkIn(topology_.rack_of(FindCrossRackFlow(FlowKind::kDelivery).destination)));
  EXPECT_TRUE(FitCandidate().value_or(PlanFit()).reroutes.empty());
}

}  // namespace
}  // namespace stripeline
