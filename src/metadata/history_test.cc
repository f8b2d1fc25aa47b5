#include "metadata/history.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

proto::HistoryMark MakeMark(const std::string& branch_id, uint64_t index) {
  proto::HistoryMark mark;
  mark.set_branch_id(branch_id);
  mark.set_index(index);
  return mark;
}

TEST(HistoryTest, ALongerLogDoesNotHideARollback) {
  MemoryKeyValueStore state;
  StartBranch(state, 0, "a");
  StartBranch(state, 10, "b");
  StartBranch(state, 20, "c");
  for (const auto& mark :
       {proto::HistoryMark(), MakeMark("a", 10), MakeMark("b", 20), MakeMark("c", 1000)}) {
    EXPECT_EQ(GetMarkState(state, 1000, mark), MarkState::kContained) << mark.DebugString();
  }
  for (const auto& mark :
       {MakeMark("a", 11), MakeMark("b", 21), MakeMark("c", 1001), MakeMark("other", 21)}) {
    EXPECT_EQ(GetMarkState(state, 1000, mark), MarkState::kLost) << mark.DebugString();
  }
}

TEST(HistoryTest, EachLostBranchFreezesDeletesOnce) {
  MemoryKeyValueStore state;
  StartBranch(state, 0, "a");
  StartBranch(state, 10, "b");
  EXPECT_TRUE(RecordLoss(state, 15, MakeMark("a", 12), "first"));
  EXPECT_FALSE(RecordLoss(state, 15, MakeMark("a", 13), "unused"));
  EXPECT_EQ(state.Get(kDeletesFrozenKey), "first");
  EXPECT_EQ(GetMarkState(state, 15, MakeMark("a", 13)), MarkState::kLossRecorded);
  EXPECT_EQ(GetMarkState(state, 15, MakeMark("a", 10)), MarkState::kContained);

  // The loss stays visible after the log has passed the mark's index.
  EXPECT_TRUE(RecordLoss(state, 15, MakeMark("b", 30), "second"));
  EXPECT_EQ(state.Get(kDeletesFrozenKey), "second");
  EXPECT_EQ(GetMarkState(state, 40, MakeMark("b", 30)), MarkState::kLossRecorded);
}

TEST(HistoryTest, AForcedRecoveryCoversOnlyTheBranchThatItEnds) {
  MemoryKeyValueStore state;
  StartBranch(state, 0, "a");
  StartRecoveredBranch(state, 15, "b");
  EXPECT_EQ(state.Get(kDeletesFrozenKey), "b");
  EXPECT_EQ(GetMarkState(state, 20, MakeMark("a", 15)), MarkState::kContained);
  EXPECT_EQ(GetMarkState(state, 20, MakeMark("a", 16)), MarkState::kLossRecorded);
  EXPECT_FALSE(RecordLoss(state, 20, MakeMark("a", 16), "unused"));
  EXPECT_TRUE(RecordLoss(state, 20, MakeMark("other", 16), "second"));
  EXPECT_EQ(state.Get(kDeletesFrozenKey), "second");
}

TEST(HistoryTest, AClientKeepsAMarkUntilMetaHasCheckedIt) {
  proto::HistoryMark known = MakeMark("a", 20);
  const auto receive = [&](const proto::HistoryMark& sent, const proto::HistoryMark& received) {
    proto::MetaResponse response;
    *response.mutable_mark() = received;
    UpdateKnownMark(sent, response, known);
    return known.branch_id() + std::to_string(known.index());
  };
  EXPECT_EQ(receive(MakeMark("a", 5), MakeMark("a", 19)), "a20");
  EXPECT_EQ(receive(MakeMark("a", 5), MakeMark("a", 21)), "a21");
  EXPECT_EQ(receive(MakeMark("a", 5), MakeMark("b", 30)), "a21");
  EXPECT_EQ(receive(MakeMark("a", 21), MakeMark("b", 11)), "b11");
}

}  // namespace
}  // namespace stripeline
