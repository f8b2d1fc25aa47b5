#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <functional>
#include <map>
#include <set>
#include <thread>

#include "config/files.h"
#include "metalog/data_directory.h"
#include "metalog/database.h"
#include "tests/support/test_data.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

using State = std::map<std::string, std::string>;

constexpr size_t kBlockBytes = 32 * kKiB;
constexpr size_t kHeaderBytes = 7;
constexpr size_t kSectorBytes = 512;
constexpr int kLargeEntryKeyCount = 1100;  // Applied in several batches.

std::string ReadBytes(const fs::path& path) { return ReadWholeFile(path, 64 * kMiB).value(); }

void WriteBytes(const fs::path& path, const std::string& bytes) { std::ofstream(path) << bytes; }

// Returns where the records of a MANIFEST or write-ahead log start.
std::vector<size_t> ListRecordOffsets(const std::string& bytes) {
  std::vector<size_t> offsets;
  for (size_t offset = 0; offset + kHeaderBytes <= bytes.size();) {
    offsets.push_back(offset);
    offset += kHeaderBytes + static_cast<uint8_t>(bytes[offset + 4]) +
              (size_t{static_cast<uint8_t>(bytes[offset + 5])} << 8);
    const size_t remaining_bytes = kBlockBytes - offset % kBlockBytes;
    if (remaining_bytes < kHeaderBytes) offset += remaining_bytes;
  }
  return offsets;
}

// Returns `bytes` with the records from `begin` to `end`, in its first block, replaced by zeros
// that reach the end of that block. RocksDB skips them without an error.
std::string MakeHole(const std::string& bytes, size_t begin, size_t end) {
  return bytes.substr(0, begin) + std::string(kBlockBytes - begin, '\0') + bytes.substr(end);
}

fs::path FindLastFile(const fs::path& directory, const std::string& pattern) {
  std::vector<fs::path> paths = ListDirectory(directory).value();
  std::erase_if(paths, [&](const fs::path& path) {
    return path.filename().string().find(pattern) == std::string::npos;
  });
  return std::ranges::max(paths);
}

class RecoveryCheckTest : public testing::Test {
 protected:
  static absl::StatusOr<std::shared_ptr<Database>> OpenDatabase(const fs::path& path) {
    return Database::Open(path, {.log_retention_bytes = 0}, Database::OpenMode::kCreateIfMissing);
  }

  // Appends entries that each create `key_count` keys, overwrite one and delete one.
  void AppendEntries(int entry_count, int key_count = 2) {
    for (int count = 0; count < entry_count; ++count) {
      const size_t index = log_.size() + 1;
      WriteSet writes = {{"last", absl::StrCat(index)}, {absl::StrCat(index - 1, "/0"), {}}};
      for (int key = 0; key < key_count; ++key) writes[absl::StrCat(index, "/", key)] = "";
      ASSERT_TRUE(
          database_->Apply({EncodeEntry(database_->GetSnapshot().position, 1, writes)}).ok());
      log_.push_back(std::move(writes));
    }
  }

  void FlushDatabase() {
    const fs::path wal = FindLastFile(original_, ".log");
    ASSERT_TRUE(database_->CreateCheckpoint(root_ / "checkpoint").ok());
    fs::remove_all(root_ / "checkpoint");
    while (fs::exists(wal)) std::this_thread::sleep_for(1ms);
  }

  void ReplaceOriginal() {
    first_snapshot_.reset();
    database_.reset();
    fs::remove_all(original_);
    fs::rename(copy_, original_);
  }

  void CopyOriginal() const {
    fs::remove_all(copy_);
    fs::copy(original_, copy_);
  }

  // Opens the copy with RocksDB alone, as releases up to 0.2.0 did, and runs `function` on it.
  void OpenCopyUnchecked(
      const std::function<void(rocksdb::DB&, rocksdb::ColumnFamilyHandle*)>& function) const {
    rocksdb::DB* opened = nullptr;
    std::vector<rocksdb::ColumnFamilyHandle*> families;
    rocksdb::DBOptions options;
    options.avoid_flush_during_recovery = function != nullptr;
    const rocksdb::Status status =
        rocksdb::DB::Open(options, copy_, {{"default", {}}, {"log", {}}}, &families, &opened);
    ASSERT_TRUE(status.ok()) << status.ToString();
    const std::unique_ptr<rocksdb::DB> database(opened);
    if (function) function(*database, families[1]);
    for (rocksdb::ColumnFamilyHandle* family : families) delete family;
  }

