#include "store/piece_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "config/files.h"
#include "store/piece_assembler.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;

constexpr CopyId kCopy(1, 2);
constexpr BlockId kBlock(3, 4);
constexpr uint64_t kCapacityBytes = 16 * kChunkBytes;
constexpr uint64_t kReserveBytes = kCapacityBytes / 10;

class PieceStoreTest : public testing::Test {
 protected:
  PieceStoreTest() { Reopen(); }

  void Reopen() {
    assembler_.reset();
    store_ = PieceStore::Open(directory_.path(), kCapacityBytes).value();
    assembler_.emplace(*store_);
  }

  absl::StatusOr<bool> WritePart(uint64_t offset, uint64_t size, CopyId copy_id = kCopy) {
    const std::string_view bytes = std::string_view(contents_).substr(offset, size);
    return assembler_->WritePart(
        {.piece = {copy_id, kBlock, contents_.size(), ComputeCrc32c(contents_)},
         .offset = offset,
         .bytes = bytes,
         .checksums = ComputeChunkChecksums(kBlock, AlignDownToChunk(offset), bytes)},
        TimePoint());
  }

  absl::StatusOr<bool> WriteAll(CopyId copy_id = kCopy) {
    return WritePart(0, contents_.size(), copy_id);
  }

  absl::Status Verify() const {
    ASSIGN_OR_RETURN(const PieceReader reader, store_->OpenPiece(kCopy));
    return reader.Verify().status();
  }

  fs::path GetPiecePath() const { return directory_.path() / "pieces" / kCopy.ToHex(); }
  bool HasUnfinishedFiles() const { return !fs::is_empty(directory_.path() / "incoming"); }

  TemporaryDirectory directory_;
  std::unique_ptr<PieceStore> store_;
  std::optional<PieceAssembler> assembler_;
  std::string contents_ = MakeRandomBytes(2 * kChunkBytes + 100, 1);
};

TEST_F(PieceStoreTest, FileHasTheDocumentedLayout) {
  contents_ = "123456789";
  ASSERT_TRUE(WriteAll().value());
  const std::string file = ReadWholeFile(GetPiecePath(), kChunkBytes).value();
  ASSERT_EQ(file.size(), 9 + 4 + 60);
  EXPECT_EQ(file.substr(0, 9), contents_);
  EXPECT_EQ(EncodeHex(file.substr(13, 48)),
            kCopy.ToHex() + kBlock.ToHex() + "0900000000000000" + "839206e3" + "01000000");
  EXPECT_EQ(file.substr(65), "STRPLINE");
}

TEST_F(PieceStoreTest, PartsMayArriveOutOfOrderAndRepeatedly) {
  EXPECT_FALSE(WritePart(2 * kChunkBytes, 100).value());
  EXPECT_FALSE(WritePart(0, kChunkBytes).value());
  EXPECT_FALSE(WritePart(0, kChunkBytes).value());
  EXPECT_TRUE(absl::IsNotFound(Verify()));
  EXPECT_TRUE(WritePart(kChunkBytes, kChunkBytes).value());
  EXPECT_TRUE(WritePart(0, kChunkBytes).value());

  ChunkBuffer buffer;
  EXPECT_EQ(store_->OpenPiece(kCopy)->ReadVerified(4000, 4292, buffer).value(),
            contents_.substr(4000));
}

TEST_F(PieceStoreTest, StoresAnEmptyPiece) {
  contents_.clear();
  EXPECT_TRUE(WriteAll().value());
  EXPECT_TRUE(Verify().ok());
}

