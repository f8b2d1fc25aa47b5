#include "metalog/recovery_check.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/units.h"
#include "config/files.h"
#include "metalog/database_layout.h"

namespace stripeline::metalog {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kStateFamilyId = 0;
// With a limit, RocksDB opens a table only to read it.
constexpr int kMaxOpenFileCount = 64;
constexpr uint64_t kMaxManifestReadBytes = 1024 * kMiB;
// The framing of a MANIFEST: a record's header has a CRC32C, a 2-byte length and a 1-byte type.
constexpr size_t kManifestBlockBytes = 32 * kKiB;
constexpr size_t kRecordHeaderBytes = 7;
constexpr size_t kRecordLengthOffset = 4;
constexpr size_t kRecordTypeOffset = 6;

// RocksDB takes a zeroed header for preallocated space, and continues with the next block.
absl::Status CheckManifestHasNoHole(const fs::path& directory) {
  ASSIGN_OR_RETURN(std::string name, ReadWholeFile(directory / "CURRENT", kKiB));
  absl::StripAsciiWhitespace(&name);
  ASSIGN_OR_RETURN(const std::string bytes, ReadWholeFile(directory / name, kMaxManifestReadBytes));
  const size_t used_bytes = bytes.find_last_not_of('\0') + 1;
  for (size_t end = kManifestBlockBytes; end < used_bytes; end += kManifestBlockBytes) {
    for (size_t offset = end - kManifestBlockBytes; offset + kRecordHeaderBytes <= end;) {
      const auto* header = reinterpret_cast<const unsigned char*>(&bytes[offset]);
      if (header[kRecordTypeOffset] == 0) {
        return absl::DataLossError(absl::StrCat(name, " has a zeroed record: offset=", offset));
      }
      offset += kRecordHeaderBytes + boost::endian::load_little_u16(header + kRecordLengthOffset);
    }
  }
  return absl::OkStatus();
}

// The combined effect of several batches, by column family.
struct BatchWrites final : rocksdb::WriteBatch::Handler {
  rocksdb::Status PutCF(uint32_t family_id, const rocksdb::Slice& key,
                        const rocksdb::Slice& value) override {
    (family_id == kStateFamilyId ? state : log)[key.ToString()] = value.ToString();
    return rocksdb::Status::OK();
  }
  rocksdb::Status DeleteCF(uint32_t /*family_id*/, const rocksdb::Slice& key) override {
    state[key.ToString()] = std::nullopt;
    return rocksdb::Status::OK();
  }
  rocksdb::Status DeleteRangeCF(uint32_t /*family_id*/, const rocksdb::Slice& /*begin*/,
                                const rocksdb::Slice& /*end*/) override {
    return rocksdb::Status::OK();
  }

  bool HasPosition() const { return log.contains(kPositionKey); }

  WriteSet state;
  WriteSet log;
};

// Reads the write-ahead logs up to the first missing sequence number, and replays nothing.
struct WalScanner final : rocksdb::WalFilter {
  const char* Name() const override { return "WalScanner"; }

  void ColumnFamilyLogNumberMap(const std::map<uint32_t, uint64_t>& wal_numbers,
                                const std::map<std::string, uint32_t>& family_ids) override {
    state_wal_number = wal_numbers.at(kStateFamilyId);
    log_wal_number = wal_numbers.at(family_ids.at(kLogFamilyName));
  }

  WalProcessingOption LogRecordFound(unsigned long long wal_number, const std::string& path,
                                     const rocksdb::WriteBatch& batch,
                                     rocksdb::WriteBatch* /*new_batch*/,
                                     bool* /*is_batch_changed*/) override {
    if (wal_number < log_wal_number) {
      has_gap |= !batch.Iterate(&unflushed).ok();
      ++unflushed_batch_count;
    } else if (!has_gap && batch.Count() != 0) {
      NoteBatch(path, batch);
    }
    if (!has_gap) ++batch_count;
    return WalProcessingOption::kIgnoreCurrentRecord;
  }

