#include "scheduling/batch_engine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/units.h"
#include "placement/placement.h"
#include "planning/plan_flows.h"

namespace stripeline {
namespace {

using testing::HasSubstr;

constexpr Duration kStep = 50ms;
constexpr size_t kStepsPerWindow = 20;
constexpr uint32_t kBlockLength = 256 * kKiB;

std::vector<Block> PlaceBlocks(const Topology& topology, size_t block_count,
                               uint8_t group_count = 1) {
  const ReplicaPlacer placer(topology, {});
  std::vector<Block> blocks;
  blocks.reserve(block_count);
  for (uint64_t seed = 0; seed < block_count; ++seed) {
    blocks.push_back({.length = kBlockLength,
                      .holders = *placer.ChooseReplicas(seed, 1),
                      .group = static_cast<uint8_t>(seed % group_count)});
  }
  return blocks;
}

// Carries out an engine's decisions in fixed steps, and checks the bytes that wire_cost.h allows
// the senders against the cap in every 1 s window.
class EngineDriver {
 public:
  EngineDriver(size_t block_count, const EngineOptions& options = {},
               uint64_t free_bytes = kUnlimitedBytes, uint8_t group_count = 1) {
    const std::vector<Block> blocks = PlaceBlocks(topology, block_count, group_count);
    for (NodeId node = 0; node < topology.node_count(); ++node) {
      topology.SetNodeState(node, {.free_bytes = free_bytes});
    }
    engine = *BatchEngine::Create(topology, blocks, options);
  }

  bool allows_starvation = false;  // Whether a lower cap may end an attempt.

  void RunFor(Duration duration) {
    for (const TimePoint end = now + duration; now < end && !engine->is_finished(); now += kStep) {
      ApplyDecisions(engine->Poll(now));
      CheckCaps();
      AdvanceAttempts();
    }
  }

  // The new share must hold in every window that starts a quarter of a second later.
  void SetShare(double share) {
    ASSERT_TRUE(topology.SetClusterShare(share).ok());
    engine->UpdateTopology(topology);
    samples_.clear();
    first_checked_time_ = now + 250ms;
  }

  void ApplyPendingDecreases() {
    for (const RateChange& change : std::exchange(decreases_, {})) ApplyRateChange(change);
  }

  void ConfirmDecrease(const RateChange& change) const {
    if (!change.is_decrease) return;
    for (const FlowRate& flow : change.rates)
      engine->ConfirmRateDecrease(change.transfer, flow.flow_index);
  }

  uint64_t CountSkipped(const std::string& reason) const {
    for (const SkipSummary& summary : engine->GetProgress().skipped) {
      if (summary.reason == reason) return summary.block_count;
    }
    return 0;
  }

  Topology topology =
      *BuildTopology({{.count = 6, .nodes_per_rack = 5, .node_rate = 100e6, .uplink_rate = 6e6},
                      {.count = 2, .nodes_per_rack = 5, .node_rate = 5e6, .uplink_rate = 0.6e6}});
  std::unique_ptr<BatchEngine> engine;
  TimePoint now;
  std::function<bool(const Admission&)> should_fail = [](const Admission&) { return false; };
  std::vector<Admission> admissions;
  std::vector<std::shared_ptr<Regrouping>> regroupings;
  std::multiset<BlockIndex> archived_blocks;
  double peak_cap_ratio = 0;
  double max_stripes_per_s = kUnlimitedRate;  // Of all attempts together.
  // By RackId, if not empty: the plans per second of a rack's processors, which its attempts share.
  std::vector<double> rack_speeds;
  // Of an attempt's granted rates.
  std::function<double(const Admission&)> get_delivered_fraction = [](const Admission&) {
    return 1.0;
  };

  // Returns the attempts that have a flow out of `rack`, held ones included.
  size_t CountAttemptsLeaving(RackId rack) const {
    return std::ranges::count_if(running_, [&](const auto& entry) {
      return std::ranges::any_of(
          entry.second.admission.flows,
          [&](const Flow& flow) {
            return topology.rack_of(flow.source) == rack &&
                   topology.rack_of(flow.destination) != rack;
          },
          &GrantedFlow::flow);
    });
  }

 private:
  struct Running {
    Admission admission;
    double remaining_fraction = 1;
  };
  struct Sample {
    std::vector<double> rates;
    std::vector<double> allowances;
  };

  static FlowCost GetCost(const Admission& admission, size_t index) {
    return GetFlowCost(admission.flows[index].flow.bytes, admission.flows[index].frame_segments);
  }

