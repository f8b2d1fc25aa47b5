#include "metalog/database.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "metalog/data_directory.h"
#include "tests/support/test_data.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

constexpr int kKeyCount = 5000;

class DatabaseTest : public testing::Test {
 protected:
  std::shared_ptr<Database> OpenDatabase(const std::string& name) const {
    return Database::Open(root_ / name, {}, Database::OpenMode::kCreateIfMissing).value();
  }

  static int CountKeys(const KeyValueReader& reader) {
    int key_count = 0;
    reader.Scan("", "", [&](std::string_view, std::string_view) { return ++key_count > 0; });
    return key_count;
  }

  std::vector<fs::path> ListWriteAheadLogs(const std::string& name) const {
    std::vector<fs::path> paths = ListDirectory(root_ / name).value();
    std::erase_if(paths, [](const fs::path& path) { return path.extension() != ".log"; });
    return paths;
  }

  TemporaryDirectory directory_;
  fs::path root_ = directory_.path();
};

TEST_F(DatabaseTest, ALargeEntryIsAtomicWhereverTheWriteAheadLogEnds) {
  WriteSet writes;
  for (int index = 0; index < kKeyCount; ++index) writes[std::to_string(index)] = "value";
  const std::shared_ptr<Database> original = OpenDatabase("original");
  const auto snapshots = original->Apply({EncodeEntry({}, 1, writes)});
  ASSERT_EQ(CountKeys(*snapshots.value().front().snapshot), kKeyCount);

  constexpr int kCutCount = 12;
  int complete_count = 0;
  for (int cut = 0; cut < kCutCount; ++cut) {
    const std::string name = std::to_string(cut);
    fs::copy(root_ / "original", root_ / name);
    for (const fs::path& file : ListWriteAheadLogs(name)) {
      fs::resize_file(file, fs::file_size(file) * cut / kCutCount);
    }
    const PositionedSnapshot recovered = OpenDatabase(name)->GetSnapshot();
    EXPECT_EQ(CountKeys(*recovered.snapshot), kKeyCount * recovered.position.index()) << cut;
    if (recovered.position.index() == 1) ++complete_count;
  }
  EXPECT_GT(complete_count, 0);
  EXPECT_LT(complete_count, kCutCount);
}

TEST_F(DatabaseTest, FlushesOnlyManyWritesAndOnlyOnceInAnInterval) {
  std::shared_ptr<Database> database = OpenDatabase("database");
  // A flush begins by switching to a new write-ahead log.
  const auto write_and_flush = [&](const std::string& key, size_t value_bytes, Duration time) {
    const WriteSet writes = {{key, std::string(value_bytes, 'x')}};
    EXPECT_TRUE(database->Apply({EncodeEntry(database->GetSnapshot().position, 1, writes)}).ok());
    const fs::path previous_log = std::ranges::max(ListWriteAheadLogs("database"));
    EXPECT_TRUE(database->FlushIfDue(TimePoint() + time).ok());
    return std::ranges::max(ListWriteAheadLogs("database")) != previous_log;
  };
  EXPECT_FALSE(write_and_flush("a", kMiB, 1min));
  EXPECT_TRUE(write_and_flush("b", 10 * kMiB, 1min));
  EXPECT_FALSE(write_and_flush("c", 10 * kMiB, 1min + 1s));
  EXPECT_TRUE(write_and_flush("d", 1, 2min));

  database.reset();
  EXPECT_EQ(CountKeys(*OpenDatabase("database")), 4);
}

TEST_F(DatabaseTest, LosingAWriteAheadLogLeavesNoGapInTheState) {
  // An unknown field makes the entries fill a memtable of the log while the state's stays small.
  constexpr int kEntryCount = 100;
  constexpr int kUnknownFieldNumber = 1000;
  std::shared_ptr<Database> database = OpenDatabase("database");
  for (int index = 0; index < kEntryCount; ++index) {
    pb::LogEntry entry;
    ASSERT_TRUE(entry.ParseFromString(
        EncodeEntry(database->GetSnapshot().position, 1, {{std::to_string(index), "value"}})));
    pb::LogEntry::GetReflection()->MutableUnknownFields(&entry)->AddLengthDelimited(
        kUnknownFieldNumber, std::string(kMiB, 'x'));
    ASSERT_TRUE(database->Apply({entry.SerializeAsString()}).ok());
  }
  // The flush runs in the background.
  const TimePoint deadline = Clock::now() + 60s;
  while (ListWriteAheadLogs("database").size() > 1 && Clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  database.reset();
  fs::remove(std::ranges::min(ListWriteAheadLogs("database")));

  const PositionedSnapshot recovered = OpenDatabase("database")->GetSnapshot();
  EXPECT_GT(recovered.position.index(), 0);
  EXPECT_EQ(CountKeys(*recovered.snapshot), recovered.position.index());
}

TEST_F(DatabaseTest, TrimLogKeepsPinnedEntries) {
  const auto database = Database::Open(root_ / "pinned", {.log_retention_bytes = 1},
                                       Database::OpenMode::kCreateIfMissing)
                            .value();
  for (int index = 1; index <= 10; ++index) {
    ASSERT_TRUE(database->Apply({EncodeEntry(database->GetSnapshot().position, 1, {})}).ok());
  }
  ASSERT_TRUE(database->TrimLog(/*commit_index=*/10, /*pinned_index=*/4).ok());
  EXPECT_TRUE(database->ReadLog(3, kMiB).empty());
  EXPECT_EQ(database->ReadLog(4, kMiB).size(), 7);
  ASSERT_TRUE(database->TrimLog(/*commit_index=*/10).ok());
  EXPECT_TRUE(database->ReadLog(9, kMiB).empty());
}

TEST(CompactionDebtTest, TheWriteDelayStartsAtTheLimitAndIsBounded) {
  EXPECT_EQ(CompactionDebt{.ratio_to_limit = 1}.GetWriteDelay(kMiB), 0s);
  EXPECT_EQ(CompactionDebt{.ratio_to_limit = 1.25}.GetWriteDelay(kMiB), 500ms);
  EXPECT_EQ(CompactionDebt{.ratio_to_limit = 9}.GetWriteDelay(kMiB / 4), 500ms);
  EXPECT_EQ(CompactionDebt{.ratio_to_limit = 9}.GetWriteDelay(12 * kMiB), 1s);
}

}  // namespace
}  // namespace stripeline::metalog
