#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "metalog/data_directory.h"
#include "metalog/database.h"
#include "tests/support/test_data.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

constexpr int kKeyCount = 4000;

// A database whose keys are in several tables of one level.
class DatabaseDamageTest : public testing::Test {
 protected:
  void SetUp() override {
    WriteSet writes;
    for (int index = 0; index < kKeyCount; ++index) {
      writes[absl::StrFormat("%05d", index)] = std::string(100, 'x');
    }
    ASSERT_TRUE(OpenDatabase()->Apply({EncodeEntry({}, 1, writes)}).ok());
    ASSERT_TRUE(Compact().ok());
    ASSERT_GE(tables_.size(), 3);
  }

  std::shared_ptr<Database> OpenDatabase() const {
    return Database::Open(path_, {}, Database::OpenMode::kCreateIfMissing).value();
  }

  // Rewrites the state as small tables, and lists them in key order.
  rocksdb::Status Compact() {
    rocksdb::Options options;
    options.target_file_size_base = 64 * kKiB;
    options.compression = rocksdb::kNoCompression;
    rocksdb::DB* opened = nullptr;
    std::vector<rocksdb::ColumnFamilyHandle*> families;
    rocksdb::Status status = rocksdb::DB::Open(
        options, path_, {{"default", options}, {"log", options}}, &families, &opened);
    if (!status.ok()) return status;
    const std::unique_ptr<rocksdb::DB> database(opened);
    rocksdb::CompactRangeOptions compaction;
    compaction.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    status = database->CompactRange(compaction, nullptr, nullptr);
    rocksdb::ColumnFamilyMetaData family;
    database->GetColumnFamilyMetaData(&family);
    tables_.clear();
    for (const auto& table : family.levels[1].files) tables_.push_back(table.relative_filename);
    for (rocksdb::ColumnFamilyHandle* handle : families) delete handle;
    return status;
  }

  void FlipBit(const std::string& table, std::streamoff offset) const {
    std::fstream file(path_ / table, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    ASSERT_TRUE(file.seekp(offset).put(static_cast<char>(byte ^ 1)).good());
  }

  TemporaryDirectory directory_;
  fs::path path_ = directory_.path() / "database";
  std::vector<std::string> tables_;
};

TEST_F(DatabaseDamageTest, AScanNeverEndsEarlyAtACorruptBlock) {
  const auto scan = [&] {
    OpenDatabase()->GetSnapshot().snapshot->Scan("", "", [](auto, auto) { return true; });
  };
  for (const std::string& table : tables_) {
    for (const std::streamoff offset : {100, 5000}) {
      FlipBit(table, offset);
      EXPECT_EXIT(scan(), testing::ExitedWithCode(EXIT_FAILURE), "") << table << " " << offset;
      FlipBit(table, offset);
      EXPECT_TRUE(fs::remove(path_ / "DAMAGED")) << table << " " << offset;
    }
  }
  scan();
}

TEST_F(DatabaseDamageTest, ACompactionFailsAtACorruptFirstBlock) {
  FlipBit(tables_[1], 100);
  EXPECT_TRUE(Compact().IsCorruption());
}

TEST_F(DatabaseDamageTest, ADatabaseWithAKnownCorruptTableDoesNotOpenAgain) {
  FlipBit(tables_[1], 5000);
  {
    const std::shared_ptr<Database> database = OpenDatabase();
    const absl::Status cause = database->VerifyChecksums();
    ASSERT_TRUE(absl::IsDataLoss(cause));
    ASSERT_TRUE(database->MarkDamaged(cause).ok());
  }
  const absl::Status status = Database::Open(path_, {}, Database::OpenMode::kExisting).status();
  EXPECT_NE(status.message().find(tables_[1]), std::string::npos);
}

TEST_F(DatabaseDamageTest, RocksDbKeepsNoLogFile) {
  ASSERT_TRUE(fs::exists(path_ / "LOG"));  // From the default options in Compact.
  const std::shared_ptr<Database> database = OpenDatabase();
  const std::vector<fs::path> paths = ListDirectory(path_).value();
  for (const fs::path& path : paths) {
    EXPECT_FALSE(path.filename().string().starts_with("LOG")) << path;
  }
}

}  // namespace
}  // namespace stripeline::metalog