  // Returns the fraction of its plan that an attempt transfers per second.
  static double GetSpeed(const Admission& admission) {
    double plans_per_s = kUnlimitedRate;
    for (size_t index = 0; index < admission.flows.size(); ++index) {
      plans_per_s =
          std::min(plans_per_s, admission.flows[index].rate / GetCost(admission, index).wire_bytes);
    }
    return plans_per_s;
  }

  void ApplyRateChange(const RateChange& change) {
    const auto entry = running_.find(change.transfer);
    if (entry == running_.end()) return;
    Admission& admission = entry->second.admission;
    for (const auto& [index, rate] : change.rates) admission.flows[index].rate = rate;
    ConfirmDecrease(change);
  }

  // A decrease takes effect one step late.
  void ApplyDecisions(const Decisions& decisions) {
    regroupings.insert(regroupings.end(), decisions.regroupings.begin(),
                       decisions.regroupings.end());
    ApplyPendingDecreases();
    for (const Admission& admission : decisions.admissions) {
      running_[admission.attempt] = {.admission = admission};
      admissions.push_back(admission);
    }
    for (const RateChange& change : decisions.rate_changes) {
      change.is_decrease ? decreases_.push_back(change) : ApplyRateChange(change);
    }
    for (const AttemptId attempt : decisions.superseded_attempts) {
      running_.erase(attempt);
      engine->FailAttempt(attempt, {}, now);
    }
    for (const AttemptId attempt : decisions.starved_attempts) {
      EXPECT_TRUE(allows_starvation) << "attempt=" << attempt;
      running_.erase(attempt);
      engine->FailAttempt(attempt, {.cause = "starved", .counts_toward_limit = false}, now);
    }
  }

  Sample TakeSample() const {
    Sample sample = {.rates = std::vector<double>(topology.link_id_limit()),
                     .allowances = std::vector<double>(topology.link_id_limit())};
    for (const auto& [id, running] : running_) {
      for (size_t index = 0; index < running.admission.flows.size(); ++index) {
        const Flow& flow = running.admission.flows[index].flow;
        const double rate = running.admission.flows[index].rate;
        const FlowCost cost = GetCost(running.admission, index);
        if (rate == 0) continue;
        topology.VisitPath(flow.source, flow.destination, [&](LinkId link) {
          sample.rates[link] += rate;
          sample.rates[GetReverseLink(link)] += rate * cost.reverse_ratio;
          sample.allowances[link] += GetForwardAllowance(cost, rate);
          sample.allowances[GetReverseLink(link)] += GetReverseAllowance(cost, rate);
        });
      }
    }
    return sample;
  }

  void CheckCaps() {
    if (now < first_checked_time_) return;
    samples_.push_back(TakeSample());
    if (samples_.size() > kStepsPerWindow) samples_.pop_front();
    for (const LinkId link : topology.links()) {
      double bytes = samples_.front().allowances[link] + engine->ledger().GetControlRate(link);
      for (const Sample& sample : samples_) bytes += sample.rates[link] * ToSeconds(kStep);
      peak_cap_ratio = std::max(peak_cap_ratio, bytes / topology.link_cap(link));
    }
  }

  std::set<RackId> ListLimitedRacks(const Admission& admission) const {
    std::set<RackId> racks;
    if (rack_speeds.empty()) return racks;
    for (const GrantedFlow& flow : admission.flows)
      racks.insert(topology.rack_of(flow.flow.source));
    return racks;
  }

  void AdvanceAttempts() {
    double total_speed = 0;
    for (const auto& [id, running] : running_) total_speed += GetSpeed(running.admission);
    const double step_s = ToSeconds(kStep) * std::min(1.0, max_stripes_per_s / total_speed);
    std::vector<int> attempt_counts(topology.rack_count());
    for (const auto& [id, running] : running_) {
      for (const RackId rack : ListLimitedRacks(running.admission)) ++attempt_counts[rack];
    }
    for (auto& [id, running] : running_) {
      auto& [admission, remaining_fraction] = running;
      double speed = get_delivered_fraction(admission) * GetSpeed(admission);
      for (const RackId rack : ListLimitedRacks(admission)) {
        speed = std::min(speed, rack_speeds[rack] / attempt_counts[rack]);
      }
      remaining_fraction -= speed * step_s;
      if (remaining_fraction > 0) continue;
      if (should_fail(admission)) {
        engine->FailAttempt(admission.attempt, {.cause = "injected failure"}, now);
      } else if (engine->ClaimCommit(admission.attempt)) {
        engine->ReleaseFlows(admission.attempt);
        engine->CommitAttempt(admission.attempt);
        archived_blocks.insert(admission.stripe.blocks.begin(), admission.stripe.blocks.end());
      } else {
        engine->FailAttempt(admission.attempt, {}, now);
      }
    }
    std::erase_if(running_, [](const auto& entry) { return entry.second.remaining_fraction <= 0; });
  }