  void NoteBatch(const std::string& path, const rocksdb::WriteBatch& batch) {
    // A serialized batch starts with its sequence number.
    const uint64_t sequence =
        boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(batch.Data().data()));
    if (next_sequence.has_value() && sequence != *next_sequence) {
      spdlog::warn("{} lacks writes, so its replay ends early: sequence={} expected_sequence={}",
                   path, sequence, *next_sequence);
      has_gap = true;
      return;
    }
    next_sequence = sequence + batch.Count();
    if (!first_entry.HasPosition()) has_gap = !batch.Iterate(&first_entry).ok();
  }

  // For each column family, the first write-ahead log that its tables do not include.
  uint64_t state_wal_number = 0;
  uint64_t log_wal_number = 0;
  // What a checkpoint of an earlier release has flushed only in the log's family.
  BatchWrites unflushed;
  uint64_t unflushed_batch_count = 0;
  BatchWrites first_entry;  // The batches after those, up to the first position.
  std::optional<uint64_t> next_sequence;
  uint64_t batch_count = 0;  // Before the gap.
  bool has_gap = false;
};

// Replays the first `batch_count` batches of the write-ahead logs and discards the rest.
class ReplayLimit final : public rocksdb::WalFilter {
 public:
  explicit ReplayLimit(uint64_t batch_count) : remaining_count_(batch_count) {}

  const char* Name() const override { return "ReplayLimit"; }

  WalProcessingOption LogRecordFound(unsigned long long /*wal_number*/, const std::string& /*path*/,
                                     const rocksdb::WriteBatch& /*batch*/,
                                     rocksdb::WriteBatch* /*new_batch*/,
                                     bool* /*is_batch_changed*/) override {
    if (remaining_count_ == 0) return WalProcessingOption::kStopReplay;
    --remaining_count_;
    return WalProcessingOption::kContinueProcessing;
  }

 private:
  uint64_t remaining_count_;
};

// A database without the contents of its write-ahead logs.
struct Tables {
  // Returns the value that `key` has once `later_writes` are replayed.
  absl::StatusOr<std::optional<std::string>> GetValue(rocksdb::ColumnFamilyHandle& family,
                                                      const std::string& key,
                                                      const WriteSet& later_writes) const {
    if (const auto write = later_writes.find(key); write != later_writes.end()) {
      return write->second;
    }
    std::string value;
    const rocksdb::Status status = database->Get({}, &family, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    RETURN_IF_ERROR(ToStatus(status, "read"));
    return value;
  }

  // Returns the record `key` of the log's family, or the default one if it is absent.
  template <typename Record>
  absl::StatusOr<Record> GetLogRecord(const std::string& key, const WriteSet& later_writes) const {
    ASSIGN_OR_RETURN(const auto bytes, GetValue(*log, key, later_writes));
    Record record;
    if (record.ParseFromString(bytes.value_or(""))) return record;
    return absl::DataLossError("malformed " + record.GetTypeName());
  }

  std::unique_ptr<rocksdb::DB> database;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> state;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> log;
};

// An entry is flushed with its mutations, so a missing one shows a gap in the state, also one that
// an earlier release has recovered past.
absl::Status CheckRetainedLog(const Tables& tables, const pb::Position& flushed) {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  const std::string end = MakeEntryKey(flushed.index() + 1);
  const rocksdb::Slice upper_bound(end);
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> cursor(
      tables.database->NewIterator(options, tables.log.get()));
  uint64_t last_index = 0;
  for (cursor->Seek(kEntryKeyPrefix); cursor->Valid(); cursor->Next()) {
    const uint64_t index = boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(
        cursor->key().data() + cursor->key().size() - sizeof(uint64_t)));
    if (last_index != 0 && index != last_index + 1) break;
    last_index = index;
  }
  RETURN_IF_ERROR(ToStatus(cursor->status(), "read"));
  if (last_index == flushed.index()) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat("the tables lack a log entry: index=%d position=%s",
                                             last_index + 1, FormatPosition(flushed)));
}

// Checks that the tables and `writes` together hold the entry `index` and all of its mutations.
absl::Status CheckEntryIsApplied(const Tables& tables, uint64_t index, const BatchWrites& writes) {
  ASSIGN_OR_RETURN(const auto entry,
                   tables.GetLogRecord<pb::LogEntry>(MakeEntryKey(index), writes.log));
  bool is_applied = entry.has_previous();
  for (const pb::Mutation& mutation : entry.mutations()) {
    ASSIGN_OR_RETURN(const auto value,
                     tables.GetValue(*tables.state, mutation.key(), writes.state));
    is_applied &= mutation.has_value() ? value == mutation.value() : !value.has_value();
  }
  if (is_applied) return absl::OkStatus();
  return absl::DataLossError(absl::StrCat("part of a log entry is lost: index=", index));
}

