#include "metalog/database.h"

#include <absl/strings/numbers.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>
#include <rocksdb/utilities/table_properties_collectors.h>
#include <spdlog/spdlog.h>

#include <array>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <span>
#include <utility>

#include "config/files.h"
#include "metalog/database_layout.h"
#include "metalog/recovery_check.h"

namespace stripeline::metalog {
namespace {

constexpr const char* kDamageFileName = "DAMAGED";
constexpr double kBloomBitsPerKey = 10;
constexpr double kMemtableBloomRatio = 0.03;
constexpr size_t kDeletionWindowKeys = 100000;
constexpr size_t kDeletionsPerWindow = 20000;
constexpr uint32_t kDictionaryBytes = 4 * kKiB;
constexpr uint32_t kDictionarySampleBytes = 256 * kKiB;
// A compaction holds this much of a table in memory to train its dictionary.
constexpr uint64_t kDictionaryBufferBytes = 4 * kMiB;
constexpr int kBackgroundJobCount = 6;
constexpr int kMemtableCount = 4;
// The writer slows down beyond these; see CompactionDebt.
constexpr uint64_t kMaxLevel0FileCount = 24;
constexpr uint64_t kMinPendingBytesLimit = 64 * kGiB;
constexpr uint64_t kMaxWalBytes = 256 * kMiB;
constexpr uint64_t kMaxManifestBytes = 64 * kMiB;
// Smaller or more frequent flushes would multiply the compactions. See journal/metadata-guard.md.
constexpr uint64_t kMinFlushBytes = 8 * kMiB;
constexpr Duration kMinFlushInterval = 10s;
constexpr uint64_t kMinPinnedLogBytes = 1 * kGiB;
constexpr uint64_t kReadaheadBytes = 2 * kMiB;
// One thread inserts about 200,000 mutations/s, so a large entry is split among several.
constexpr size_t kMinMutationsPerThread = 500;
constexpr size_t kMaxApplyThreadCount = 4;

using Mutations = std::span<const pb::Mutation* const>;

absl::Status WriteDamageFile(const std::filesystem::path& directory, std::string_view cause) {
  return WriteFileAtomically(directory / kDamageFileName, cause);
}

// A failed read must not look like an absent key, so the replica stops. With a corrupt table it
// stays stopped: a start reads no table, so it would rejoin and exit at the next such read.
void ExitOnReadError(const rocksdb::DB& database, const rocksdb::Status& status) {
  if (status.ok()) return;
  spdlog::critical("metadata database read failed: {}", status.ToString());
  if (status.IsCorruption()) WriteDamageFile(database.GetName(), status.ToString()).IgnoreError();
  std::_Exit(EXIT_FAILURE);
}

std::atomic<void (*)()> handle_no_space = +[] { std::_Exit(EXIT_FAILURE); };

// Handles a failed write when it happens. Otherwise one of RocksDB's assertions can end the process
// before that write has returned its status.
class ErrorListener final : public rocksdb::EventListener {
 public:
  bool ShouldBeNotifiedOnFileIO() override { return true; }
  void OnIOError(const rocksdb::IOErrorInfo& error) override {
    spdlog::error("metadata database I/O failed: {}", error.io_status.ToString());
    if (error.io_status.IsNoSpace()) handle_no_space.load()();
  }
};

// Replaces RocksDB's file LOG, which grows without limit and fails an assertion on a full disk.
// Errors also arrive as statuses, so every message is a debug message.
class ProcessLogger final : public rocksdb::Logger {
 public:
  void Logv(rocksdb::InfoLogLevel /*level*/, const char* format, va_list arguments) override {
    Logv(format, arguments);
  }
  void Logv(const char* format, va_list arguments) override {
    if (!spdlog::should_log(spdlog::level::debug)) return;
    std::array<char, kKiB> text{};
    if (std::vsnprintf(text.data(), text.size(), format, arguments) < 0) return;
    spdlog::debug("RocksDB: {}", text.data());
  }
};

rocksdb::WriteBatch MakeWriteBatch(rocksdb::ColumnFamilyHandle& family, Mutations mutations) {
  rocksdb::WriteBatch batch;
  for (const pb::Mutation* mutation : mutations) {
    if (mutation->has_value()) {
      batch.Put(&family, mutation->key(), mutation->value());
    } else {
      batch.Delete(&family, mutation->key());
    }
  }
  return batch;
}

// The keys of `mutations` are distinct, so their order does not matter.
absl::Status WriteInParallel(rocksdb::DB& database, rocksdb::ColumnFamilyHandle& state_family,
                             rocksdb::ColumnFamilyHandle& log_family, Mutations mutations,
                             size_t thread_count) {
  const auto write_part = [&](size_t part) {
    const size_t begin = mutations.size() * part / thread_count;
    const size_t end = mutations.size() * (part + 1) / thread_count;
    rocksdb::WriteBatch batch = MakeWriteBatch(state_family, mutations.subspan(begin, end - begin));
    batch.Put(&log_family, kFlushMarkerKey, "");
    rocksdb::WriteOptions options;
    options.memtable_insert_hint_per_batch = true;
    return ToStatus(database.Write(options, &batch), "write");
  };
  std::vector<std::future<absl::Status>> parts;
  for (size_t part = 1; part < thread_count; ++part) {
    parts.push_back(std::async(std::launch::async, write_part, part));
  }
  absl::Status status = write_part(0);
  for (std::future<absl::Status>& part : parts) status.Update(part.get());
  return status;
}

// Reads one column family at `snapshot`, or its latest state if that is null.
class FamilyReader final : public KeyValueReader {
 public:
  FamilyReader(rocksdb::DB& database, rocksdb::ColumnFamilyHandle& family,
               const rocksdb::Snapshot* snapshot = nullptr)
      : database_(database), family_(family), snapshot_(snapshot) {}