  std::map<AttemptId, Running> running_;
  std::vector<RateChange> decreases_;
  std::deque<Sample> samples_;
  TimePoint first_checked_time_;
};

bool UsesNode(const Admission& admission, NodeId node) {
  return std::ranges::any_of(
             admission.flows,
             [&](const Flow& flow) { return flow.source == node || flow.destination == node; },
             &GrantedFlow::flow) ||
         std::ranges::count(admission.plan.kept, node, &KeptReplica::node) > 0;
}

class StrategyTest : public testing::TestWithParam<Strategy> {};

TEST_P(StrategyTest, ArchivesEachBlockOnceWithinTheCaps) {
  EngineDriver driver(303, {.batch = {.strategy = GetParam()}});
  driver.RunFor(1h);
  ASSERT_TRUE(driver.engine->is_finished());
  EXPECT_EQ(driver.archived_blocks.size(), 300);
  EXPECT_EQ(std::ranges::adjacent_find(driver.archived_blocks), driver.archived_blocks.end());
  EXPECT_EQ(driver.CountSkipped("remainder"), 3);
  EXPECT_EQ(driver.engine->GetProgress().remaining_bytes, 0);
  EXPECT_LE(driver.peak_cap_ratio, 1);
  EXPECT_GT(driver.peak_cap_ratio, 0.9);
}

INSTANTIATE_TEST_SUITE_P(BatchEngine, StrategyTest, testing::ValuesIn(kAllStrategies));

TEST(BatchEngineTest, FinishesAnEmptyBatchAtOnce) {
  EXPECT_TRUE(EngineDriver(0).engine->is_finished());
  EXPECT_TRUE(EngineDriver(9).engine->is_finished());
}

TEST(BatchEngineTest, KeepsTheCapsWhileTheShareChanges) {
  EngineDriver driver(3000);
  for (const double share : {0.1, 0.9, 0.02, 0.3, 0.0001, 0.5}) {
    driver.RunFor(2s);
    ASSERT_FALSE(driver.engine->is_finished());
    driver.allows_starvation = share <= 0.02;
    driver.SetShare(share);
  }
  driver.RunFor(1h);
  EXPECT_EQ(driver.archived_blocks.size(), 3000);
  EXPECT_LE(driver.peak_cap_ratio, 1);
}

// Returns the mean of CountAttemptsLeaving() for a fast rack during ten busy seconds.
double MeasureConcurrency(EngineDriver& driver) {
  constexpr int kStepCount = 200;
  driver.RunFor(3s);
  double sum = 0;
  for (int step = 0; step < kStepCount; ++step) {
    driver.RunFor(kStep);
    sum += static_cast<double>(driver.CountAttemptsLeaving(0));
  }
  return sum / kStepCount;
}

TEST(BatchEngineTest, SharesAnUplinkAmongFewAttempts) {
  EngineDriver driver(6000);
  const double attempt_count = MeasureConcurrency(driver);
  EXPECT_GT(attempt_count, 1);
  EXPECT_LT(attempt_count, 8);

  EngineDriver slower_driver(6000, {.concurrency_factor = 3});
  EXPECT_GT(MeasureConcurrency(slower_driver), 2 * attempt_count);
}

TEST(BatchEngineTest, BoundsTheSuccessorsOfOverdueAttempts) {
  EngineDriver driver(6000);
  driver.get_delivered_fraction = [](const Admission&) { return 0.05; };
  EXPECT_LT(MeasureConcurrency(driver), 12);
}

TEST(BatchEngineTest, DispatchesASuccessorWithItsCrossRackFlowsHeld) {
  EngineDriver driver(3000);
  driver.RunFor(1h);
  const auto held_count = std::ranges::count_if(driver.admissions, [](const Admission& admission) {
    const auto [slowest, fastest] = std::ranges::minmax(admission.flows, {}, &GrantedFlow::rate);
    return slowest.rate == 0 && fastest.rate > 0;
  });
  EXPECT_GT(held_count, driver.admissions.size() / 2);
  EXPECT_EQ(driver.archived_blocks.size(), 3000);
}

TEST(BatchEngineTest, LowersRatesAgainBeforeADecreaseIsConfirmed) {
  EngineDriver driver(3000);
  driver.RunFor(3s);
  driver.ApplyPendingDecreases();
  const LinkId link = GetUplinkOut(0);
  driver.SetShare(0.2);
  const Decisions first = driver.engine->Poll(driver.now);
  EXPECT_TRUE(driver.engine->Poll(driver.now).rate_changes.empty());
  driver.SetShare(0.02);
  const Decisions second = driver.engine->Poll(driver.now);

  for (const Decisions& decisions : {first, second}) {
    EXPECT_TRUE(driver.engine->ledger().IsOverloaded(link));
    for (const RateChange& change : decisions.rate_changes) {
      driver.ConfirmDecrease(change);
    }
  }
  EXPECT_FALSE(driver.engine->ledger().IsOverloaded(link));
}

TEST(BatchEngineTest, HeldAttemptsWithManyFeedsDoNotDeadlockAtLowShares) {
  for (const double share : {0.03, 0.05, 0.07}) {
    EngineDriver driver(600, {.batch = {.striping = {.policy = StripePolicy::kRandom}}});
    driver.SetShare(share);
    driver.RunFor(1h);
    EXPECT_EQ(driver.archived_blocks.size(), 600);
    EXPECT_LE(driver.peak_cap_ratio, 1);
  }
}

TEST(BatchEngineTest, NamesTheLinkWhoseShareIsTooLow) {
  EngineDriver driver(100);
  driver.SetShare(0.0001);
  driver.RunFor(5s);
  EXPECT_TRUE(driver.admissions.empty());
  EXPECT_THAT(driver.engine->GetProgress().stall_cause, HasSubstr("raise its share"));
}

TEST(BatchEngineTest, FinishesAfterTheCapsFallBelowThePlannedFrames) {
  EngineDriver driver(600);
  driver.allows_starvation = true;
  driver.SetShare(1);
  driver.RunFor(500ms);
  for (const LinkId link : driver.topology.links()) {
    if (GetLinkKind(link) == LinkKind::kDisk) continue;
    ASSERT_TRUE(driver.topology.SetLinkShare(link, 100e3 / driver.topology.link_rate(link)).ok());
  }
  driver.engine->UpdateTopology(driver.topology);
  driver.RunFor(1h);
  EXPECT_EQ(driver.archived_blocks.size(), 600);
}

TEST(BatchEngineTest, NamesTheLinkWhoseShareFellTooLowDuringAttempts) {
  EngineDriver driver(3000);
  driver.allows_starvation = true;
  driver.RunFor(1s);
  driver.SetShare(0.0001);
  driver.RunFor(30s);
  EXPECT_THAT(driver.engine->GetProgress().stall_cause, HasSubstr("raise its share"));
}

TEST(BatchEngineTest, AdmitsNothingWhilePaused) {
  EngineDriver driver(100);
  driver.engine->SetPaused(true);
  driver.RunFor(5s);
  EXPECT_TRUE(driver.admissions.empty());
  driver.engine->SetPaused(false);
  driver.RunFor(1h);
  EXPECT_EQ(driver.archived_blocks.size(), 100);
}

TEST(BatchEngineTest, SkipsOnlyTheStripeThatAlwaysFails) {
  EngineDriver driver(200);
  driver.should_fail = [](const Admission& admission) {
    return std::ranges::count(admission.stripe.blocks, 7) > 0;
  };
  driver.RunFor(1h);
  ASSERT_TRUE(driver.engine->is_finished());
  EXPECT_EQ(driver.archived_blocks.size(), 190);
  EXPECT_EQ(driver.engine->GetSkipReason(7), "failed");
  EXPECT_EQ(driver.engine->GetProgress().skipped.at(0).detail, "injected failure");
}

enum class Partition : uint8_t { kOutgoing, kIncoming, kBothDirections };

// Returns the failure that a sender reports if `plan` has a flow across the partition of `node`.
std::optional<AttemptFailure> FindBrokenFlow(const Plan& plan, NodeId node, Partition partition) {
  for (const Flow& flow : ListFlows(plan)) {
    if ((flow.source == node && partition != Partition::kIncoming) ||
        (flow.destination == node && partition != Partition::kOutgoing)) {
      return AttemptFailure{.failed_node = flow.destination, .reporting_node = flow.source};
    }
  }
  return std::nullopt;
}

// Runs a batch of 1,000 blocks in which each flow across the partition of one node times out.
BatchProgress RunPartitionedBatch(const RackGroup& racks, Partition partition, Strategy strategy,
                                  NodeId node) {
  constexpr Duration kConnectTimeout = 5s;
  const Topology topology = *BuildTopology({racks});
  const ReplicaPlacer placer(topology, {});
  std::vector<Block> blocks(1000);
  for (uint64_t seed = 0; seed < blocks.size(); ++seed) {
    blocks[seed] = {.length = kBlockLength, .holders = *placer.ChooseReplicas(seed, 1)};
  }
  const auto engine = *BatchEngine::Create(topology, blocks, {.batch = {.strategy = strategy}});
  std::multimap<TimePoint, std::pair<AttemptId, AttemptFailure>> failures;
  for (TimePoint now; now < TimePoint(1h) && !engine->is_finished(); now += kStep) {
    for (const Admission& admission : engine->Poll(now).admissions) {
      if (const auto failure = FindBrokenFlow(admission.plan, node, partition)) {
        failures.emplace(now + kConnectTimeout, std::pair(admission.attempt, *failure));
      } else {
        engine->CommitAttempt(admission.attempt);
      }
    }
    while (!failures.empty() && failures.begin()->first <= now) {
      const auto [attempt, failure] = failures.extract(failures.begin()).mapped();
      engine->FailAttempt(attempt, failure, now);
    }
  }
  return engine->GetProgress();
}

TEST_P(StrategyTest, PlansAroundANodeThatIsCutOffFromOtherNodes) {
  // The first two clusters have only one node more than a stripe needs.
  for (const auto& [rack_count, nodes_per_rack] : {std::pair(5, 3), {15, 1}, {4, 4}, {8, 3}}) {
    RackGroup racks = {.node_rate = 100e6, .uplink_rate = 100e6};
    racks.count = rack_count;
    racks.nodes_per_rack = nodes_per_rack;
    for (const Partition partition :
         {Partition::kOutgoing, Partition::kIncoming, Partition::kBothDirections}) {
      for (const NodeId node : {0, 13}) {
        const auto progress = RunPartitionedBatch(racks, partition, GetParam(), node);
        EXPECT_EQ(progress.committed_stripes, 100)
            << "rack_count=" << rack_count << " partition=" << static_cast<int>(partition)
            << " node=" << node << " failed_attempts=" << progress.failed_attempts;
      }
    }
  }
}

TEST(BatchEngineTest, RegroupsTheOtherBlocksOfRemovedOnes) {
  EngineDriver driver(500);
  driver.engine->SetPaused(true);
  for (BlockIndex index = 0; index < 10; ++index) driver.engine->RemoveBlock(index);
  driver.engine->SetPaused(false);
  driver.RunFor(1h);
  ASSERT_TRUE(driver.engine->is_finished());
  EXPECT_EQ(driver.archived_blocks.size(), 490);
  EXPECT_EQ(*driver.archived_blocks.begin(), 10);
  EXPECT_EQ(driver.CountSkipped("deleted"), 10);
}

TEST(BatchEngineTest, DeferredRegroupingLeavesOutTheBlocksRemovedMeanwhile) {
  EngineDriver driver(3000, {.defers_regrouping = true});
  for (BlockIndex index = 0; index < 1000; ++index) driver.engine->RemoveBlock(index);
  driver.RunFor(30s);
  ASSERT_FALSE(driver.regroupings.empty());
  EXPECT_FALSE(driver.engine->is_finished());
  const std::span<const BlockIndex> indexes = driver.regroupings.front()->indexes();
  const std::vector<BlockIndex> removed(indexes.begin(), indexes.begin() + 10);
  for (const BlockIndex index : removed) driver.engine->RemoveBlock(index);
  for (int step = 0; step < 100; ++step) {
    for (const auto& regrouping : std::exchange(driver.regroupings, {})) regrouping->Run();
    driver.RunFor(1s);
  }
  ASSERT_TRUE(driver.engine->is_finished());
  EXPECT_EQ(driver.archived_blocks.size(), 1990);
  for (const BlockIndex index : removed) EXPECT_FALSE(driver.archived_blocks.contains(index));
}

TEST(BatchEngineTest, StripesStayInOneGroupAndASkippedGroupHoldsUpNoOther) {
  constexpr uint8_t kGroupCount = 3;
  EngineDriver driver(3000, {}, kUnlimitedBytes, kGroupCount);
  driver.RunFor(2s);
  // Ten of each of two groups, so their other blocks are grouped again together.
  for (BlockIndex index = 0; index < 3000; ++index) {
    if (index % 300 < 2 && !driver.archived_blocks.contains(index))
      driver.engine->RemoveBlock(index);
  }
  driver.engine->SkipGroup(2);
  const size_t earlier_count = driver.admissions.size();
  driver.RunFor(1h);
  ASSERT_TRUE(driver.engine->is_finished());
  for (size_t position = 0; position < driver.admissions.size(); ++position) {
    const auto& members = driver.admissions[position].stripe.blocks;
    for (const BlockIndex index : members) ASSERT_EQ(index % kGroupCount, members[0] % kGroupCount);
    EXPECT_TRUE(position < earlier_count || members[0] % kGroupCount != 2);
  }
  const auto skipped_group_count = std::ranges::count_if(
      driver.archived_blocks, [](BlockIndex index) { return index % kGroupCount == 2; });
  EXPECT_EQ(skipped_group_count + driver.CountSkipped(kGroupDownReason), 1000);
  EXPECT_GE(driver.archived_blocks.size() - skipped_group_count, 1980);
}

TEST(BatchEngineTest, AvoidsANodeFromWhenItIsReportedDead) {
  EngineDriver driver(2000);
  driver.RunFor(1s);
  driver.admissions.clear();
  driver.engine->SetNodeState(3, {.alive = false});
  driver.RunFor(1h);
  EXPECT_EQ(driver.archived_blocks.size(), 2000);
  ASSERT_FALSE(driver.admissions.empty());
  for (const Admission& admission : driver.admissions) EXPECT_FALSE(UsesNode(admission, 3));
}

TEST(BatchEngineTest, WaitsForAStalledNodeAndThenPlansWithoutIt) {
  EngineDriver driver(3000);
  driver.RunFor(1s);
  driver.admissions.clear();
  driver.engine->SetNodeState(3, {.is_stalled = true});
  driver.RunFor(2s);
  EXPECT_TRUE(driver.engine->topology().node_state(3).alive);
  EXPECT_FALSE(driver.admissions.empty());
  driver.RunFor(1s);
  EXPECT_FALSE(driver.engine->topology().node_state(3).alive);
  for (const Admission& admission : driver.admissions) EXPECT_FALSE(UsesNode(admission, 3));
  driver.engine->SetNodeState(3, {});
  driver.RunFor(1h);
  EXPECT_TRUE(std::ranges::any_of(
      driver.admissions, [](const Admission& admission) { return UsesNode(admission, 3); }));
  EXPECT_EQ(driver.archived_blocks.size(), 3000);
  EXPECT_LE(driver.peak_cap_ratio, 1);
}

// Returns the flows of `admission` that enter or leave `rack`.
size_t CountCrossings(const Topology& topology, const Admission& admission, RackId rack) {
  return std::ranges::count_if(admission.flows, [&](const GrantedFlow& granted) {
    return CrossesUplink(topology, granted.flow, rack);
  });
}

TEST(BatchEngineTest, MovesWorkOffASlowRackUntilItRecovers) {
  EngineDriver driver(30'000);
  const auto measure_crossing_ratio = [&] {
    driver.RunFor(20s);
    driver.admissions.clear();
    driver.RunFor(20s);
    std::array<double, 2> counts{};
    for (const Admission& admission : driver.admissions) {
      for (const RackId rack : {0, 1})
        counts[rack] += static_cast<double>(CountCrossings(driver.topology, admission, rack));
    }
    return counts[0] / counts[1];
  };
  bool is_slow = true;
  driver.get_delivered_fraction = [&](const Admission& admission) {
    return is_slow && CountCrossings(driver.topology, admission, 0) > 0 ? 1.0 / 3 : 1.0;
  };
  EXPECT_LT(measure_crossing_ratio(), 0.55);
  EXPECT_NEAR(driver.engine->slowdowns().GetRackSlowdown(0), 3, 0.5);
  EXPECT_EQ(driver.engine->slowdowns().GetRackSlowdown(1), 1);
  is_slow = false;
  EXPECT_NEAR(measure_crossing_ratio(), 1, 0.2);
  EXPECT_LE(driver.peak_cap_ratio, 1);
}

TEST(BatchEngineTest, AdmitsByTheAchievedRateAndStartsNoHedgesWhileMachinesLimitTheBatch) {
  constexpr size_t kStripeCount = 3000;
  constexpr double kMaxStripesPerSecond = 100;
  EngineDriver driver(10 * kStripeCount);
  driver.topology =
      *BuildTopology({{.count = 8, .nodes_per_rack = 5, .node_rate = 1e9, .uplink_rate = 80e6}});
  driver.engine = *BatchEngine::Create(
      driver.topology, {driver.engine->blocks().begin(), driver.engine->blocks().end()}, {});
  driver.max_stripes_per_s = kMaxStripesPerSecond;
  driver.RunFor(15s);
  EXPECT_GT(driver.engine->slowdowns().GetClusterSlowdown(), 2);
  // By its links alone, the cluster would run over 400.
  EXPECT_LT(driver.engine->GetProgress().stripes_in_flight, 2 * kMaxStripesPerSecond);
  driver.RunFor(1h);
  EXPECT_LT(ToSeconds(driver.now - TimePoint()), 1.1 * kStripeCount / kMaxStripesPerSecond);
  EXPECT_LT(driver.admissions.size(), kStripeCount + 10);
  EXPECT_LE(driver.peak_cap_ratio, 1);
}

TEST(BatchEngineTest, FewHedgesStartWhileTheProcessorsOfSomeRacksLimitTheBatch) {
  constexpr size_t kStripeCount = 1200;
  constexpr int kRackCount = 16;
  EngineDriver driver(/*block_count=*/1);
  driver.topology = *BuildTopology(
      {{.count = kRackCount, .nodes_per_rack = 8, .node_rate = 1e9, .uplink_rate = 80e6}});
  driver.engine =
      *BatchEngine::Create(driver.topology, PlaceBlocks(driver.topology, 10 * kStripeCount), {});
  for (int rack = 0; rack < kRackCount; ++rack) {
    const double rank = rack / (kRackCount - 1.0);
    driver.rack_speeds.push_back(100 - (60 * rank * rank));
  }
  driver.RunFor(1h);
  EXPECT_EQ(driver.engine->GetProgress().committed_stripes, kStripeCount);
  // Without HedgeThrottle, 13% of the stripes get a hedge.
  EXPECT_LT(driver.admissions.size(), 1.05 * kStripeCount);
}

TEST(HedgeThrottleTest, LostHedgesLowerTheLimitAndWinningOnesRestoreIt) {
  HedgeThrottle throttle;
  throttle.RecordOutcome(/*has_hedge_won=*/true);
  EXPECT_EQ(throttle.GetLimit(/*attempt_count=*/128), 8);
  for (int index = 0; index < 7; ++index) throttle.RecordOutcome(/*has_hedge_won=*/false);
  EXPECT_EQ(throttle.GetLimit(/*attempt_count=*/128), 4);
  for (int index = 0; index < 4; ++index) throttle.RecordOutcome(/*has_hedge_won=*/true);
  EXPECT_EQ(throttle.GetLimit(/*attempt_count=*/128), 5);
}

// Runs a batch in which the first attempt hardly advances. `hedge_fails` makes its rivals fail.
std::unique_ptr<EngineDriver> RunWithCrawlingAttempt(bool hedge_fails) {
  auto driver = std::make_unique<EngineDriver>(300);
  driver->get_delivered_fraction = [](const Admission& admission) {
    return admission.attempt == 1 ? 0.002 : 1.0;
  };
  driver->should_fail = [&](const Admission& admission) {
    return hedge_fails && admission.attempt != 1 &&
           admission.stripe.blocks == driver->admissions.front().stripe.blocks;
  };
  driver->RunFor(1h);
  EXPECT_EQ(driver->archived_blocks.size(), 300);
  EXPECT_EQ(std::ranges::adjacent_find(driver->archived_blocks), driver->archived_blocks.end());
  EXPECT_EQ(driver->engine->GetProgress().committed_stripes, 30);
  EXPECT_EQ(driver->engine->GetProgress().stripes_in_flight, 0);
  EXPECT_LE(driver->peak_cap_ratio, 1);
  return driver;
}

TEST(BatchEngineTest, AHedgeEndsTheBatchBeforeACrawlingAttempt) {
  const auto driver = RunWithCrawlingAttempt(/*hedge_fails=*/false);
  EXPECT_LT(driver->now, TimePoint(30s));
  EXPECT_EQ(driver->engine->GetProgress().failed_attempts, 0);
}

TEST(BatchEngineTest, TheFirstAttemptCommitsIfItsHedgesFail) {
  const auto driver = RunWithCrawlingAttempt(/*hedge_fails=*/true);
  EXPECT_GT(driver->engine->GetProgress().failed_attempts, 0);
}

TEST(BatchEngineTest, GroupsWaitingStripesAgainWhenARackLags) {
  EngineOptions options;
  options.batch.striping.max_core_racks = 1;
  EngineDriver driver(6000, options);
  ASSERT_TRUE(driver.topology.SetRackShare(0, 0.03).ok());
  driver.engine->UpdateTopology(driver.topology);
  driver.RunFor(1h);
  EXPECT_EQ(std::set(driver.archived_blocks.begin(), driver.archived_blocks.end()).size(), 6000);
  EXPECT_EQ(driver.archived_blocks.size(), 6000);
  const auto count_stripes = [&](RackId rack) {
    return std::ranges::count(driver.admissions, rack, [](const Admission& admission) {
      return admission.stripe.source_rack;
    });
  };
  EXPECT_LT(2 * count_stripes(0), count_stripes(1));
}

TEST(BatchEngineTest, GroupsTheBlocksOfNodesThatAreExpectedBack) {
  EngineDriver driver(200);
  const std::vector<Block> blocks(driver.engine->blocks().begin(), driver.engine->blocks().end());
  const std::vector<NodeId> holders(blocks[0].holders.begin(), blocks[0].holders.end());
  Topology topology = driver.topology;
  for (const NodeId node : holders) topology.SetNodeState(node, {.alive = false});
  driver.engine = *BatchEngine::Create(topology, blocks, {.returning_nodes = holders});
  driver.RunFor(1s);
  driver.engine->UpdateTopology(driver.topology);
  driver.RunFor(1h);
  EXPECT_EQ(driver.archived_blocks.size(), 200);
}

TEST(BatchEngineTest, SkipsOnlyTheBlocksWithoutALiveReplica) {
  EngineDriver driver(201);
  for (const NodeId node : driver.engine->blocks()[0].holders) {
    driver.engine->SetNodeState(node, {.alive = false});
  }
  driver.RunFor(1h);
  ASSERT_TRUE(driver.engine->is_finished());
  EXPECT_EQ(driver.archived_blocks.size(), 200);
  EXPECT_EQ(driver.engine->GetSkipReason(0), GetSkipReasonName(SkipReason::kNoLiveReplica));
}

TEST(BatchEngineTest, ReservesDiskSpaceForTheAttemptsInFlight) {
  EngineDriver driver(1000, {}, kBlockLength);
  std::set<NodeId> parity_nodes;
  const Decisions decisions = driver.engine->Poll(driver.now);
  ASSERT_GT(decisions.admissions.size(), 1);
  for (const Admission& admission : decisions.admissions) {
    for (const PlanOutput& output : admission.plan.outputs) {
      EXPECT_TRUE(parity_nodes.insert(output.node).second);
    }
  }
}

TEST(BatchEngineTest, ReportsWhyFullDisksStopTheBatch) {
  EngineDriver driver(100, {}, 0);
  driver.RunFor(1h);
  ASSERT_TRUE(driver.engine->is_finished());
  EXPECT_EQ(driver.CountSkipped("failed"), 100);
  EXPECT_THAT(driver.engine->GetProgress().skipped.at(0).detail, HasSubstr("space"));
}

TEST(BatchEngineTest, BoundsTheAttemptsInFlight) {
  EngineDriver driver(300, {.max_attempts_in_flight = 2});
  driver.RunFor(1h);
  EXPECT_EQ(driver.archived_blocks.size(), 300);
  EXPECT_EQ(driver.engine->GetProgress().max_stripes_in_flight, 2);
}

TEST(BatchEngineTest, SendsParitiesToARackThatIsAddedWhileRunning) {
  EngineDriver driver(3000);
  driver.RunFor(1s);
  const RackId rack = *driver.topology.AddRack({.name = "new", .uplink_rate = 6e6});
  const NodeId node = *driver.topology.AddNode({.name = "new0", .rack = rack, .link_rate = 100e6});
  driver.SetShare(kDefaultLinkShare);
  driver.RunFor(1h);
  EXPECT_TRUE(std::ranges::any_of(
      driver.admissions, [&](const Admission& admission) { return UsesNode(admission, node); }));
  EXPECT_LE(driver.peak_cap_ratio, 1);
}

}  // namespace
}  // namespace stripeline
