#include "store/piece_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/endian/buffers.hpp>
#include <fstream>
#include <random>

#include "config/files.h"
#include "store/piece_assembler.h"
#include "store/piece_scanner.h"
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
        {.piece = {copy_id, kBlock, contents_.size()},
         .offset = offset,
         .bytes = bytes,
         .checksums = ComputeChunkChecksums(kBlock, AlignDownToChunk(offset), bytes)},
        TimePoint());
  }

  absl::StatusOr<bool> WriteAll(CopyId copy_id = kCopy) {
    return WritePart(0, contents_.size(), copy_id);
  }

  absl::Status Verify() const {
    PieceScanner scanner(*store_, {kCopy, kBlock, contents_.size()}, /*needs_digests=*/true);
    for (bool is_complete = false; !is_complete;) {
      ASSIGN_OR_RETURN(is_complete, scanner.DigestMore(kChunkBytes));
    }
    EXPECT_EQ(scanner.digests().GetFingerprint(), ComputeFingerprint(contents_));
    return absl::OkStatus();
  }

  fs::path GetPiecePath() const { return store_->GetPiecePath(kCopy); }
  bool HasUnfinishedFiles() const { return !fs::is_empty(directory_.path() / "incoming"); }

  TemporaryDirectory directory_;
  std::unique_ptr<PieceStore> store_;
  std::optional<PieceAssembler> assembler_;
  std::string contents_ = MakeRandomBytes(2 * kChunkBytes + 100, 1);
};

TEST_F(PieceStoreTest, ARecountForgetsLostFiles) {
  ASSERT_TRUE(WriteAll(CopyId(1, 3)).ok());
  const StoreUsage expected = store_->GetUsage();
  ASSERT_TRUE(WriteAll().ok());
  fs::remove(GetPiecePath());
  EXPECT_THAT(store_->ListAndRecountPieces().value(), testing::ElementsAre(CopyId(1, 3)));
  EXPECT_EQ(store_->GetUsage().piece_count, 1);
  EXPECT_EQ(store_->GetUsage().used_bytes, expected.used_bytes);
}

TEST_F(PieceStoreTest, NoFileIsAbsentWhileAnotherDiskIsAtThePath) {
  const fs::path path = directory_.path() / "disk";
  const auto store = PieceStore::Open(path, kCapacityBytes).value();
  fs::rename(path, directory_.path() / "unmounted");
  ASSERT_TRUE(PieceStore::Open(path, kCapacityBytes).ok());
  EXPECT_TRUE(absl::IsUnavailable(store->DeletePieces({&kCopy, 1}, "test").status()));
  EXPECT_TRUE(absl::IsUnavailable(store->OpenPiece(kCopy).status()));
  EXPECT_TRUE(absl::IsUnavailable(store->ListPieces().status()));
}

TEST_F(PieceStoreTest, FileHasTheDocumentedLayout) {
  contents_ = "123456789";
  ASSERT_TRUE(WriteAll().value());
  const std::string file = ReadWholeFile(GetPiecePath(), kChunkBytes).value();
  EXPECT_EQ(directory_.path() / "pieces" / "00" / kCopy.ToHex(), GetPiecePath());
  EXPECT_EQ(file.substr(0, 8), "STRPLINE");
  EXPECT_EQ(EncodeHex(file.substr(8, 36)), "02000000" + kCopy.ToHex() + kBlock.ToHex());
  EXPECT_EQ(EncodeHex(file.substr(48, 12)),
            "0900" + EncodeHex(ComputeChunkChecksums(kBlock, 0, contents_)) + "000000000000");
  EXPECT_EQ(file.substr(60), contents_);
}

TEST_F(PieceStoreTest, ReadsListsAndDeletesAFileOfVersion1) {
  contents_ = "123456789";
  const std::string footer = kCopy.ToBytes() + kBlock.ToBytes() +
                             std::string("\x09\0\0\0\0\0\0\0\x83\x92\x06\xe3\x01\0\0\0", 16);
  const boost::endian::little_uint32_buf_t footer_crc32c(ComputeCrc32c(footer));
  std::ofstream(directory_.path() / "pieces" / kCopy.ToHex())
      << contents_ << ComputeChunkChecksums(kBlock, 0, contents_) << footer
      << std::string_view(reinterpret_cast<const char*>(footer_crc32c.data()), 4) << "STRPLINE";
  Reopen();
  EXPECT_TRUE(Verify().ok());
  EXPECT_TRUE(WriteAll().value());
  EXPECT_THAT(store_->ListPieces().value(), testing::ElementsAre(kCopy));
  ASSERT_TRUE(store_->DeletePieces({&kCopy, 1}, "test").ok());
  EXPECT_EQ(store_->GetUsage().used_bytes, 0);
  EXPECT_TRUE(absl::IsNotFound(Verify()));
}

TEST_F(PieceStoreTest, ListsPagesAcrossSubdirectories) {
  contents_ = "1";
  const std::vector<CopyId> ids = {{1, 1}, {1, 2}, {uint64_t{7} << 56, 1}, {~uint64_t{0}, 1}};
  for (const CopyId copy_id : ids) ASSERT_TRUE(WriteAll(copy_id).value());
  EXPECT_EQ(store_->ListPieces().value(), ids);
  EXPECT_THAT(store_->ListPieces(ids[0], 2).value(), testing::ElementsAre(ids[1], ids[2]));
}