  std::optional<std::string> Get(std::string_view key) const override {
    std::string value;
    const rocksdb::Status status = database_.Get(MakeReadOptions(), &family_, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    ExitOnReadError(database_, status);
    return value;
  }

  void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const override {
    if (!end.empty() && end <= begin) return;
    rocksdb::ReadOptions options = MakeReadOptions();
    // Otherwise RocksDB 7.8 ends the scan with status OK at a table whose first block is corrupt
    // (journal/dependency-assumptions.md). Only the log has range deletions, and it is not scanned.
    options.ignore_range_deletions = true;
    const rocksdb::Slice upper_bound(end);
    if (!end.empty()) options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> cursor(database_.NewIterator(options, &family_));
    for (cursor->Seek(begin); cursor->Valid(); cursor->Next()) {
      if (!visitor(cursor->key().ToStringView(), cursor->value().ToStringView())) break;
    }
    ExitOnReadError(database_, cursor->status());
  }

 private:
  rocksdb::ReadOptions MakeReadOptions() const {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    return options;
  }

  rocksdb::DB& database_;
  rocksdb::ColumnFamilyHandle& family_;
  const rocksdb::Snapshot* snapshot_;
};

rocksdb::DBOptions MakeDatabaseOptions(Database::OpenMode mode) {
  rocksdb::DBOptions options;
  options.create_if_missing = mode == Database::OpenMode::kCreateIfMissing;
  options.create_missing_column_families = options.create_if_missing;
  options.max_background_jobs = kBackgroundJobCount;
  options.max_total_wal_size = kMaxWalBytes;
  // Background writeback in small steps keeps compactions from delaying log syncs.
  options.bytes_per_sync = kMiB;
  // Lets concurrent writes overlap. Snapshots are immutable all the same, since none is taken
  // during a write.
  options.unordered_write = true;
  options.allow_fallocate = false;
  options.info_log = std::make_shared<ProcessLogger>();
  options.keep_log_file_num = 1;
  options.max_manifest_file_size = kMaxManifestBytes;
  // Recovers a prefix of the log. The guard treats a shortened log like any other old disk.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  // CheckRecovery relies on the tables of both column families ending at the same write.
  options.atomic_flush = true;
  options.listeners.push_back(std::make_shared<ErrorListener>());
  return options;
}

std::vector<rocksdb::ColumnFamilyDescriptor> MakeFamilies(const MetalogOptions& options) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(options.cache_size_bytes);
  rocksdb::ColumnFamilyOptions log;
  log.compression = rocksdb::kNoCompression;
  log.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));

  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBloomBitsPerKey));
  // Partitions are read on demand into the block cache, so memory does not grow with the tables.
  // Only the top levels stay outside it, as do the whole indexes of the tables of earlier releases.
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  rocksdb::ColumnFamilyOptions state;
  state.compression = rocksdb::kLZ4Compression;
  // Unlike LZ4 it has entropy coding, which halves hexadecimal keys. See journal/metadata-scale.md.
  state.bottommost_compression = rocksdb::kZSTD;
  state.bottommost_compression_opts.enabled = true;
  state.bottommost_compression_opts.max_dict_bytes = kDictionaryBytes;
  state.bottommost_compression_opts.zstd_max_train_bytes = kDictionarySampleBytes;
  state.bottommost_compression_opts.max_dict_buffer_bytes = kDictionaryBufferBytes;
  state.level_compaction_dynamic_level_bytes = true;
  // Queues are scanned from their start, which would cross ever more deletion markers.
  state.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kDeletionWindowKeys, kDeletionsPerWindow));
  // Most lookups miss the memtable, whose skip list is slower to search than a table.
  state.memtable_whole_key_filtering = true;
  state.memtable_prefix_bloom_size_ratio = kMemtableBloomRatio;
  state.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  // A write that waits for compactions would look like a hung disk, on all voters at once. The
  // writer admits fewer transactions instead.
  for (rocksdb::ColumnFamilyOptions* family : {&state, &log}) {
    family->level0_slowdown_writes_trigger = INT_MAX;
    family->level0_stop_writes_trigger = INT_MAX;
    family->soft_pending_compaction_bytes_limit = 0;
    family->hard_pending_compaction_bytes_limit = 0;
    family->max_write_buffer_number = kMemtableCount;
    family->disable_auto_compactions = !options.is_compaction_enabled;
  }
  return {{rocksdb::kDefaultColumnFamilyName, state}, {kLogFamilyName, log}};
}

}  // namespace

