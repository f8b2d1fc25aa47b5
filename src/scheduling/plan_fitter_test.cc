#include "scheduling/plan_fitter.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "placement/placement.h"
#include "planning/plan_validator.h"

namespace stripeline {
namespace {

constexpr size_t kBlockCount = 3000;
constexpr FitLimits kLimits = {.max_extra_cost = 0.5, .max_oversubscription = 0.01};

std::vector<Block> PlaceBlocks(const Topology& topology) {
  const ReplicaPlacer placer(topology, {});
  std::vector<Block> blocks;
  blocks.reserve(kBlockCount);
  for (uint64_t seed = 0; seed < kBlockCount; ++seed) {
    blocks.push_back({.length = 4 * kMiB, .holders = *placer.ChooseReplicas(seed, 1)});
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
    pricer_.SetSolution(batch_.solution, batch_.stripes.size());
    candidate_ = *CandidatePlanner(context_).PlanCandidate(0, pricer_.GetBalancedPrices());
  }

  const Flow& FindCrossRackFlow(FlowKind kind) const {
    return *std::ranges::find_if(candidate_->flows, [&](const Flow& flow) {
      return flow.kind == kind &&
             topology_.rack_of(flow.source) != topology_.rack_of(flow.destination);
    });
  }

  // Reserves all of `uplink` with a flow to or from the spare node.
  void ReserveUplink(LinkId uplink) {
    const NodeId node = topology_.nodes_in_rack(GetLinkOwner(uplink)).front();
    FlowGrant flow = {.source = node, .destination = spare_node_, .paced_bytes = 1};
    if (GetLinkKind(uplink) == LinkKind::kUplinkIn) std::swap(flow.source, flow.destination);
    reservations_.AddFlow(flow, ledger_.GetBudget(uplink), 1);
  }

  std::optional<PlanFit> FitCandidate(const FitLimits& limits = kLimits) {
    PlanFitter fitter(context_);
    fitter.RefreshOpenRacks();
    return fitter.FitCandidate(*candidate_, limits);
  }

  void ExpectValidRerouteAround(LinkId uplink) {
    ReserveUplink(uplink);
    const std::optional<PlanFit> fit = FitCandidate();
    ASSERT_TRUE(fit.has_value());
    const Plan plan = ApplyReroutes(*candidate_, fit.value_or(PlanFit()));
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
  LinkLedger ledger_{topology_, {}};
  LinkReservations reservations_{ledger_};
  StripeQueue queue_{topology_, blocks_, batch_, options_};
  LinkPricer pricer_{topology_, ledger_, queue_, std::nullopt};
  BatchContext context_ = {.topology = &topology_,
                           .options = &options_,
                           .ledger = &ledger_,
                           .reservations = &reservations_,
                           .queue = &queue_,
                           .pricer = &pricer_,
                           .nodes = &nodes_};
  std::unique_ptr<Candidate> candidate_;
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
  EXPECT_TRUE(FitCandidate({.max_extra_cost = 10, .max_oversubscription = 1}).has_value());
}

TEST_F(PlanFitterTest, DoesNotRerouteALinkBlindPlan) {
  options_.strategy = Strategy::kCentral;
  ReserveUplink(GetUplinkIn(topology_.rack_of(FindCrossRackFlow(FlowKind::kDelivery).destination)));
  EXPECT_FALSE(FitCandidate().has_value());
}

}  // namespace
}  // namespace stripeline
