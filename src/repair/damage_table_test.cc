#include "repair/damage_table.h"

#include <gmock/gmock.h>

#include <random>

#include "coding/reed_solomon.h"

namespace stripeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kNodeCount = 30;
constexpr uint64_t kLength = 100;

class DamageTableTest : public testing::Test {
 protected:
  DamageTableTest() {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      view_.add_nodes()->add_disks();
      view_.add_statuses()->set_alive(true);
    }
    UpdateNodes();
  }

  static proto::BlockRecord MakeBlock(uint64_t number, const std::vector<NodeId>& nodes) {
    proto::BlockRecord block;
    block.set_block_id(RawId{.high = number}.ToBytes());
    block.set_length(kLength);
    for (const NodeId node : nodes) {
      proto::BlockCopy& copy = *block.add_copies();
      copy.set_node_id(node);
      copy.set_state(proto::COPY_LIVE);
    }
    return block;
  }

  void AddBlock(uint64_t number, const std::vector<NodeId>& nodes) {
    groups_.push_back(ProtectionGroup::FromBlock(MakeBlock(number, nodes)));
  }

  // Piece i is on node first_node + i.
  void AddStripe(uint64_t number, NodeId first_node) {
    ProtectionGroup& group = groups_.emplace_back();
    group.stripe.emplace().set_stripe_id(RawId{.high = number}.ToBytes());
    for (NodeId index = 0; index < kStripePieceCount; ++index) {
      auto& piece = group.blocks.emplace_back(MakeBlock(0, {(first_node + index) % kNodeCount}));
      piece.set_stripe_id(group.id());
      piece.set_piece_index(index);
    }
  }

  // As the metadata service and the scanner would.
  void ScanNode(NodeId node) {
    proto::PlacementPage page;
    for (const ProtectionGroup& group : groups_) {
      for (const proto::BlockRecord& block : group.blocks) {
        if (std::ranges::count(block.copies(), node, &proto::BlockCopy::node_id) == 0) continue;
        AppendPlacement(block, /*stripe_has_spares=*/false, page);
      }
    }
    ASSERT_TRUE(VisitPlacements(page, [&](const auto& block) { table_.UpdateBlock(block); }).ok());
  }

  void UpdateNodes() {
    std::vector<bool> changed_nodes(kNodeCount);
    for (const NodeId node : assessor_.Update(view_, topology_, &topology_, now_)) {
      changed_nodes[node] = true;
    }
    for (size_t shard = 0; shard < DamageTable::kShardCount; ++shard) {
      table_.ReassessShard(shard, changed_nodes);
    }
  }

  void SetAlive(NodeId node, bool is_alive) {
    view_.mutable_statuses(static_cast<int>(node))->set_alive(is_alive);
    topology_.SetNodeState(node, {.alive = is_alive});
    UpdateNodes();
    if (!is_alive) ScanNode(node);
  }

  void AdvanceTime(Duration duration) {
    now_ += duration;
    UpdateNodes();
  }

  void ExpireAll() {
    for (size_t shard = 0; shard < DamageTable::kShardCount; ++shard) table_.ExpireShard(shard);
  }

  // Starts every turn, and returns the numbers of their groups.
  std::vector<uint64_t> StartTurns(bool allows_unreadable = true) {
    std::vector<uint64_t> numbers;
    while (const auto turn = table_.FindNextTurn(allows_unreadable, now_)) {
      table_.StartTurn(*turn);
      numbers.push_back(turn->id.high);
    }
    return numbers;
  }

  Topology topology_ =
      BuildTopology({{.count = kNodeCount, .nodes_per_rack = 1, .node_rate = 1, .uplink_rate = 1}})
          .value();
  proto::ClusterView view_;
  std::vector<ProtectionGroup> groups_;
  DamageAssessor assessor_{{30s, 2min, 10min}};
  DamageTable table_{assessor_};
  TimePoint now_;
};

TEST_F(DamageTableTest, CountsAtOnceAndQueuesAfterTheDelayOfTheMargin) {
  AddBlock(1, {0, 20, 21});
  AddStripe(2, 0);
  SetAlive(0, false);
  EXPECT_EQ(table_.counts().degraded.block_count, 1);
  EXPECT_EQ(table_.counts().degraded.stripe_count, 1);
  EXPECT_EQ(table_.counts().degraded.missing_bytes, 2 * kLength);
  AdvanceTime(119s);
  EXPECT_THAT(StartTurns(), IsEmpty());
  AdvanceTime(1s);
  EXPECT_THAT(StartTurns(), ElementsAre(1));
  AdvanceTime(8min);
  EXPECT_THAT(StartTurns(), ElementsAre(2));
}

TEST_F(DamageTableTest, ASecondFailureMovesItsGroupsToTheFront) {
  AddBlock(1, {0, 20, 21});
  AddBlock(2, {0, 22, 23});
  AddStripe(3, 0);
  for (const NodeId node : {0, 1, 2, 3}) SetAlive(node, false);
  AdvanceTime(10min);
  SetAlive(22, false);
  SetAlive(4, false);
  EXPECT_EQ(table_.counts().without_margin.block_count, 1);
  EXPECT_EQ(table_.counts().unreadable.stripe_count, 1);
  EXPECT_THAT(StartTurns(/*allows_unreadable=*/false), ElementsAre(2, 1));
  EXPECT_THAT(StartTurns(), ElementsAre(3));
}

TEST_F(DamageTableTest, ANodeThatReturnsLeavesNothingBehind) {
  AddStripe(1, 0);
  SetAlive(0, false);
  AdvanceTime(10min);
  SetAlive(0, true);
  EXPECT_EQ(table_.size() + table_.queued_count() + table_.counts().degraded.missing_bytes, 0);
}

