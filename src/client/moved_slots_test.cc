#include "client/moved_slots.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace stripeline {
namespace {

using testing::ElementsAre;

std::string EncodeRange(SlotIndex begin, SlotIndex end) {
  return SlotSet::Select([&](SlotIndex slot) { return slot >= begin && slot < end; }).Encode();
}

TEST(SlotCoverageTest, ARootWithoutASlotSetCoversAll) {
  SlotCoverage coverage;
  EXPECT_FALSE(coverage.IsComplete());
  coverage.AddAnswer(kRootGroup, "");
  EXPECT_TRUE(coverage.IsComplete());
  coverage.AddAnswer(1, "");
  EXPECT_TRUE(coverage.IsComplete());
}

TEST(SlotCoverageTest, FindsSlotsThatMoveBetweenAnswers) {
  SlotCoverage coverage;
  coverage.AddAnswer(kRootGroup, EncodeRange(0, 100));
  EXPECT_FALSE(coverage.IsComplete());
  coverage.AddAnswer(1, EncodeRange(101, 200));
  coverage.AddAnswer(2, EncodeRange(199, kSlotCount));
  EXPECT_THAT(coverage.ListDoubtfulSlots(), ElementsAre(100, 199));
  coverage.AddAnswer(kRootGroup, EncodeRange(1, 100));
  EXPECT_THAT(coverage.ListDoubtfulSlots(), ElementsAre(0, 100, 199));
}

TEST(MovedSlotsTest, OnlyTheMapOfANewClusterHasNoMovedSlot) {
  EXPECT_FALSE(HaveSlotsMoved(proto::SlotMap()));
  EXPECT_FALSE(HaveSlotsMoved(MakeEvenSlotMap(1)));
  proto::SlotMap emptied = MakeEvenSlotMap(2);
  emptied.add_data_groups(1);
  EXPECT_FALSE(HaveSlotsMoved(emptied));
  emptied.add_data_groups(2);
  EXPECT_TRUE(HaveSlotsMoved(emptied));
  proto::SlotMap map = MakeEvenSlotMap(3);
  EXPECT_FALSE(HaveSlotsMoved(map));
  map.set_groups(0, 1);
  EXPECT_TRUE(HaveSlotsMoved(map));
}

}  // namespace
}  // namespace stripeline