  // Returns the index of the copy, or nullopt if it is refused. Its state must be that of the log.
  std::optional<uint64_t> RecoverCopy() const {
    auto database = OpenDatabase(copy_);
    if (!database.ok()) database = OpenDatabase(copy_);  // A supervisor restarts the process.
    if (!database.ok() || !(*database)->VerifyChecksums().ok()) return std::nullopt;
    const uint64_t index = (*database)->GetSnapshot().position.index();
    State expected;
    for (size_t entry = 0; entry < index; ++entry) {
      for (const auto& [key, value] : log_.at(entry)) {
        expected.erase(key);
        if (value.has_value()) expected[key] = *value;
      }
    }
    State actual;
    (*database)->Scan("", "",
                      [&](auto key, auto value) { return actual.emplace(key, value).second; });
    EXPECT_TRUE(actual == expected) << "index=" << index;
    return index;
  }

  // Deletes each file, and truncates, flips and zeroes it at many offsets.
  void DamageEachFile() const {
    CopyOriginal();
    ASSERT_EQ(RecoverCopy(), log_.size());
    const std::vector<fs::path> paths = ListDirectory(original_).value();
    for (const fs::path& path : paths) {
      const std::string name = path.filename();
      const std::string bytes = ReadBytes(path);
      SCOPED_TRACE(name);
      CopyOriginal();
      fs::remove(copy_ / name);
      RecoverCopy();
      for (const size_t offset : ChooseOffsets(name, bytes)) {
        SCOPED_TRACE(offset);
        std::string flipped = bytes;
        flipped[offset] ^= 0x10;
        const size_t zero_count = std::min(kSectorBytes, bytes.size() - offset);
        const std::string zeroed = std::string(bytes).replace(offset, zero_count, zero_count, '\0');
        for (const std::string& damaged : {bytes.substr(0, offset), flipped, zeroed}) {
          CopyOriginal();
          WriteBytes(copy_ / name, damaged);
          RecoverCopy();
        }
      }
    }
  }

  static std::set<size_t> ChooseOffsets(const std::string& name, const std::string& bytes) {
    constexpr size_t kSpreadOffsetCount = 12;
    std::set<size_t> offsets;
    for (size_t step = 0; step <= kSpreadOffsetCount && !bytes.empty(); ++step) {
      offsets.insert((bytes.size() - 1) * step / kSpreadOffsetCount);
    }
    if (name.starts_with("MANIFEST") || name.ends_with(".log")) {
      // The start of each record, and the high byte of its length.
      for (const size_t offset : ListRecordOffsets(bytes)) offsets.insert({offset, offset + 5});
    }
    return offsets;
  }

  TemporaryDirectory directory_;
  fs::path root_ = directory_.path();
  fs::path original_ = root_ / "original";
  fs::path copy_ = root_ / "copy";
  std::shared_ptr<Database> database_ = OpenDatabase(original_).value();
  // Prevents the compactions that would change the files while they are copied.
  ReadSnapshot first_snapshot_ = database_->GetSnapshot().snapshot;
  std::vector<WriteSet> log_;
};

TEST_F(RecoveryCheckTest, DamageLeavesNoGapAfterFlushesAndTrims) {
  for (int count = 0; count < 2; ++count) {
    AppendEntries(3);
    FlushDatabase();
  }
  AppendEntries(1, kLargeEntryKeyCount);
  AppendEntries(2);
  ASSERT_TRUE(database_->TrimLog(log_.size()).ok());
  AppendEntries(1);
  DamageEachFile();
}

TEST_F(RecoveryCheckTest, DamageLeavesNoStateAheadOfTheLogAfterARestart) {
  AppendEntries(3);
  FlushDatabase();
  AppendEntries(3);
  CopyOriginal();
  ReplaceOriginal();
  database_ = OpenDatabase(original_).value();
  DamageEachFile();
}

TEST_F(RecoveryCheckTest, DamageLeavesNoGapAfterACrashDuringAFlush) {
  AppendEntries(3);
  FlushDatabase();
  AppendEntries(3);
  CopyOriginal();
  FlushDatabase();
  AppendEntries(3);
  ASSERT_TRUE(database_->TrimLog(log_.size()).ok());
  // The files from before the flush, and the write-ahead log that it has started.
  fs::copy(FindLastFile(original_, ".log"), copy_);
  ReplaceOriginal();
  DamageEachFile();
}