TEST_F(DamageTableTest, ARepairCountsAsProgressAndEndsTheEntry) {
  AddBlock(1, {0, 1, 2});
  SetAlive(0, false);
  AdvanceTime(10min);
  EXPECT_THAT(StartTurns(), ElementsAre(1));
  table_.UpdateGroup(ProtectionGroup::FromBlock(MakeBlock(1, {3, 1, 2})));
  table_.FinishTurn({.high = 1}, /*has_succeeded=*/true, now_);
  EXPECT_EQ(table_.counts().rebuilt_bytes, kLength);
  EXPECT_EQ(table_.size(), 0);
}

TEST_F(DamageTableTest, AFailedTurnIsRepeatedAfterABackoffOrAFurtherLoss) {
  AddBlock(1, {0, 1, 2});
  SetAlive(0, false);
  AdvanceTime(10min);
  EXPECT_THAT(StartTurns(), ElementsAre(1));
  for (const Duration backoff : {1s, 2s, 4s, 8s, 16s, 30s, 30s, 30s}) {
    table_.FinishTurn({.high = 1}, /*has_succeeded=*/false, now_);
    AdvanceTime(backoff - 1ms);
    ScanNode(0);
    EXPECT_THAT(StartTurns(), IsEmpty());
    AdvanceTime(1ms);
    EXPECT_THAT(StartTurns(), ElementsAre(1));
  }
  table_.FinishTurn({.high = 1}, /*has_succeeded=*/false, now_);
  SetAlive(1, false);
  EXPECT_THAT(StartTurns(), ElementsAre(1));
}

TEST_F(DamageTableTest, ARunningGroupIsNotQueuedAgain) {
  AddBlock(1, {0, 1, 2});
  SetAlive(0, false);
  AdvanceTime(10min);
  EXPECT_THAT(StartTurns(), ElementsAre(1));
  table_.RequeueTurn({.high = 1});
  EXPECT_THAT(StartTurns(), ElementsAre(1));
  SetAlive(1, false);
  EXPECT_THAT(StartTurns(), IsEmpty());
  table_.FinishTurn({.high = 1}, /*has_succeeded=*/true, now_);
  EXPECT_THAT(StartTurns(), IsEmpty());
  ScanNode(0);
  EXPECT_THAT(StartTurns(), ElementsAre(1));
}

TEST_F(DamageTableTest, ARoundForgetsDeletedBlocks) {
  AddBlock(1, {0, 1, 2});
  AddBlock(2, {0, 1, 2});
  SetAlive(0, false);
  ExpireAll();
  groups_.pop_back();
  ScanNode(0);
  ExpireAll();
  EXPECT_EQ(table_.counts().degraded.block_count, 1);
  EXPECT_EQ(table_.size(), 1);
}

TEST_F(DamageTableTest, ARequestedTurnFollowsRepairsAndLastsUntilItSucceeds) {
  table_.RequestTurn({.rank = DamageTable::kLowestPriorityRank, .id = {.high = 1}});
  AddStripe(2, 0);
  SetAlive(0, false);
  AdvanceTime(10min);
  EXPECT_THAT(StartTurns(), ElementsAre(2, 1));
  table_.FinishTurn({.high = 1}, /*has_succeeded=*/false, now_);
  AdvanceTime(1s);
  EXPECT_THAT(StartTurns(), ElementsAre(1));
  EXPECT_EQ(table_.requested_count(), 1);
  table_.FinishTurn({.high = 1}, /*has_succeeded=*/true, now_);
  EXPECT_EQ(table_.requested_count(), 0);
  EXPECT_EQ(table_.size(), 1);
}

TEST_F(DamageTableTest, ADrainIsDueAtOnceAndIsNoDamage) {
  AddStripe(1, 0);
  view_.mutable_nodes(3)->set_mode(proto::NODE_DRAINING);
  UpdateNodes();
  ScanNode(3);
  EXPECT_EQ(table_.counts().draining_bytes, kLength);
  EXPECT_EQ(table_.counts().degraded.stripe_count, 0);
  EXPECT_THAT(StartTurns(), ElementsAre(1));
}

TEST_F(DamageTableTest, JoinedScansAgreeWithWholeRecords) {
  std::seed_seq seed{1};
  std::mt19937 random(seed);
  const auto draw_node = [&] { return static_cast<NodeId>(random() % kNodeCount); };
  for (uint64_t number = 0; number < 100; ++number) {
    const NodeId node = draw_node();
    AddStripe(2 * number, node);
    AddBlock((2 * number) + 1, {node, (node + 1) % kNodeCount, (node + 7) % kNodeCount});
  }
  for (int step = 0; step < 300; ++step) {
    SetAlive(draw_node(), random() % 4 != 0);
    std::array<uint64_t, 3> expected_counts{};  // Unreadable, without margin, degraded.
    for (const ProtectionGroup& group : groups_) {
      const int margin = GetLossMargin(group, topology_);
      expected_counts[0] += margin < 0 ? 1 : 0;
      expected_counts[1] += margin == 0 ? 1 : 0;
      expected_counts[2] += margin >= 0 && margin < (group.stripe ? 4 : 2) ? 1 : 0;
    }
    const auto sum = [](const auto& counts) { return counts.block_count + counts.stripe_count; };
    const DamageCounts& counts = table_.counts();
    ASSERT_THAT(expected_counts, ElementsAre(sum(counts.unreadable), sum(counts.without_margin),
                                             sum(counts.degraded)));
  }
}

}  // namespace
}  // namespace stripeline
