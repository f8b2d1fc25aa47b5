#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "metalog/data_directory.h"
#include "metalog/database.h"
#include "metalog/log_pins.h"
#include "net/async.h"
#include "proto/meta.pb.h"

namespace stripeline::metalog {

// The durable state of one `meta` process, and the snapshots it may serve.
//
// Used from one event loop; changes run one at a time on `pool`. Methods return Aborted if they are
// fenced, FailedPrecondition if the log does not match, and any other error only if the disk
// failed or is corrupt, after which the process must exit.
class Replica {
 public:
  // `marker_path`, on another disk than `directory`, is as GetMarkerPath returns it.
  static absl::StatusOr<std::unique_ptr<Replica>> Open(DataDirectory directory,
                                                       std::filesystem::path marker_path,
                                                       const MetalogOptions& options,
                                                       BlockingPool& pool);

  // Syncs `entries`, which came from the writer of `generation`.
  Task<absl::Status> Apply(uint64_t generation, std::vector<std::string> entries);

  // Replaces the database with the verified checkpoint `database`, which came from the writer of
  // `generation`. `is_diverged` keeps a copy of the old database.
  Task<absl::Status> InstallCheckpoint(uint64_t generation, std::shared_ptr<Database> database,
                                       bool is_diverged);

  // Durably promises `generation`, ends the membership, and keeps position() constant until Join or
  // `fence_deadline`.
  Task<absl::Status> Promise(uint64_t generation, TimePoint fence_deadline);

  // Becomes a member of the generation that was promised, if its fence still holds.
  absl::Status Join(uint64_t generation);
  void Leave() { member_generation_ = 0; }

  // Stores the member's name and the cluster ID once the ID is committed. Any error is fatal.
  Task<absl::Status> RecordIdentityIfDue();

  // Notes whether the log lacks `mark`, which a client has seen acknowledged.
  void NoteWitnessedMark(const proto::HistoryMark& mark);

  // Records that three members have synced `index`. Ignores index zero.
  void NoteCommitted(const pb::LogIndex& index);

  // True if committed_snapshot() contains `index`.
  bool HasCommitted(const pb::LogIndex& index) const {
    return GetOrder(index) <= GetOrder(committed_.position);
  }

  // Return false at `deadline`.
  Task<bool> WaitForCommitted(pb::LogIndex index, TimePoint deadline);
  Task<bool> WaitForSynced(pb::LogIndex index, TimePoint deadline);

  // Returns, once, the state after the latest entry that Apply found to start a generation.
  std::optional<PositionedSnapshot> TakeGenerationStart() {
    return std::exchange(generation_start_, std::nullopt);
  }
  bool has_generation_start() const { return generation_start_.has_value(); }

  // The last synced entry.
  const pb::Position& position() const { return position_; }
  // The last entry that this process synced as a member of the entry's generation.
  const pb::LogIndex& member_index() const { return member_index_; }
  // The latest state known to be acknowledged; until the first is known, the state on disk.
  const ReadSnapshot& committed_snapshot() const { return committed_.snapshot; }
  // After a successful Apply, the state at position(). It may be uncommitted.
  const ReadSnapshot& latest_snapshot() const {
    return (uncommitted_.empty() ? committed_ : uncommitted_.back()).snapshot;
  }
  const pb::Position& committed_position() const { return committed_.position; }
  uint64_t committed_index() const { return committed_.position.index(); }
  const std::shared_ptr<Database>& database() const { return database_; }
  ChangedKeyTable& changed_keys() { return changed_keys_; }
  LogPins& log_pins() { return log_pins_; }
  const DataDirectory& directory() const { return directory_; }
  const MetalogOptions& options() const { return options_; }
  uint64_t promised_generation() const { return record_.promised_generation(); }
  uint64_t member_generation() const { return member_generation_; }
  bool is_fenced() const { return Clock::now() < fence_deadline_; }
  // As of a recent Apply.
  const CompactionDebt& compaction_debt() const { return compaction_debt_; }
  // True while one change has waited for the disk for seconds.
  bool IsDiskStalled() const;
  // See MemberStatus.
  const std::string& cluster_id() const { return cluster_id_; }
  bool lacks_witnessed_entry() const { return lacks_witnessed_entry_; }
  bool has_joined() const { return record_.has_joined(); }
  bool is_verified() const { return member_index_.generation() != 0; }
  bool is_pristine() const { return !has_marker_; }

 private:
  Replica(DataDirectory directory, std::filesystem::path marker_path, const MetalogOptions& options,
          BlockingPool& pool);

  // Runs `function` on the pool, timed for IsDiskStalled. The caller holds `mutex_`.
  template <typename Function>
  Task<std::invoke_result_t<Function>> RunDiskOperation(Function function);

  absl::Status CheckFence(uint64_t generation) const;
  absl::Status WriteMarkerIfDataExists() const;
  Task<absl::Status> SaveRecord(pb::MemberRecord record);
  Task<absl::Status> Publish(std::vector<PositionedSnapshot> snapshots);
  Task<absl::Status> TrimLogIfDue();
  void AdvanceCommitted();

  DataDirectory directory_;
  std::filesystem::path marker_path_;
  MetalogOptions options_;
  BlockingPool& pool_;
  Semaphore mutex_{1};

  pb::MemberRecord record_;
  std::shared_ptr<Database> database_;
  pb::Position position_;
  uint64_t log_bytes_at_trim_ = 0;
  ChangedKeyTable changed_keys_;
  LogPins log_pins_;
  CompactionDebt compaction_debt_;
  TimePoint next_debt_update_time_;
  bool has_marker_ = false;
  std::string cluster_id_;
  bool is_identity_recorded_ = false;
  bool lacks_witnessed_entry_ = false;
  pb::LogIndex member_index_;
  uint64_t member_generation_ = 0;
  TimePoint fence_deadline_;
  TimePoint disk_deadline_ = TimePoint::max();

  pb::LogIndex commit_;
  PositionedSnapshot committed_;
  std::deque<PositionedSnapshot> uncommitted_;
  std::optional<PositionedSnapshot> generation_start_;
  Condition advanced_;  // position_ or committed_.
};

}  // namespace stripeline::metalog
