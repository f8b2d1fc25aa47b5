// Property tests: random valid plans, compiled and run by real nodes over TLS.

#include <gtest/gtest.h>

#include <numeric>

#include "node/node_cluster_test_support.h"
#include "placement/random.h"
#include "planning/chain.h"
#include "planning/plan_flows.h"
#include "planning/plan_validator.h"
#include "planning/recombination.h"
#include "tests/support/random_plan.h"
#include "tests/support/reference_encoder.h"

namespace stripeline {
namespace {

constexpr uint64_t kFastRate = 1'000'000'000;
constexpr int kRackCount = 6;
constexpr int kNodesPerRack = 3;
constexpr int kNodeCount = kRackCount * kNodesPerRack;
constexpr std::array<uint64_t, 9> kLengths = {0, 1, 63, 65, 4095, 4097, 16'384, 131'073, 300'001};

class PlanExecutionTest : public testing::Test {
 protected:
  explicit PlanExecutionTest(size_t extra_task_loop_count = 0)
      : cluster_(kNodeCount, {.bytes_per_s_per_task_loop = 1}, std::nullopt,
                 extra_task_loop_count) {}

  // Stores blocks of the given lengths on random nodes, and draws a plan for them.
  void PrepareStripe(const std::function<uint64_t()>& draw_length, uint64_t seed) {
    SeededRandom random(seed);
    std::vector<NodeId> nodes(kNodeCount);
    std::iota(nodes.begin(), nodes.end(), 0);
    StripeBlocks blocks;
    for (Block& block : blocks) {
      random.Shuffle(nodes);
      block = {.length = static_cast<uint32_t>(draw_length()),
               .holders = {nodes[0], nodes[1], nodes[2]}};
    }
    PreparePlan(GenerateRandomPlan(topology_, blocks, seed).value(), random);
  }

  // The same with a recombined plan. Rack 0 holds all blocks, and only its uplink is expensive.
  void PrepareRecombinedStripe(const std::function<uint64_t()>& draw_length, uint64_t seed) {
    SeededRandom random(seed);
    std::array<RackId, kStripeBlockCount> partners = {1, 1, 1, 2, 2, 2, 3, 4, 1, 2};
    if (seed % 2 == 0) partners[8] = partners[9] = 3;
    random.Shuffle(partners);
    const auto draw_node = [&](RackId rack) {
      return topology_.nodes_in_rack(rack)[random.DrawIndex(kNodesPerRack)];
    };
    StripeBlocks blocks;
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      blocks[input] = {.length = static_cast<uint32_t>(draw_length()),
                       .holders = {draw_node(0), draw_node(partners[input]), kNoNode}};
    }
    std::vector<double> prices(topology_.link_id_limit());
    for (const LinkId link : topology_.links()) {
      prices[link] = (IsUplink(link) ? 10 : 0) + random.DrawFraction();
    }
    prices[GetUplinkOut(0)] = 1000;
    const PlanningContext context{.topology = &topology_, .prices = prices};
    StripeProblem problem(blocks, context, true, seed);
    const EncoderCandidates racks = ListEncoderCandidates(problem);
    const auto& source = *std::ranges::find(racks, kAllInputs, &EncoderCandidate::rack_inputs);
    const Plan plan = BuildRecombinedSteps(problem, racks, source).value_or(Plan());
    ASSERT_TRUE(GetPlanShape(plan).is_recombined);
    PreparePlan(PlacePlanPieces(problem, plan).value(), random);
  }

  void PreparePlan(Plan plan, SeededRandom& random) {
    plan_ = std::move(plan);
    EXPECT_EQ(ValidatePlan(plan_, topology_), absl::OkStatus());
    std::vector<std::string> contents;
    for (const PlanInput& input : plan_.inputs) {
      contents.push_back(MakeRandomBytes(input.length, random.DrawBits()));
    }
    pieces_ = EncodeWithIsal(contents);
    bindings_ = cluster_.StoreInputs(plan_, contents);
    requests_ = NodeCluster::CompileRequests(plan_, bindings_, kFastRate);
  }

  // Returns the reported fingerprints by copy ID.
  std::map<std::string, std::string> RunRequests() {
    std::map<std::string, std::string> fingerprints;
    for (const auto& [node, response] : cluster_.Run(cluster_.RunTasks(requests_))) {
      EXPECT_FALSE(response.has_failure()) << response.DebugString();
      for (const auto& report : response.reports()) {
        fingerprints[report.copy_id()] = report.fingerprint();
      }
    }
    return fingerprints;
  }

  CopyId GetPieceCopyId(size_t piece) const {
    if (piece >= kDataPieceCount) return bindings_.outputs[piece - kDataPieceCount].copy_id;
    if (plan_.kept[piece].is_move()) return bindings_.inputs[piece].move_copy_id;
    const ReplicaNodes& holders = plan_.inputs[piece].holders;
    return bindings_.inputs[piece]
        .copy_ids[std::ranges::find(holders, plan_.kept[piece].node) - holders.begin()];
  }

  // Runs the tasks and applies the check that precedes a commit.
  absl::Status RunAndVerify() {
    std::map<std::string, std::string> reported = RunRequests();
    EXPECT_EQ(reported.size(), kStripePieceCount);
    std::vector<std::string_view> fingerprints;
    fingerprints.reserve(kStripePieceCount);
    for (size_t piece = 0; piece < kStripePieceCount; ++piece) {
      fingerprints.push_back(reported[GetPieceCopyId(piece).ToBytes()]);
    }
    return VerifyStripeFingerprints(fingerprints);
  }

  void ExpectOutputsEqualPieces() {
    for (size_t index = 0; index < plan_.outputs.size(); ++index) {
      const PlanOutput& output = plan_.outputs[index];
      const OutputBinding& binding = bindings_.outputs[index];
      const auto stored =
          cluster_.ReadCopy(output.node, binding.copy_id, binding.block_id, output.length);
      ASSERT_TRUE(stored.ok()) << stored.status();
      EXPECT_TRUE(*stored == pieces_[output.piece_index]) << FormatPlan(plan_, topology_);
    }
  }

  // Breaks all connections once the nodes have received `byte_count` more bytes.
  Task<void> BreakFlowsAfter(double byte_count) {
    const auto get_received_bytes = [this] {
      return cluster_.SumOverNodes(
          [](const NodeMetrics& metrics) { return metrics.archival.received_bytes.Value(); });
    };
    const double end_bytes = get_received_bytes() + byte_count;
    while (get_received_bytes() < end_bytes) co_await Sleep(0s);
    NodeCluster::BreakFlowConnections();
  }

  // Applies `plant_fault` to one random fold of a local replica, in each of several stripes.
  void ExpectFaultBlocksCommit(const std::function<void(proto::TaskStep&, int)>& plant_fault) {
    for (uint64_t seed = 0; seed < 5; ++seed) {
      PrepareStripe([] { return 20'000; }, seed);
      std::vector<std::pair<proto::TaskStep*, int>> folds;
      for (auto& [node, request] : requests_) {
        for (proto::TaskStep& step : *request.mutable_task()->mutable_steps()) {
          for (int input = 0; input < step.inputs_size(); ++input) {
            if (!step.inputs(input).has_flow() && !step.inputs(input).coefficients().empty()) {
              folds.emplace_back(&step, input);
            }
          }
        }
      }
      const auto [step, input] = folds[SeededRandom(seed).DrawIndex(folds.size())];
      plant_fault(*step, input);
      EXPECT_TRUE(absl::IsDataLoss(RunAndVerify())) << "seed=" << seed;
    }
  }

  const Topology topology_ =
      BuildTopology({{kRackCount, kNodesPerRack, /*node_rate=*/1e9, /*uplink_rate=*/1e9}}).value();
  NodeCluster cluster_;
  Plan plan_;
  std::vector<std::string> pieces_;
  PlanBindings bindings_;
  TaskRequests requests_;
};

TEST_F(PlanExecutionTest, ParitiesAreExactIfAllConnectionsBreakAtAnyTime) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SeededRandom random(seed);
    PrepareStripe([&] { return 1 + random.DrawIndex(seed % 2 == 0 ? 30'000 : 700'000); }, seed);
    double flow_bytes = 0;
    for (const Flow& flow : ListFlows(plan_)) flow_bytes += static_cast<double>(flow.bytes);
    Spawn(cluster_.context(0).executors.task, BreakFlowsAfter(random.DrawFraction() * flow_bytes));
    ASSERT_EQ(RunAndVerify(), absl::OkStatus()) << "seed=" << seed;
    ExpectOutputsEqualPieces();
  }
  EXPECT_GT(cluster_.SumOverNodes(
                [](const NodeMetrics& metrics) { return metrics.flow_reconnections.Value(); }),
            0);
}

class SeveralTaskLoopsTest : public PlanExecutionTest {
 protected:
  SeveralTaskLoopsTest() : PlanExecutionTest(/*extra_task_loop_count=*/2) {}
};

TEST_F(SeveralTaskLoopsTest, TasksFinishOrAreCancelledOnEveryLoop) {
  constexpr uint64_t kHeldRunCount = 5;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    // Only a node that has moved bytes uses further loops, and only if its first has tasks.
    cluster_.Run(Sleep(150ms));
    PrepareStripe([] { return 500'000; }, seed);
    std::vector<TaskRequests> held_runs;
    for (uint64_t run = 0; run < kHeldRunCount + seed; ++run) {
      PlanBindings bindings = bindings_;
      for (OutputBinding& output : bindings.outputs) output.copy_id = CopyId::Generate();
      for (InputBinding& input : bindings.inputs) input.move_copy_id = CopyId::Generate();
      held_runs.push_back(NodeCluster::CompileRequests(plan_, bindings, /*wire_bytes_per_s=*/0));
      Spawn(cluster_.context(0).executors.task,
            [this, requests = held_runs.back()]() -> Task<void> {
              co_await cluster_.RunTasks(requests);
            });
    }
    ASSERT_EQ(RunAndVerify(), absl::OkStatus()) << "seed=" << seed;
    ExpectOutputsEqualPieces();
    for (const TaskRequests& requests : held_runs) {
      for (const auto& [node, request] : requests)
        cluster_.Run(cluster_.Cancel(node, request.task_id()));
    }
    ASSERT_TRUE(cluster_.Run(NodeCluster::WaitUntil([this] {
      return cluster_.SumOverNodes(
                 [](const NodeMetrics& metrics) { return metrics.running_tasks.Value(); }) == 0;
    })));
  }
}

TEST_F(PlanExecutionTest, BlocksOfOneShortLengthGiveThePlainEncoding) {
  for (const uint64_t length : {0, 1, 63, 64, 65, 4096}) {
    PrepareStripe([&] { return length; }, length);
    EXPECT_TRUE(RunAndVerify().ok()) << "length=" << length;
    ExpectOutputsEqualPieces();
  }
}

TEST_F(PlanExecutionTest, AnyPlanOverUnequalBlocksGivesThePlainEncoding) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SeededRandom random(seed);
    PrepareStripe([&] { return kLengths[random.DrawIndex(kLengths.size())]; }, seed);
    EXPECT_TRUE(RunAndVerify().ok()) << "seed=" << seed;
    ExpectOutputsEqualPieces();
  }
}

TEST_F(PlanExecutionTest, BlocksLongerThanEveryBufferDoNotDeadlock) {
  PrepareStripe([] { return 6 * kMiB + 1; }, 1);
  EXPECT_TRUE(RunAndVerify().ok());
  ExpectOutputsEqualPieces();
}

TEST_F(PlanExecutionTest, ARecombinedPlanOverUnequalBlocksGivesThePlainEncoding) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SeededRandom random(seed);
    PrepareRecombinedStripe([&] { return kLengths[random.DrawIndex(kLengths.size())]; }, seed);
    EXPECT_TRUE(RunAndVerify().ok()) << "seed=" << seed;
    ExpectOutputsEqualPieces();
  }
}