TEST_F(PieceStoreTest, WritesUnalignedRangesInAnyOrder) {
  std::vector<std::pair<uint64_t, uint64_t>> ranges = {{0, 10},   {10, 20},     {30, 4066},
                                                       {4096, 1}, {4097, 4100}, {8197, 95}};
  for (int round = 0; round < 50; ++round) {
    std::ranges::shuffle(ranges, std::mt19937(round));
    fs::remove(GetPiecePath());
    Reopen();
    const auto writer =
        store_->CreatePiece(kCopy, kBlock, contents_.size(), SpaceClass::kMaintenance).value();
    for (const auto& [offset, size] : ranges) {
      ASSERT_TRUE(writer->WritePayload(offset, contents_.substr(offset, size)).ok());
    }
    ASSERT_TRUE(writer->Commit().ok());
    ASSERT_TRUE(Verify().ok());
  }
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
  contents_[0] ^= 1;
  EXPECT_TRUE(absl::IsAlreadyExists(WriteAll().status()));
  contents_[0] ^= 1;
  EXPECT_TRUE(Verify().ok());
}

TEST_F(PieceStoreTest, DetectsAFlippedBitInEveryRegionAndAnyTruncation) {
  ASSERT_TRUE(WriteAll().value());
  const std::string original = ReadWholeFile(GetPiecePath(), kCapacityBytes).value();
  for (size_t offset = 0; offset < original.size(); ++offset) {
    const size_t cell_position = (offset - kPieceHeaderBytes) % kCellBytes;
    const bool is_in_unused_slot = offset >= kPieceHeaderBytes && cell_position / kSlotBytes == 1;
    const bool is_inside_chunk = offset > 100 && cell_position > 20 && cell_position < kChunkBytes;
    if (is_in_unused_slot || (is_inside_chunk && offset + 1 < original.size())) continue;
    std::string damaged = original;
    damaged[offset] ^= 2;
    std::ofstream(GetPiecePath()) << damaged;
    EXPECT_TRUE(absl::IsDataLoss(Verify())) << "flipped offset=" << offset;
    fs::resize_file(GetPiecePath(), offset);
    EXPECT_TRUE(absl::IsDataLoss(Verify())) << "file_size=" << offset;
  }
}

TEST_F(PieceStoreTest, ReadsRangesWhoseCellsSpanTwoRequests) {
  contents_ = MakeRandomBytes(10 * kChunkBytes + 100, 2);
  ASSERT_TRUE(WriteAll().value());
  for (const CachePolicy policy : {CachePolicy::kUse, CachePolicy::kBypass}) {
    const PieceReader reader = store_->OpenPiece({kCopy, kBlock, contents_.size()}, policy).value();
    ChunkBuffer buffer;
    for (size_t offset = 0; offset < contents_.size(); offset += kChunkBytes / 2) {
      const size_t rest = contents_.size() - offset;
      for (const size_t length : {size_t{1}, rest / 2, rest}) {
        EXPECT_EQ(reader.ReadVerified(offset, length, buffer).value(),
                  contents_.substr(offset, length));
      }
    }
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
  std::ofstream(store_->GetPiecePath(truncated)).flush();
  std::ofstream(directory_.path() / "incoming" / CopyId(5, 6).ToHex()) << "partial";
  Reopen();
  EXPECT_FALSE(HasUnfinishedFiles());
  EXPECT_THAT(store_->ListPieces().value(), testing::ElementsAre(kCopy, truncated));
  EXPECT_EQ(store_->GetUsage().used_bytes, 3 * kChunkBytes);
}

TEST_F(PieceStoreTest, DeleteStopsWritesInProgressAndLateOnes) {
  EXPECT_FALSE(WritePart(0, 2 * kChunkBytes).value());
  ASSERT_TRUE(store_->DeletePieces({&kCopy, 1}, "test").ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(WritePart(2 * kChunkBytes, 100).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(WriteAll().status()));
  EXPECT_FALSE(store_->ContainsPiece(kCopy).value());
  EXPECT_FALSE(HasUnfinishedFiles());
}

TEST_F(PieceStoreTest, RetryDoesNotConfirmACopyWhoseDirectorySyncFailed) {
  ASSERT_TRUE(WriteAll().value());
  // /dev/null stands in for a subdirectory that can be opened and fails fsync.
  const CopyId unsyncable(uint64_t{1} << 56, 1);
  const fs::path subdirectory = store_->GetPiecePath(unsyncable).parent_path();
  fs::create_symlink("/dev/null", subdirectory);
  EXPECT_FALSE(store_->SyncPieceEntry(unsyncable).ok());

  fs::remove(subdirectory);
  EXPECT_FALSE(WriteAll().ok());
  EXPECT_FALSE(WriteAll({5, 6}).ok());
}

TEST_F(PieceStoreTest, SpaceIsReservedAndReturned) {
  contents_ = MakeRandomBytes(10 * kChunkBytes, 2);
  EXPECT_FALSE(WritePart(0, kChunkBytes, {5, 6}).value());
  EXPECT_TRUE(absl::IsResourceExhausted(WriteAll().status()));
  assembler_->DropIdle(TimePoint() + 1s);
  EXPECT_TRUE(WriteAll().value());
  EXPECT_EQ(store_->GetUsage().free_bytes, 5 * kChunkBytes - kReserveBytes);
  ASSERT_TRUE(store_->DeletePieces({&kCopy, 1}, "test").ok());
  ASSERT_TRUE(store_->DeletePieces({&kCopy, 1}, "test").ok());
  EXPECT_EQ(store_->GetUsage().free_bytes, kCapacityBytes - kReserveBytes);
  EXPECT_EQ(store_->GetUsage().piece_count, 0);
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
  EXPECT_EQ(store_->GetUsage().reserve_bytes, kReserveBytes);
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
