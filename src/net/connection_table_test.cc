#include "net/connection_table.h"

#include <gtest/gtest.h>

#include <deque>
#include <string>

namespace stripeline {
namespace {

TEST(ConnectionTableTest, EvictsTheLongestIdleConnectionAndNeverABusyOne) {
  ConnectionTable table(3);
  std::string closed;
  ConnectionTable::Entry first(table, [&] { closed += "1"; });
  ConnectionTable::Entry second(table, [&] { closed += "2"; });
  const ConnectionTable::Entry third(table, [&] { closed += "3"; });
  EXPECT_TRUE(third.IsAdmitted());
  first.MarkBusy();
  second.MarkIdle();
  ConnectionTable::Entry fourth(table, [&] { closed += "4"; });
  EXPECT_TRUE(fourth.IsAdmitted());
  EXPECT_EQ(closed, "3");

  second.MarkBusy();
  fourth.MarkBusy();
  EXPECT_FALSE(ConnectionTable::Entry(table, [] {}).IsAdmitted());
  EXPECT_EQ(closed, "3");
}

TEST(ConnectionTableTest, EvictsFromTheMiddleOfTheOwnerWithTheMostStalledConnections) {
  ConnectionTable table(6);
  std::string closed;
  std::deque<ConnectionTable::Entry> entries;
  for (const char name : {'a', 'b', 'c', 'd', 'e', 'f'}) {
    auto& entry = entries.emplace_back(
        table, [&closed, name] { closed += name; }, [name] { return name == 'd'; });
    entry.MarkBusy(name == 'c' ? "other" : "flood");
    entry.SetStallTime(Clock::now());
  }
  entries.emplace_back(table, [] {}).MarkBusy();
  entries.emplace_back(table, [] {}).MarkBusy();
  EXPECT_EQ(closed, "eb");
  EXPECT_EQ(table.GetConnectionCount(), 6);
}

TEST(ConnectionTableTest, StalledConnectionsGiveWayToABurstUnlessItIsSilent) {
  for (const bool is_silent : {false, true}) {
    ConnectionTable table(512);
    int evicted_download_count = 0;
    std::deque<ConnectionTable::Entry> entries;
    for (int index = 0; index < 511; ++index) {
      auto& entry = entries.emplace_back(table, [&] { ++evicted_download_count; });
      entry.MarkBusy();
      entry.SetStallTime(Clock::now());
    }
    for (int index = 0; index < 65; ++index) {
      entries.emplace_back(table, [] {}, [] { return false; }, [=] { return is_silent; });
    }
    EXPECT_EQ(evicted_download_count, is_silent ? 31 : 64);
  }
}

}  // namespace
}  // namespace stripeline