class Database::Snapshot final : public KeyValueReader {
 public:
  explicit Snapshot(std::shared_ptr<Database> database)
      : database_(std::move(database)),
        snapshot_(database_->rocksdb_->GetSnapshot()),
        reader_(*database_->rocksdb_, *database_->state_family_, snapshot_) {}
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;
  ~Snapshot() override { database_->rocksdb_->ReleaseSnapshot(snapshot_); }

  std::optional<std::string> Get(std::string_view key) const override { return reader_.Get(key); }
  void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const override {
    reader_.Scan(begin, end, visitor);
  }

 private:
  std::shared_ptr<Database> database_;
  const rocksdb::Snapshot* snapshot_;
  FamilyReader reader_;
};

Database::Database(std::filesystem::path directory, const MetalogOptions& options)
    : directory_(std::move(directory)), options_(options) {}

absl::StatusOr<std::shared_ptr<Database>> Database::Open(const std::filesystem::path& directory,
                                                         const MetalogOptions& options,
                                                         OpenMode mode) {
  if (const std::filesystem::path path = directory / kDamageFileName;
      std::filesystem::exists(path)) {
    ASSIGN_OR_RETURN(const std::string cause, ReadWholeFile(path, kMiB));
    return absl::DataLossError(
        absl::StrFormat("%s: %s; empty the data directory to copy the data from other replicas",
                        path.string(), cause));
  }
  std::error_code ignored;  // Earlier releases wrote this file.
  std::filesystem::remove(directory / "LOG", ignored);
  rocksdb::DBOptions database_options = MakeDatabaseOptions(mode);
  std::shared_ptr<Database> database(new Database(directory, options));
  ASSIGN_OR_RETURN(RecoveryPlan plan, CheckRecovery(directory, database_options.info_log));
  database->replay_filter_ = std::move(plan.replay_filter);
  database_options.wal_filter = database->replay_filter_.get();
  rocksdb::DB* opened = nullptr;
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  RETURN_IF_ERROR(ToStatus(
      rocksdb::DB::Open(database_options, directory, MakeFamilies(options), &families, &opened),
      "open " + directory.string()));
  database->rocksdb_.reset(opened);
  database->state_family_.reset(families[0]);
  database->log_family_.reset(families[1]);
  const auto position = FamilyReader(*opened, *families[1]).Get(kPositionKey);
  if (position.has_value() && !database->position_.ParseFromString(*position)) {
    return absl::DataLossError("malformed log position: directory=" + directory.string());
  }
  database->has_state_verified_key_ =
      FamilyReader(*opened, *families[1]).Get(kStateVerifiedKey).has_value();
  database->is_state_verified_ = database->has_state_verified_key_ || !position.has_value();
  // Completes an entry that a crash or a checkpoint has caught in the middle of WriteEntry.
  RETURN_IF_ERROR(database->Apply(database->ReadLog(database->position_.index() + 1, 0)).status());
  bool has_only_state = false;
  if (database->position_.index() == 0) {
    database->Scan("", "", [&](std::string_view /*key*/, std::string_view /*value*/) {
      has_only_state = true;
      return false;
    });
  }
  if (has_only_state) {
    return absl::DataLossError("the state has no log position: directory=" + directory.string());
  }
  return database;
}