TEST_F(PlanExecutionTest, TwoFlowsToARelayDoNotDeadlock) {
  PrepareRecombinedStripe([] { return 6 * kMiB + 1; }, 1);
  EXPECT_TRUE(RunAndVerify().ok());
  ExpectOutputsEqualPieces();
}

TEST_F(PlanExecutionTest, AWrongCoefficientOnTheRelayBlocksTheCommit) {
  for (uint64_t row = 0; row < 3; ++row) {
    PrepareRecombinedStripe([] { return 20'000; }, row);
    const NodeId relay = std::ranges::find(plan_.steps, 0, &PlanStep::local_inputs)->node;
    auto& steps = *requests_[relay].mutable_task()->mutable_steps();
    const auto step = std::ranges::find(steps, 3, &proto::TaskStep::row_count);
    step->mutable_inputs(0)->mutable_coefficients()->at(row) ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(RunAndVerify())) << "row=" << row;
  }
}

TEST_F(PlanExecutionTest, ASkippedFoldBlocksTheCommit) {
  ExpectFaultBlocksCommit(
      [](proto::TaskStep& step, int input) { step.mutable_inputs()->DeleteSubrange(input, 1); });
}

TEST_F(PlanExecutionTest, ADoubledFoldBlocksTheCommit) {
  ExpectFaultBlocksCommit(
      [](proto::TaskStep& step, int input) { *step.add_inputs() = step.inputs(input); });
}

TEST_F(PlanExecutionTest, AWrongCoefficientBlocksTheCommit) {
  ExpectFaultBlocksCommit([](proto::TaskStep& step, int input) {
    step.mutable_inputs(input)->mutable_coefficients()->back() ^= 1;
  });
}

TEST_F(PlanExecutionTest, ADecodeChainRebuildsShortAndLongPieces) {
  std::vector<std::string> blocks;
  blocks.reserve(kDataPieceCount);
  for (size_t index = 0; index < kDataPieceCount; ++index) {
    blocks.push_back(MakeRandomBytes(index * 9001, index));
  }
  pieces_ = EncodeWithIsal(blocks);
  plan_ = {.kind = PlanKind::kDecode};
  Chain chain{.rows = 0b1111, .end = pieces_.back().size()};
  std::vector<std::string> contents;
  for (uint8_t piece = 0; piece < kStripePieceCount; ++piece) {
    if (piece == 0 || piece == 1 || piece == 9 || piece == 12) {
      plan_.outputs.push_back({piece, pieces_[piece].size(), piece});
      continue;
    }
    chain.hops.push_back(
        {.node = piece, .local_inputs = static_cast<InputMask>(1U << plan_.inputs.size())});
    plan_.inputs.push_back({piece, pieces_[piece].size(), {piece, kNoNode, kNoNode}});
    contents.push_back(pieces_[piece]);
  }
  AppendChain(chain, plan_);
  bindings_ = cluster_.StoreInputs(plan_, contents);
  requests_ = NodeCluster::CompileRequests(plan_, bindings_, kFastRate);
  EXPECT_EQ(RunRequests().size(), 4);
  ExpectOutputsEqualPieces();
}

}  // namespace
}  // namespace stripeline
