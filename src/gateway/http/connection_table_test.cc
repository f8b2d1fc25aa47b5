#include "gateway/http/connection_table.h"

#include <gtest/gtest.h>

#include <string>

namespace stripeline::gateway {
namespace {

TEST(ConnectionTableTest, EvictsTheLongestIdleConnectionAndNeverABusyOne) {
  ConnectionTable table(3);
  std::string closed;
  ConnectionTable::Entry first(table, [&] { closed += "1"; });
  ConnectionTable::Entry second(table, [&] { closed += "2"; });
  EXPECT_TRUE(table.EnsureCapacity());
  ConnectionTable::Entry third(table, [&] { closed += "3"; });
  first.MarkBusy();
  second.MarkIdle();
  EXPECT_TRUE(table.EnsureCapacity());
  EXPECT_EQ(closed, "3");

  ConnectionTable::Entry fourth(table, [&] { closed += "4"; });
  second.MarkBusy();
  fourth.MarkBusy();
  EXPECT_FALSE(table.EnsureCapacity());
  EXPECT_EQ(closed, "3");
}

}  // namespace
}  // namespace stripeline::gateway