void Database::SetNoSpaceHandler(void (*handler)()) { handle_no_space = handler; }

Database::~Database() {
  state_family_.reset();
  log_family_.reset();
  rocksdb_.reset();
  std::error_code ignored;  // The next start deletes what remains.
  if (is_obsolete_) std::filesystem::remove_all(directory_, ignored);
}

std::optional<std::string> Database::Get(std::string_view key) const {
  return FamilyReader(*rocksdb_, *state_family_).Get(key);
}

void Database::Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const {
  FamilyReader(*rocksdb_, *state_family_).Scan(begin, end, visitor);
}

PositionedSnapshot Database::GetSnapshot() {
  return {.position = position_, .snapshot = std::make_shared<Snapshot>(shared_from_this())};
}

absl::StatusOr<std::vector<PositionedSnapshot>> Database::Apply(
    const std::vector<std::string>& entries) {
  google::protobuf::Arena arena;
  std::vector<std::pair<const pb::LogEntry*, pb::Position>> parsed_entries;
  pb::Position position = position_;
  for (const std::string& bytes : entries) {
    auto* entry = google::protobuf::Arena::CreateMessage<pb::LogEntry>(&arena);
    if (!entry->ParseFromString(bytes)) {
      return absl::DataLossError("malformed log entry after " + FormatPosition(position));
    }
    RETURN_IF_ERROR(CheckChain(entry->previous(), position));
    position = GetNextPosition(position, entry->generation(), bytes);
    parsed_entries.emplace_back(entry, position);
  }

  std::vector<PositionedSnapshot> snapshots;
  for (size_t index = 0; index < entries.size(); ++index) {
    const auto& [entry, next_position] = parsed_entries[index];
    // A sync covers the earlier writes too.
    RETURN_IF_ERROR(WriteEntry(*entry, entries[index], next_position,
                               /*must_sync=*/index + 1 == entries.size()));
    position_ = next_position;
    snapshots.emplace_back(GetSnapshot()).changed_keys = HashChangedKeys(*entry);
  }
  return snapshots;
}

// A small entry is one atomic write. A large one is written before its mutations, and its position
// after them. RocksDB recovers a prefix of the writes, so Open can complete it.
absl::Status Database::WriteEntry(const pb::LogEntry& entry, const std::string& bytes,
                                  const pb::Position& position, bool must_sync) {
  const Mutations mutations(entry.mutations().data(), entry.mutations_size());
  const size_t thread_count =
      std::min(mutations.size() / kMinMutationsPerThread, kMaxApplyThreadCount);
  const std::string entry_key = MakeEntryKey(position.index());
  rocksdb::WriteBatch batch;
  if (thread_count < 2) {
    batch = MakeWriteBatch(*state_family_, mutations);
    batch.Put(log_family_.get(), entry_key, bytes);
  } else {
    RETURN_IF_ERROR(ToStatus(rocksdb_->Put({}, log_family_.get(), entry_key, bytes), "write"));
    RETURN_IF_ERROR(
        WriteInParallel(*rocksdb_, *state_family_, *log_family_, mutations, thread_count));
  }
  batch.Put(log_family_.get(), kPositionKey, position.SerializeAsString());
  if (is_state_verified_ && !std::exchange(has_state_verified_key_, true)) {
    batch.Put(log_family_.get(), kStateVerifiedKey, "");
  }
  rocksdb::WriteOptions options;
  options.sync = must_sync;
  return ToStatus(rocksdb_->Write(options, &batch), "write");
}

absl::Status Database::FlushIfDue(TimePoint now) {
  if (now < next_flush_time_) return absl::OkStatus();
  uint64_t memtable_bytes = 0;
  rocksdb_->GetIntProperty(state_family_.get(), rocksdb::DB::Properties::kCurSizeActiveMemTable,
                           &memtable_bytes);
  if (memtable_bytes < kMinFlushBytes) return absl::OkStatus();
  next_flush_time_ = now + kMinFlushInterval;
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;  // Otherwise the call waits for compactions.
  return ToStatus(rocksdb_->Flush(options, {state_family_.get(), log_family_.get()}), "flush");
}

