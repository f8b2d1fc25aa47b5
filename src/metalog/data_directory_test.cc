#include "metalog/data_directory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/units.h"
#include "config/files.h"
#include "tests/support/test_data.h"

namespace stripeline::metalog {
namespace {

class DataDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    record_.set_promised_generation(77);
    ASSERT_TRUE(directory_.SaveRecord(record_).ok());
    ASSERT_TRUE(CreateDirectories(database_path_).ok());
  }

  absl::StatusOr<pb::MemberRecord> RecoverFrom(const std::string& bytes) const {
    std::ofstream(directory_.GetRecordPath()) << bytes;
    return directory_.Recover("", "");
  }

  TemporaryDirectory root_;
  DataDirectory directory_{root_.path(), "meta"};
  pb::MemberRecord record_ = directory_.Recover("", "").value();
  std::filesystem::path database_path_ = directory_.GetDatabasePath(record_);
};

TEST_F(DataDirectoryTest, RefusesEveryBitFlipAndTruncationOfTheRecord) {
  const std::string bytes = ReadWholeFile(directory_.GetRecordPath(), kKiB).value();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_FALSE(RecoverFrom(bytes.substr(0, offset)).ok()) << offset;
    for (int bit = 0; bit < 8; ++bit) {
      std::string flipped = bytes;
      flipped[offset] = static_cast<char>(flipped[offset] ^ (1 << bit));
      EXPECT_FALSE(RecoverFrom(flipped).ok()) << offset << " " << bit;
    }
  }
  EXPECT_EQ(RecoverFrom(bytes).value().promised_generation(), 77);
  EXPECT_TRUE(std::filesystem::exists(database_path_));
}

TEST_F(DataDirectoryTest, ReadsTheRecordsOfEarlierReleases) {
  EXPECT_EQ(RecoverFrom(record_.SerializeAsString()).value().promised_generation(), 77);
  record_.set_crc32c(1);  // After a downgrade they keep the field without updating it.
  EXPECT_EQ(RecoverFrom(record_.SerializeAsString()).value().promised_generation(), 77);
}

TEST_F(DataDirectoryTest, KeepsTheDatabaseIfARecordWithoutAChecksumNamesAnother) {
  record_.mutable_database_directory()->back() ^= 1;
  EXPECT_TRUE(absl::IsDataLoss(RecoverFrom(record_.SerializeAsString()).status()));
  EXPECT_TRUE(std::filesystem::exists(database_path_));
}

}  // namespace
}  // namespace stripeline::metalog
