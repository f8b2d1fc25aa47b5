#include "repair/slot_reuse.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/units.h"
#include "coding/reed_solomon.h"
#include "metadata/blocks.h"

namespace stripeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kNodesPerRack = 6;

class SlotReuseTest : public testing::Test {
 protected:
  // Data block i is in rack i / 2, on its node `first_node` + i % 2. Parity r is in rack r.
  ProtectionGroup& AddStripe(const std::string& id, const std::set<int>& deleted_indexes,
                             NodeId first_node = 0, uint64_t length = kMiB) {
    ProtectionGroup& group =
        stripes_.emplace_back(ProtectionGroup{.stripe = proto::StripeRecord()});
    group.stripe->set_stripe_id(id);
    group.stripe->set_data_bytes(kDataPieceCount * length);
    group.stripe->set_parity_length(length);
    group.stripe->set_deleted_bytes(deleted_indexes.size() * length);
    for (int index = 0; index < kStripePieceCount; ++index) {
      proto::BlockRecord& block = group.blocks.emplace_back();
      block.set_block_id(absl::StrCat(id, index));
      block.set_stripe_id(id);
      block.set_piece_index(index);
      block.set_length(length);
      block.set_deleted(deleted_indexes.contains(index));
      if (block.deleted()) metadata::CountDeletedBlock(*group.stripe, block);
      proto::BlockCopy& copy = *block.add_copies();
      copy.set_state(proto::COPY_LIVE);
      copy.set_node_id(index < kDataPieceCount
                           ? (index / 2 * kNodesPerRack) + first_node + (index % 2)
                           : ((index - kDataPieceCount) * kNodesPerRack) + 5);
    }
    return group;
  }

  // Returns "source>slot" for each assignment, with a block's name for a slot.
  std::vector<std::string> ListAssignments() const {
    std::vector<std::string> assignments;
    for (const SlotReuse& update : PlanSlotReuse(stripes_, policy_, topology_, 4)) {
      for (const SlotAssignment& slot : update.slots) {
        assignments.push_back(absl::StrCat(slot.source_block_id, ">", update.stripe->id(),
                                           static_cast<int>(slot.piece_index)));
      }
    }
    return assignments;
  }

  Topology topology_ = *BuildTopology(
      {{.count = 5, .nodes_per_rack = kNodesPerRack, .node_rate = 1e8, .uplink_rate = 1e7}});
  CompactionPolicy policy_;
  std::vector<ProtectionGroup> stripes_;
};

TEST_F(SlotReuseTest, ABlockTakesASlotOfItsRackOnAFreeNode) {
  AddStripe("a", {1});  // Node 0 holds a0.
  AddStripe("b", {0});
  AddStripe("c", {4});
  AddStripe("donor", {1, 2, 3, 4, 5, 6, 7, 8});
  EXPECT_THAT(ListAssignments(), ElementsAre("donor0>b0"));
}

TEST_F(SlotReuseTest, AStripeWithFewDeletedBlocksDonatesAllOrNone) {
  AddStripe("donor", {0, 1, 2}, /*first_node=*/2);
  for (int index = 3; index < 9; ++index) AddStripe(std::string(1, 'a' + index), {index});
  EXPECT_THAT(ListAssignments(), IsEmpty());
  AddStripe("j", {9});
  EXPECT_THAT(ListAssignments(),
              testing::AllOf(testing::SizeIs(7), testing::Each(testing::StartsWith("donor"))));
}

TEST_F(SlotReuseTest, AStripeThatCouldLaterReceiveBlocksDoesNotDonateSome) {
  policy_.threshold = 0.25;
  AddStripe("a", {0, 1});
  ProtectionGroup& sparse = AddStripe("sparse", {9}, /*first_node=*/2);
  sparse.stripe->set_deleted_bytes(3 * kMiB);
  EXPECT_THAT(ListAssignments(), IsEmpty());
}

TEST_F(SlotReuseTest, TheThresholdLengthsAndNodeStatesExcludeSlots) {
  AddStripe("a", {0});
  AddStripe("long", {1, 2, 3, 4, 5, 6, 7, 8, 9}, 2, 2 * kMiB);
  AddStripe("short", {1, 2, 3, 4, 5, 6, 7, 8, 9}, 2, kMiB / 3);
  EXPECT_THAT(ListAssignments(), IsEmpty());
  AddStripe("donor", {1, 2, 3, 4, 5, 6, 7, 8, 9}, 2);
  EXPECT_THAT(ListAssignments(), ElementsAre("donor0>a0"));
  policy_.threshold = 0.3;
  EXPECT_THAT(ListAssignments(), IsEmpty());
  policy_.threshold = 0.2;
  for (const NodeState& state : {NodeState{.alive = false}, NodeState{.draining = true}}) {
    topology_.SetNodeState(4 * kNodesPerRack, state);
    EXPECT_THAT(ListAssignments(), IsEmpty());
  }
}

TEST_F(SlotReuseTest, AnUpdateAlsoShortensTheStripesOwnSparseBlocks) {
  ProtectionGroup& stripe = AddStripe("a", {0});
  stripe.blocks[5].set_deleted_bytes(kMiB / 3);
  stripe.blocks[6].set_deleted_bytes(kMiB / 20);
  AddStripe("donor", {1, 2, 3, 4, 5, 6, 7, 8, 9});
  EXPECT_THAT(ListAssignments(), ElementsAre("donor0>a0", "a5>a5"));
}

}  // namespace
}  // namespace stripeline