TEST_F(PieceStoreTest, RejectsMisalignedOrDamagedParts) {
  EXPECT_TRUE(absl::IsInvalidArgument(WritePart(1, kChunkBytes).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(WritePart(0, 100).status()));
  const PiecePart damaged{.piece = {kCopy, kBlock, 3}, .bytes = "abc", .checksums = "0000"};
  EXPECT_TRUE(absl::IsDataLoss(assembler_->WritePart(damaged, TimePoint()).status()));
  EXPECT_FALSE(HasUnfinishedFiles());
}

TEST_F(PieceStoreTest, NeverOverwritesAFinishedCopy) {
  ASSERT_TRUE(WriteAll().value());
  const PieceInfo original = store_->OpenPiece(kCopy)->info();
  contents_[0] ^= 1;
  EXPECT_TRUE(absl::IsAlreadyExists(WriteAll().status()));
  EXPECT_TRUE(store_->OpenPiece(original).ok());
}

TEST_F(PieceStoreTest, DetectsAFlippedBitInEveryRegionAndAnyTruncation) {
  ASSERT_TRUE(WriteAll().value());
  const std::string original = ReadWholeFile(GetPiecePath(), kCapacityBytes).value();
  std::vector<size_t> offsets = {0, kChunkBytes};
  for (size_t offset = contents_.size() - 1; offset < original.size(); ++offset) {
    offsets.push_back(offset);
  }
  for (const size_t offset : offsets) {
    std::string damaged = original;
    damaged[offset] ^= 2;
    std::ofstream(GetPiecePath()) << damaged;
    EXPECT_TRUE(absl::IsDataLoss(Verify())) << "flipped offset=" << offset;
    fs::resize_file(GetPiecePath(), offset);
    EXPECT_TRUE(absl::IsDataLoss(Verify())) << "file_size=" << offset;
  }
}

TEST_F(PieceStoreTest, RejectsAFileOfAnotherCopy) {
  const CopyId other(5, 6);
  ASSERT_TRUE(WriteAll(other).value());
  fs::rename(GetPiecePath().replace_filename(other.ToHex()), GetPiecePath());
  EXPECT_TRUE(absl::IsDataLoss(Verify()));
}

TEST_F(PieceStoreTest, RestartRemovesOnlyUnfinishedFiles) {
  ASSERT_TRUE(WriteAll().value());
  const CopyId truncated(7, 8);
  std::ofstream(directory_.path() / "pieces" / truncated.ToHex()).flush();
  std::ofstream(directory_.path() / "incoming" / CopyId(5, 6).ToHex()) << "partial";
  Reopen();
  EXPECT_FALSE(HasUnfinishedFiles());
  EXPECT_THAT(store_->ListPieces().value(), testing::ElementsAre(kCopy, truncated));
  EXPECT_EQ(store_->GetUsage()->used_bytes, 3 * kChunkBytes);
}

TEST_F(PieceStoreTest, DeleteStopsWritesInProgressAndLateOnes) {
  EXPECT_FALSE(WritePart(0, 2 * kChunkBytes).value());
  ASSERT_TRUE(store_->DeletePieces({&kCopy, 1}, "test").ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(WritePart(2 * kChunkBytes, 100).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(WriteAll().status()));
  EXPECT_FALSE(store_->ContainsPiece(kCopy).value());
  EXPECT_FALSE(HasUnfinishedFiles());
}

// Returns the descriptor with which this process has `path` open, or -1.
int FindDescriptor(const fs::path& path) {
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
    std::error_code ignored;
    if (fs::equivalent(entry.path(), path, ignored)) return std::stoi(entry.path().filename());
  }
  return -1;
}

TEST_F(PieceStoreTest, RetryDoesNotConfirmACopyWhoseDirectorySyncFailed) {
  // An O_PATH descriptor works for rename and stat, and fails fsync.
  const fs::path path = directory_.path() / "pieces";
  const int descriptor = FindDescriptor(path);
  ASSERT_EQ(dup2(File::Open(path, O_PATH)->descriptor(), descriptor), descriptor);
  EXPECT_FALSE(WriteAll().ok());
  ASSERT_TRUE(fs::exists(GetPiecePath()));

  ASSERT_EQ(dup2(File::Open(path, O_RDONLY)->descriptor(), descriptor), descriptor);
  EXPECT_FALSE(WriteAll().ok());
}

TEST_F(PieceStoreTest, SpaceIsReservedAndReturned) {
  contents_ = MakeRandomBytes(10 * kChunkBytes, 2);
  EXPECT_FALSE(WritePart(0, kChunkBytes, {5, 6}).value());
  EXPECT_TRUE(absl::IsResourceExhausted(WriteAll().status()));
  assembler_->DropIdle(TimePoint() + 1s);
  EXPECT_TRUE(WriteAll().value());
  EXPECT_EQ(store_->GetUsage()->free_bytes, 5 * kChunkBytes - kReserveBytes);
  ASSERT_TRUE(store_->DeletePieces({&kCopy, 1}, "test").ok());
  ASSERT_TRUE(store_->DeletePieces({&kCopy, 1}, "test").ok());
  EXPECT_EQ(store_->GetUsage()->free_bytes, kCapacityBytes - kReserveBytes);
  EXPECT_EQ(store_->GetUsage()->piece_count, 0);
}

TEST_F(PieceStoreTest, OnlyMaintenanceTakesTheReserve) {
  contents_ = MakeRandomBytes(13 * kChunkBytes, 2);
  ASSERT_TRUE(WriteAll().value());
  const auto create = [&](uint64_t length, SpaceClass space_class) {
    return store_->CreatePiece(CopyId::Generate(), kBlock, length, space_class).status();
  };
  EXPECT_TRUE(absl::IsResourceExhausted(create(1, SpaceClass::kCustomer)));
  EXPECT_TRUE(create(kChunkBytes, SpaceClass::kMaintenance).ok());
  EXPECT_TRUE(absl::IsResourceExhausted(create(2 * kChunkBytes, SpaceClass::kMaintenance)));
  EXPECT_EQ(store_->GetUsage()->reserve_bytes, kReserveBytes);
}

TEST_F(PieceStoreTest, AnyErrorOnAFileIsDamageAndStopsNothingElse) {
  ASSERT_TRUE(WriteAll().value());
  // The first fails stat and open with ELOOP, the second read and unlink with EISDIR.
  const std::array<CopyId, 2> damaged_ids = {CopyId(5, 6), CopyId(7, 8)};
  fs::create_symlink(damaged_ids[0].ToHex(),
                     GetPiecePath().replace_filename(damaged_ids[0].ToHex()));
  fs::create_directory(GetPiecePath().replace_filename(damaged_ids[1].ToHex()));
  Reopen();
  EXPECT_TRUE(Verify().ok());
  for (const CopyId copy_id : damaged_ids) {
    EXPECT_TRUE(absl::IsDataLoss(store_->OpenPiece(copy_id).status()));
  }
  EXPECT_TRUE(store_->DeletePieces(damaged_ids, "test").ok());
  EXPECT_THAT(store_->ListPieces().value(), testing::ElementsAre(kCopy, damaged_ids[1]));
}

}  // namespace
}  // namespace stripeline
