#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "metalog/changed_keys.h"
#include "metalog/log_entry.h"
#include "metalog/options.h"
#include "metalog/read_snapshot.h"

namespace rocksdb {
class ColumnFamilyHandle;
class DB;
class WalFilter;
}  // namespace rocksdb

namespace stripeline::metalog {

// The state of the store right after the entry at `position`.
struct PositionedSnapshot {
  pb::Position position;
  ReadSnapshot snapshot;
  KeyHashes changed_keys;  // By that entry. Null unless Apply has returned the snapshot.
};

// How far the compactions of the state are behind its writes. RocksDB itself never delays a write
// for them.
struct CompactionDebt {
  // Returns how long the writer must pause after an entry of `size_bytes`: nothing up to the limit,
  // and then more, up to two seconds for each MiB at twice the limit.
  Duration GetWriteDelay(uint64_t size_bytes) const {
    const double seconds_per_mib = 2 * std::clamp(ratio_to_limit - 1, 0.0, 1.0);
    return FromSeconds(std::min(1.0, seconds_per_mib * static_cast<double>(size_bytes) / kMiB));
  }

  uint64_t table_bytes = 0;
  uint64_t pending_bytes = 0;
  uint64_t level0_file_count = 0;
  double ratio_to_limit = 0;
};

// A RocksDB database with the key-value state and the tail of the log that produced it. Snapshots
// and a reopened database hold either all of an entry, its mutations and its position, or none.
//
// Every method blocks. Apply, FlushIfDue and TrimLog must be serialized by the caller; the rest is
// thread-safe. As a KeyValueReader it reads the latest state, which may be unsynced or, during
// Apply, hold part of an entry. Snapshots keep it open.
class Database final : public KeyValueReader, public std::enable_shared_from_this<Database> {
 public:
  enum class OpenMode : uint8_t { kCreateIfMissing, kExisting };

  // Fails unless the state is the result of the whole log up to its position; see CheckRecovery.
  static absl::StatusOr<std::shared_ptr<Database>> Open(const std::filesystem::path& directory,
                                                        const MetalogOptions& options,
                                                        OpenMode mode);
  ~Database() override;

  // Sets the function that ends the process, on any thread, when a write finds the disk full. The
  // default one exits.
  static void SetNoSpaceHandler(void (*handler)());

  std::optional<std::string> Get(std::string_view key) const override;
  void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const override;

  // Must not run concurrently with Apply.
  PositionedSnapshot GetSnapshot();

  // Applies and syncs consecutive serialized entries, and returns a snapshot after each. Writes
  // nothing and returns CheckChain's error if they do not continue the log.
  absl::StatusOr<std::vector<PositionedSnapshot>> Apply(const std::vector<std::string>& entries);

  // Starts a background flush if Open would have to replay many writes and the last one started
  // here is not recent. RocksDB alone flushes only a full memtable, whose replay takes seconds.
  absl::Status FlushIfDue(TimePoint now);

  CompactionDebt GetCompactionDebt() const;

  // Returns entries from `first_index` on, stopping once they exceed `max_bytes`. The result is
  // empty if that entry is trimmed or does not exist.
  std::vector<std::string> ReadLog(uint64_t first_index, uint64_t max_bytes) const;

  // Deletes the entries before `commit_index` that are older than the retention. Those from
  // `pinned_index` on stay until a replay of the log would cost more than a copy of the tables.
  absl::Status TrimLog(uint64_t commit_index, uint64_t pinned_index = UINT64_MAX);

  // Creates a consistent copy in `directory`, which must not exist, from hard links.
  absl::Status CreateCheckpoint(const std::filesystem::path& directory) const;

  // Applies the checks of Open to the new checkpoint in `directory`, without changing it. Returns
  // DataLoss if it lacks `required`, an entry that was applied before its creation.
  static absl::Status CheckCheckpoint(const std::filesystem::path& directory,
                                      const pb::Position& required);

  // Reads every table and checks its block checksums.
  absl::Status VerifyChecksums() const;

  // Stores `cause`, for damage that Open would not find. Open then fails with it.
  absl::Status MarkDamaged(const absl::Status& cause) const;

  // True if Open has checked every recovery since the first entry, or since MarkStateVerified. The
  // mark is stored with the next entry, and checkpoints inherit it. See StateComparison.
  bool is_state_verified() const { return is_state_verified_; }
  void MarkStateVerified() { is_state_verified_ = true; }

  // Makes the destructor delete the directory.
  void MarkObsolete() { is_obsolete_ = true; }

  const std::filesystem::path& directory() const { return directory_; }

 private:
  class Snapshot;

  Database(std::filesystem::path directory, const MetalogOptions& options);

  uint64_t GetStateProperty(const std::string& name) const;
  absl::Status WriteEntry(const pb::LogEntry& entry, const std::string& bytes,
                          const pb::Position& position, bool must_sync);

  std::filesystem::path directory_;
  MetalogOptions options_;
  std::unique_ptr<rocksdb::WalFilter> replay_filter_;  // Outlives rocksdb_.
  std::unique_ptr<rocksdb::DB> rocksdb_;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> state_family_;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> log_family_;
  pb::Position position_;
  uint64_t trimmed_index_ = 0;  // No entry below it remains.
  TimePoint next_flush_time_;
  std::atomic<bool> is_state_verified_ = false;
  bool has_state_verified_key_ = false;
  std::atomic<bool> is_obsolete_ = false;
};

}  // namespace stripeline::metalog