// Checks that `writes` complete the entry after `flushed`. The tables may hold part of it.
absl::Status CheckFirstEntry(const Tables& tables, const pb::Position& flushed,
                             const BatchWrites& writes) {
  ASSIGN_OR_RETURN(const auto position,
                   tables.GetLogRecord<pb::Position>(kPositionKey, writes.log));
  if (position.index() == flushed.index() + 1) {
    return CheckEntryIsApplied(tables, position.index(), writes);
  }
  return absl::DataLossError(absl::StrFormat(
      "the MANIFEST is damaged or a write-ahead log is lost: flushed_position=%s next_position=%s",
      FormatPosition(flushed), FormatPosition(position)));
}

absl::StatusOr<RecoveryPlan> PlanRecovery(const fs::path& directory, rocksdb::DBOptions options) {
  RecoveryPlan plan{.replay_filter = std::make_unique<ReplayLimit>(0)};
  if (!fs::exists(directory / "CURRENT")) return plan;
  std::vector<std::string> names;
  RETURN_IF_ERROR(ToStatus(rocksdb::DB::ListColumnFamilies(options, directory, &names), "open"));
  RETURN_IF_ERROR(CheckManifestHasNoHole(directory));
  if (std::ranges::count(names, kLogFamilyName) == 0) return plan;  // Its creation was interrupted.

  WalScanner scanner;
  options.wal_filter = &scanner;
  rocksdb::DB* opened = nullptr;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  RETURN_IF_ERROR(ToStatus(
      rocksdb::DB::OpenForReadOnly(options, directory,
                                   {{rocksdb::kDefaultColumnFamilyName, {}}, {kLogFamilyName, {}}},
                                   &families, &opened),
      "open"));
  Tables tables;
  tables.database.reset(opened);
  tables.state.reset(families[0]);
  tables.log.reset(families[1]);

  ASSIGN_OR_RETURN(const auto flushed, tables.GetLogRecord<pb::Position>(kPositionKey, {}));
  RETURN_IF_ERROR(CheckRetainedLog(tables, flushed));
  plan.flushed_position = flushed;
  if (scanner.state_wal_number < scanner.log_wal_number && flushed.index() != 0) {
    RETURN_IF_ERROR(CheckEntryIsApplied(tables, flushed.index(), scanner.unflushed));
  }
  scanner.first_entry.state.merge(scanner.unflushed.state);
  // Without either key, nothing shows where the batches belong, and they complete no entry.
  const bool is_replayed = scanner.first_entry.HasPosition() ||
                           scanner.first_entry.log.contains(MakeEntryKey(flushed.index() + 1));
  plan.replay_filter = std::make_unique<ReplayLimit>(is_replayed ? scanner.batch_count
                                                                 : scanner.unflushed_batch_count);
  if (scanner.first_entry.HasPosition()) {
    RETURN_IF_ERROR(CheckFirstEntry(tables, flushed, scanner.first_entry));
    return plan;
  }
  // The flush that ends a recovery has one MANIFEST record for each family, the state's first.
  if (scanner.state_wal_number <= scanner.log_wal_number) return plan;
  return absl::DataLossError(absl::StrFormat(
      "the MANIFEST is damaged, as the state is ahead of the log: state_wal_number=%d "
      "log_wal_number=%d",
      scanner.state_wal_number, scanner.log_wal_number));
}

}  // namespace

absl::StatusOr<RecoveryPlan> CheckRecovery(const fs::path& directory,
                                           std::shared_ptr<rocksdb::Logger> logger) {
  rocksdb::DBOptions options;
  options.info_log = std::move(logger);
  options.max_open_files = kMaxOpenFileCount;
  options.skip_stats_update_on_db_open = true;
  absl::StatusOr<RecoveryPlan> plan = PlanRecovery(directory, options);
  RETURN_IF_ERROR(AddContext(plan.status(), "cannot recover " + directory.string()));
  return plan;
}

}  // namespace stripeline::metalog