uint64_t Database::GetStateProperty(const std::string& name) const {
  std::string text;
  uint64_t value = 0;
  STRIPELINE_CHECK(rocksdb_->GetProperty(state_family_.get(), name, &text) &&
                   absl::SimpleAtoi(text, &value));
  return value;
}

CompactionDebt Database::GetCompactionDebt() const {
  using Properties = rocksdb::DB::Properties;
  CompactionDebt debt{
      .table_bytes = GetStateProperty(Properties::kLiveSstFilesSize),
      .pending_bytes = GetStateProperty(Properties::kEstimatePendingCompactionBytes),
      .level0_file_count = GetStateProperty(Properties::kNumFilesAtLevelPrefix + "0")};
  debt.ratio_to_limit =
      std::max(static_cast<double>(debt.level0_file_count) / kMaxLevel0FileCount,
               static_cast<double>(debt.pending_bytes) /
                   static_cast<double>(std::max(kMinPendingBytesLimit, debt.table_bytes)));
  return debt;
}

std::vector<std::string> Database::ReadLog(uint64_t first_index, uint64_t max_bytes) const {
  std::vector<std::string> entries;
  const FamilyReader log(*rocksdb_, *log_family_);
  uint64_t total_bytes = 0;
  while (std::optional<std::string> entry = log.Get(MakeEntryKey(first_index + entries.size()))) {
    total_bytes += entries.emplace_back(*std::move(entry)).size();
    if (total_bytes >= max_bytes) break;
  }
  return entries;
}

absl::Status Database::TrimLog(uint64_t commit_index, uint64_t pinned_index) {
  const uint64_t pinned_bytes =
      std::max(kMinPinnedLogBytes, GetStateProperty(rocksdb::DB::Properties::kLiveSstFilesSize));
  // Binary search for the oldest entry within the retention.
  const FamilyReader log(*rocksdb_, *log_family_);
  uint64_t low = trimmed_index_;
  uint64_t high = std::min(commit_index, position_.index());
  while (low < high) {
    const uint64_t middle = low + (high - low) / 2;
    const std::optional<std::string> bytes = log.Get(MakeEntryKey(middle));
    pb::LogEntry entry;
    const uint64_t max_bytes =
        options_.log_retention_bytes + (middle >= pinned_index ? pinned_bytes : 0);
    const bool is_retained = bytes.has_value() && entry.ParseFromString(*bytes) &&
                             position_.log_bytes() - entry.previous().log_bytes() <= max_bytes;
    if (is_retained) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  if (low == trimmed_index_) return absl::OkStatus();
  const std::string begin = MakeEntryKey(std::exchange(trimmed_index_, low));
  return ToStatus(rocksdb_->DeleteRange({}, log_family_.get(), begin, MakeEntryKey(low)), "trim");
}

absl::Status Database::CreateCheckpoint(const std::filesystem::path& directory) const {
  // A checkpoint's own flush selects the column families before it stops writes, and can miss one.
  RETURN_IF_ERROR(ToStatus(rocksdb_->Flush({}, {state_family_.get(), log_family_.get()}), "flush"));
  rocksdb::Checkpoint* created = nullptr;
  RETURN_IF_ERROR(ToStatus(rocksdb::Checkpoint::Create(rocksdb_.get(), &created), "checkpoint"));
  const std::unique_ptr<rocksdb::Checkpoint> checkpoint(created);
  return ToStatus(checkpoint->CreateCheckpoint(directory, /*log_size_for_flush=*/UINT64_MAX),
                  "checkpoint " + directory.string());
}

absl::Status Database::CheckCheckpoint(const std::filesystem::path& directory,
                                       const pb::Position& required) {
  ASSIGN_OR_RETURN(const RecoveryPlan plan,
                   CheckRecovery(directory, std::make_shared<ProcessLogger>()));
  // A checkpoint starts with a flush.
  if (!IsBefore(plan.flushed_position, required)) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "the MANIFEST is damaged, as %s lacks flushed entries: position=%s required_position=%s",
      directory.string(), FormatPosition(plan.flushed_position), FormatPosition(required)));
}

absl::Status Database::MarkDamaged(const absl::Status& cause) const {
  return WriteDamageFile(directory_, ToStd(cause.message()));
}

absl::Status Database::VerifyChecksums() const {
  rocksdb::ReadOptions options;
  options.readahead_size = kReadaheadBytes;
  return ToStatus(rocksdb_->VerifyChecksum(options), "verify " + directory_.string());
}

}  // namespace stripeline::metalog
