#include "metalog/database.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

constexpr int kKeyCount = 5000;

class DatabaseTest : public testing::Test {
 protected:
  void SetUp() override { fs::create_directories(root_); }
  void TearDown() override { fs::remove_all(root_); }

  std::shared_ptr<Database> OpenDatabase(const std::string& name) const {
    return Database::Open(root_ / name, {}, Database::OpenMode::kCreateIfMissing).value();
  }

  static int CountKeys(const KeyValueReader& reader) {
    int key_count = 0;
    reader.Scan("", "", [&](std::string_view, std::string_view) { return ++key_count > 0; });
    return key_count;
  }

  fs::path root_ = testing::TempDir() + "database-" + RawId::Generate().ToHex();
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
    for (const fs::path& file : fs::directory_iterator(root_ / name)) {
      if (file.extension() == ".log") fs::resize_file(file, fs::file_size(file) * cut / kCutCount);
    }
    const PositionedSnapshot recovered = OpenDatabase(name)->GetSnapshot();
    EXPECT_EQ(CountKeys(*recovered.snapshot), kKeyCount * recovered.position.index()) << cut;
    if (recovered.position.index() == 1) ++complete_count;
  }
  EXPECT_GT(complete_count, 0);
  EXPECT_LT(complete_count, kCutCount);
}

}  // namespace
}  // namespace stripeline::metalog
