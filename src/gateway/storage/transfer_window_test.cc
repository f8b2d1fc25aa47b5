#include "gateway/storage/transfer_window.h"

#include <gtest/gtest.h>

#include <vector>

namespace stripeline::gateway {
namespace {

std::vector<TransferWindow::Slot> FillWindow(TransferWindow& window) {
  std::vector<TransferWindow::Slot> slots;
  while (auto slot = window.TryAcquire(kSliceBytes)) slots.push_back(std::move(slot));
  return slots;
}

TEST(TransferWindowTest, EveryTransferGetsOneSliceAndSharesTheBudgetForMore) {
  Semaphore budget((TransferWindow::kMaxSliceCount + 1) * kSliceBytes);
  TransferWindow first(budget);
  TransferWindow second(budget);
  TransferWindow third(budget);
  auto first_slots = FillWindow(first);
  const auto second_slots = FillWindow(second);
  EXPECT_EQ(first_slots.size(), TransferWindow::kMaxSliceCount);
  EXPECT_EQ(second_slots.size(), 3);
  EXPECT_EQ(FillWindow(third).size(), 1);
  first_slots.clear();
  EXPECT_EQ(FillWindow(third).size(), TransferWindow::kMaxSliceCount);
}

}  // namespace
}  // namespace stripeline::gateway
