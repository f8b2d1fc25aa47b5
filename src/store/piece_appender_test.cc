#include "store/piece_appender.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "base/units.h"
#include "coding/range_checksum.h"
#include "config/files.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

constexpr CopyId kCopy(1, 2);
constexpr BlockId kBlock(3, 4);

class PieceAppenderTest : public testing::Test {
 protected:
  // Checks the prefix as a task reads it, and its end as a gateway does.
  testing::AssertionResult HoldsPrefix(const PieceStore& store, uint64_t length) const {
    const PieceReader reader = store.OpenPiece({kCopy, kBlock, length}, CachePolicy::kUse).value();
    ChunkBuffer buffer;
    const absl::StatusOr<std::string_view> bytes = reader.ReadVerified(0, length, buffer);
    if (!bytes.ok()) return testing::AssertionFailure() << bytes.status();
    if (*bytes != contents_.substr(0, length)) return testing::AssertionFailure() << "other bytes";
    EXPECT_TRUE(reader.ReadChunks(length - 1, 1, buffer).ok());
    const std::string_view last_byte =
        TrimChunks(kBlock, length - 1, 1, buffer.payload.span(), buffer.checksums);
    return testing::AssertionResult(
        VerifyTrimmedChunks(kBlock, length - 1, last_byte, buffer.checksums).ok());
  }

  std::string ReadFile() const { return ReadWholeFile(store_->GetPiecePath(kCopy), kMiB).value(); }

  const std::string contents_ = MakeRandomBytes(900 * kKiB, 1);
  TemporaryDirectory directory_;
  std::unique_ptr<PieceStore> store_ = PieceStore::Open(directory_.path(), 800 * kKiB).value();
  std::unique_ptr<PieceAppender> appender_ =
      PieceAppender::Create(*store_, kCopy, kBlock, contents_.substr(0, 100)).value();
};

// Each byte of the file after a power loss comes from any of its versions since the last sync. That
// is harsher than sectors that are written whole or not at all.
TEST_F(PieceAppenderTest, NoMixtureOfUnsyncedWritesDamagesASyncedPrefix) {
  const TemporaryDirectory crashed_directory;
  const auto crashed = PieceStore::Open(crashed_directory.path(), std::nullopt).value();
  std::filesystem::create_directory(crashed->GetPiecePath(kCopy).parent_path());
  std::mt19937 random(1);
  std::vector<std::string> versions = {ReadFile()};
  for (int round = 0; round < 200; ++round) {
    const uint64_t length = appender_->info().length;
    const std::array<uint64_t, 4> sizes = {1, 1 + random() % 900, 1 + random() % 9000,
                                           kChunkBytes - length % kChunkBytes};
    ASSERT_TRUE(appender_->Append(contents_.substr(length, sizes[random() % 4])).ok());
    versions.push_back(ReadFile());

    std::string torn = versions.back();
    torn.resize(versions[0].size() + random() % (torn.size() - versions[0].size() + 1));
    for (size_t offset = SubtractSaturating(versions[0].size(), 2 * kCellBytes);
         offset < torn.size(); ++offset) {
      const std::string& version = versions[random() % versions.size()];
      torn[offset] = offset < version.size() ? version[offset] : static_cast<char>(random());
    }
    std::ofstream(crashed->GetPiecePath(kCopy)) << torn;
    const uint64_t synced_length = appender_->synced_length();
    ASSERT_TRUE(HoldsPrefix(*crashed, synced_length)) << "round=" << round;
    ASSERT_TRUE(HoldsPrefix(*crashed, synced_length - random() % 100)) << "round=" << round;
    ASSERT_TRUE(HoldsPrefix(*store_, appender_->info().length)) << "round=" << round;
    if (random() % 3 != 0) {
      ASSERT_TRUE(appender_->Sync().ok());
      versions = {versions.back()};
    }
  }
  EXPECT_EQ(store_->OpenPiece(kCopy)->info(), appender_->info());
  EXPECT_EQ(store_->GetUsage().used_bytes, AlignUpToChunk(ReadFile().size()));
}

TEST_F(PieceAppenderTest, AReadPastTheEndIsDataLoss) {
  ChunkBuffer buffer;
  const PieceReader reader = store_->OpenPiece({kCopy, kBlock, 101}, CachePolicy::kUse).value();
  EXPECT_TRUE(absl::IsDataLoss(reader.ReadChunks(0, 101, buffer)));
}

TEST_F(PieceAppenderTest, AnAppendDoesNotTakeTheReserve) {
  EXPECT_TRUE(absl::IsResourceExhausted(appender_->Append(contents_.substr(100, 750 * kKiB))));
  EXPECT_TRUE(HoldsPrefix(*store_, 100));
}

TEST_F(PieceAppenderTest, ADeletedCopyTakesNoAppend) {
  ASSERT_TRUE(store_->DeletePieces({&kCopy, 1}, "test").ok());
  EXPECT_TRUE(IsDeletedCopy(appender_->Append("x")));
  EXPECT_EQ(store_->GetUsage().used_bytes, 0);
}

}  // namespace
}  // namespace stripeline