TEST_F(RecoveryCheckTest, AHoleInTheWriteAheadLogEndsItsReplay) {
  AppendEntries(2);
  AppendEntries(1, kLargeEntryKeyCount);
  AppendEntries(2);
  const fs::path path = FindLastFile(original_, ".log");
  const std::string bytes = ReadBytes(path);
  ASSERT_LT(bytes.size(), kBlockBytes);
  const std::vector<size_t> offsets = ListRecordOffsets(bytes);
  for (size_t record = 1; record + 1 < offsets.size(); ++record) {
    CopyOriginal();
    WriteBytes(copy_ / path.filename(), MakeHole(bytes, offsets[record], offsets[record + 1]));
    const std::optional<uint64_t> index = RecoverCopy();
    EXPECT_TRUE(index >= 1 && index < log_.size()) << record;
    EXPECT_EQ(RecoverCopy(), index);
  }
}

TEST_F(RecoveryCheckTest, AHoleInTheManifestIsRefused) {
  for (int count = 0; count < 3; ++count) {
    AppendEntries(3);
    ASSERT_TRUE(database_->TrimLog(log_.size()).ok());
    FlushDatabase();
  }
  const fs::path path = FindLastFile(original_, "MANIFEST");
  const std::string bytes = ReadBytes(path);
  const std::vector<size_t> offsets = ListRecordOffsets(bytes);
  for (size_t begin = 0; begin < offsets.size(); ++begin) {
    for (size_t end = begin + 1; end < offsets.size(); ++end) {
      CopyOriginal();
      WriteBytes(copy_ / path.filename(), MakeHole(bytes, offsets[begin], offsets[end]));
      EXPECT_EQ(RecoverCopy(), std::nullopt) << begin << " " << end;
    }
  }
}

TEST_F(RecoveryCheckTest, AGapThatAnEarlierReleaseRecoveredPastIsRefused) {
  for (int count = 0; count < 2; ++count) {
    AppendEntries(3);
    FlushDatabase();
  }
  AppendEntries(3);
  CopyOriginal();
  const fs::path manifest = FindLastFile(copy_, "MANIFEST");
  fs::resize_file(manifest, fs::file_size(manifest) - 1);
  EXPECT_EQ(RecoverCopy(), std::nullopt);
  EXPECT_EQ(ListDirectory(copy_)->size(), ListDirectory(original_)->size());
  OpenCopyUnchecked(nullptr);
  EXPECT_EQ(RecoverCopy(), std::nullopt);
}

TEST_F(RecoveryCheckTest, AFlushOfOnlyTheLogStillNeedsItsWriteAheadLog) {
  AppendEntries(2);
  for (const bool is_lost : {false, true}) {
    CopyOriginal();
    const fs::path wal = FindLastFile(copy_, ".log");
    OpenCopyUnchecked([](rocksdb::DB& database, rocksdb::ColumnFamilyHandle* log_family) {
      EXPECT_TRUE(database.Flush({}, log_family).ok());
    });
    if (is_lost) fs::remove(wal);
    EXPECT_EQ(RecoverCopy(), is_lost ? std::nullopt : std::optional(log_.size()));
  }
}

TEST_F(RecoveryCheckTest, ACheckpointOfADamagedManifestIsRefused) {
  AppendEntries(3);
  FlushDatabase();
  const fs::path manifest = FindLastFile(original_, "MANIFEST");
  const auto offset = static_cast<std::streamoff>(ListRecordOffsets(ReadBytes(manifest)).back());
  std::fstream(manifest).seekp(offset + 5).put(0x40);
  AppendEntries(3);
  ASSERT_TRUE(database_->CreateCheckpoint(copy_).ok());
  EXPECT_TRUE(
      absl::IsDataLoss(Database::CheckCheckpoint(copy_, database_->GetSnapshot().position)));
}

TEST_F(RecoveryCheckTest, CheckpointsDuringWritesAndTrimsPass) {
  constexpr int kThreadCount = 3;
  constexpr int kCheckpointCount = 10;
  AppendEntries(1);
  std::atomic<uint64_t> applied_index = 1;
  std::atomic<int> running_count = kThreadCount;
  const auto check_checkpoints = [&](const fs::path& path) {
    for (int count = 0; count < kCheckpointCount; ++count) {
      pb::Position required;
      required.set_generation(1);
      required.set_index(applied_index);
      EXPECT_EQ(database_->CreateCheckpoint(path), absl::OkStatus());
      EXPECT_EQ(Database::CheckCheckpoint(path, required), absl::OkStatus());
      fs::remove_all(path);
    }
    --running_count;
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread(check_checkpoints, root_ / std::to_string(index));
  }
  while (running_count > 0) {
    AppendEntries(1, log_.size() % 2 == 0 ? kLargeEntryKeyCount : 2);
    applied_index = log_.size();
    if (log_.size() % 16 == 0) {
      EXPECT_TRUE(database_->TrimLog(log_.size() - 8).ok());
    }
  }
}

}  // namespace
}  // namespace stripeline::metalog
