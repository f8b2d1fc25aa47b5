#include "metalog/replica.h"

#include <algorithm>
#include <utility>

#include "config/files.h"
#include "metadata/history.h"
#include "metalog/identity.h"

namespace stripeline::metalog {
namespace {

// Exceeds the writer's limit on unacknowledged entries, so a needed snapshot is never dropped.
constexpr size_t kMaxUncommittedSnapshots = 64;
constexpr uint64_t kTrimsPerRetention = 8;
constexpr Duration kDiskStallTimeout = 3s;
constexpr Duration kDebtUpdateInterval = 1s;

// Keys that start with a NUL byte belong to the log itself.
bool HasEntries(const KeyValueReader& reader) {
  bool has_entries = false;
  reader.Scan("\x01", "", [&](std::string_view /*key*/, std::string_view /*value*/) {
    has_entries = true;
    return false;
  });
  return has_entries;
}

}  // namespace

Replica::Replica(DataDirectory directory, std::filesystem::path marker_path,
                 const MetalogOptions& options, BlockingPool& pool)
    : directory_(std::move(directory)),
      marker_path_(std::move(marker_path)),
      options_(options),
      pool_(pool) {}

absl::StatusOr<std::unique_ptr<Replica>> Replica::Open(DataDirectory directory,
                                                       std::filesystem::path marker_path,
                                                       const MetalogOptions& options,
                                                       BlockingPool& pool) {
  RETURN_IF_ERROR(CreateDirectories(marker_path.parent_path()));
  std::unique_ptr<Replica> replica(
      new Replica(std::move(directory), std::move(marker_path), options, pool));
  ASSIGN_OR_RETURN(std::string cluster_id, ReadMarker(replica->marker_path_));
  ASSIGN_OR_RETURN(replica->record_,
                   replica->directory_.Recover(cluster_id, replica->marker_path_));
  if (cluster_id.empty()) cluster_id = replica->record_.cluster_id();
  ASSIGN_OR_RETURN(replica->database_,
                   Database::Open(replica->directory_.GetDatabasePath(replica->record_), options,
                                  Database::OpenMode::kCreateIfMissing));
  const std::string stored_id = ReadClusterId(*replica->database_);
  RETURN_IF_ERROR(CheckAgainstMarker(replica->database_->directory().string(), stored_id,
                                     cluster_id, replica->marker_path_));
  replica->cluster_id_ = cluster_id.empty() ? stored_id : cluster_id;
  RETURN_IF_ERROR(replica->WriteMarkerIfDataExists());
  replica->has_marker_ = std::filesystem::exists(replica->marker_path_);
  PositionedSnapshot latest = replica->database_->GetSnapshot();
  if (replica->has_joined() && latest.position.index() == 0) {  // Damage has left no entry.
    replica->record_.set_has_joined(false);
    RETURN_IF_ERROR(replica->directory_.SaveRecord(replica->record_));
  }
  replica->position_ = latest.position;
  replica->committed_.snapshot = latest.snapshot;
  replica->uncommitted_.push_back(std::move(latest));
  return replica;
}

template <typename Function>
Task<std::invoke_result_t<Function>> Replica::RunDiskOperation(Function function) {
  disk_deadline_ = Clock::now() + kDiskStallTimeout;
  auto result = co_await pool_.Run(std::move(function));
  disk_deadline_ = TimePoint::max();
  co_return result;
}

bool Replica::IsDiskStalled() const { return Clock::now() > disk_deadline_; }

Task<absl::Status> Replica::Apply(uint64_t generation, std::vector<std::string> entries) {
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  CO_RETURN_IF_ERROR(CheckFence(generation));
  CompactionDebt debt = compaction_debt_;
  const auto apply_entries = [&]() -> absl::StatusOr<std::vector<PositionedSnapshot>> {
    if (Clock::now() >= next_debt_update_time_) {
      next_debt_update_time_ = Clock::now() + kDebtUpdateInterval;
      debt = database_->GetCompactionDebt();
    }
    RETURN_IF_ERROR(database_->FlushIfDue(Clock::now()));
    return database_->Apply(entries);
  };
  CO_ASSIGN_OR_RETURN(std::vector<PositionedSnapshot> snapshots,
                      co_await RunDiskOperation(apply_entries));
  compaction_debt_ = debt;
  uint64_t previous_generation = position_.generation();
  for (const PositionedSnapshot& snapshot : snapshots) {
    if (snapshot.position.generation() != previous_generation) generation_start_ = snapshot;
    previous_generation = snapshot.position.generation();
    changed_keys_.AddEntry(previous_generation, snapshot.position.index(), snapshot.changed_keys);
  }
  CO_RETURN_IF_ERROR(co_await Publish(std::move(snapshots)));
  co_return co_await TrimLogIfDue();
}

Task<absl::Status> Replica::InstallCheckpoint(uint64_t generation,
                                              std::shared_ptr<Database> database,
                                              bool is_diverged) {
  const absl::Status verified = co_await pool_.Run([&, cluster_id = cluster_id_] {
    return CheckClusterId("the checkpoint", ReadClusterId(*database), cluster_id);
  });
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  PositionedSnapshot latest = database->GetSnapshot();
  // The checkpoint may predate the current generation: any newer state is progress.
  if (!verified.ok() || is_fenced() || !IsBefore(position_, latest.position) ||
      latest.position.generation() != generation) {
    database->MarkObsolete();
    co_return absl::AbortedError(absl::StrFormat(
        "checkpoint rejected: position=%s local_position=%s is_fenced=%d verification=%s",
        FormatPosition(latest.position), FormatPosition(position_), is_fenced(),
        verified.ToString()));
  }
  if (is_diverged) {
    CO_RETURN_IF_ERROR(co_await RunDiskOperation([&] {
      RETURN_IF_ERROR(RemoveRecursively(directory_.GetDivergedPath()));
      return database_->CreateCheckpoint(directory_.GetDivergedPath());
    }));
  }
  pb::MemberRecord record = record_;
  record.set_database_directory(database->directory().filename());
  CO_RETURN_IF_ERROR(co_await SaveRecord(std::move(record)));
  std::exchange(database_, database)->MarkObsolete();
  log_bytes_at_trim_ = 0;
  generation_start_.reset();
  co_return co_await Publish({std::move(latest)});
}

Task<absl::Status> Replica::Promise(uint64_t generation, TimePoint fence_deadline) {
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  if (generation <= promised_generation()) {
    co_return absl::AbortedError(absl::StrFormat("Promise: generation=%d promised_generation=%d",
                                                 generation, promised_generation()));
  }
  Leave();
  fence_deadline_ = fence_deadline;
  record_.set_promised_generation(generation);
  co_return co_await SaveRecord(record_);
}

absl::Status Replica::Join(uint64_t generation) {
  if (generation != promised_generation() || !is_fenced()) {
    return absl::AbortedError(
        absl::StrFormat("Join: generation=%d promised_generation=%d is_fenced=%d", generation,
                        promised_generation(), is_fenced()));
  }
  member_generation_ = generation;
  fence_deadline_ = {};
  return absl::OkStatus();
}

Task<absl::Status> Replica::RecordIdentityIfDue() {
  if (is_identity_recorded_ || committed_index() == 0) co_return absl::OkStatus();
  const std::string committed_id = ReadClusterId(*committed_.snapshot);
  if (committed_id.empty()) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(CheckClusterId("the writer's log", committed_id, cluster_id_));
  cluster_id_ = committed_id;
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  if (record_.cluster_id().empty() || record_.member_name().empty()) {
    pb::MemberRecord record = record_;
    record.set_cluster_id(committed_id);
    record.set_member_name(directory_.member_name());
    CO_RETURN_IF_ERROR(co_await SaveRecord(std::move(record)));
  }
  is_identity_recorded_ = true;
  co_return co_await RunDiskOperation([&]() -> absl::Status {
    ASSIGN_OR_RETURN(const std::string marked_id, ReadMarker(marker_path_));
    return marked_id.empty() ? WriteFileAtomically(marker_path_, committed_id + "\n")
                             : absl::OkStatus();
  });
}

void Replica::NoteWitnessedMark(const proto::HistoryMark& mark) {
  if (CheckClusterId("the mark", mark.cluster_id(), cluster_id_).ok() &&
      GetMarkState(*latest_snapshot(), position_.index(), mark) == MarkState::kLost) {
    lacks_witnessed_entry_ = true;
  }
}

void Replica::NoteCommitted(const pb::LogIndex& index) {
  if (index.index() == 0 || GetOrder(index) <= GetOrder(commit_)) return;
  commit_ = index;
  AdvanceCommitted();
}

Task<bool> Replica::WaitForCommitted(pb::LogIndex index, TimePoint deadline) {
  while (!HasCommitted(index)) {
    if (!co_await advanced_.WaitUntil(deadline)) co_return false;
  }
  co_return true;
}

Task<bool> Replica::WaitForSynced(pb::LogIndex index, TimePoint deadline) {
  while (GetOrder(position_) < GetOrder(index)) {
    if (!co_await advanced_.WaitUntil(deadline)) co_return false;
  }
  co_return true;
}

absl::Status Replica::CheckFence(uint64_t generation) const {
  if (!is_fenced() && generation >= std::max(member_generation_, position_.generation())) {
    return absl::OkStatus();
  }
  return absl::AbortedError(
      absl::StrFormat("entries are fenced: generation=%d promised_generation=%d position=%s",
                      generation, promised_generation(), FormatPosition(position_)));
}

absl::Status Replica::WriteMarkerIfDataExists() const {
  if (std::filesystem::exists(marker_path_) || !HasEntries(*database_)) return absl::OkStatus();
  return WriteFileAtomically(marker_path_, "");
}

Task<absl::Status> Replica::SaveRecord(pb::MemberRecord record) {
  CO_RETURN_IF_ERROR(co_await RunDiskOperation([&] { return directory_.SaveRecord(record); }));
  record_ = std::move(record);
  co_return absl::OkStatus();
}

// Advancing position_ allows an acknowledgement, so the guard's records are written first.
Task<absl::Status> Replica::Publish(std::vector<PositionedSnapshot> snapshots) {
  if (snapshots.empty()) co_return absl::OkStatus();
  if (!has_marker_) {
    CO_RETURN_IF_ERROR(co_await RunDiskOperation([&] { return WriteMarkerIfDataExists(); }));
    has_marker_ = std::filesystem::exists(marker_path_);
  }
  const pb::Position& latest = snapshots.back().position;
  if (latest.generation() == member_generation_) {
    if (!has_joined()) {
      pb::MemberRecord record = record_;
      record.set_has_joined(true);
      CO_RETURN_IF_ERROR(co_await SaveRecord(std::move(record)));
    }
    member_index_ = MakeLogIndex(latest.generation(), latest.index());
  }
  position_ = latest;
  lacks_witnessed_entry_ = false;
  std::ranges::move(snapshots, std::back_inserter(uncommitted_));
  AdvanceCommitted();
  while (uncommitted_.size() > kMaxUncommittedSnapshots) uncommitted_.pop_front();
  co_return absl::OkStatus();
}

Task<absl::Status> Replica::TrimLogIfDue() {
  if (position_.log_bytes() - log_bytes_at_trim_ <
      options_.log_retention_bytes / kTrimsPerRetention) {
    co_return absl::OkStatus();
  }
  log_bytes_at_trim_ = position_.log_bytes();
  const uint64_t commit_index = committed_index();
  const uint64_t pinned_index = log_pins_.GetFirstPinnedIndex(Clock::now());
  co_return co_await RunDiskOperation(
      [&] { return database_->TrimLog(commit_index, pinned_index); });
}

// Only a snapshot of the committed generation is known to be a prefix of the committed log.
void Replica::AdvanceCommitted() {
  while (!uncommitted_.empty()) {
    const pb::Position& next = uncommitted_.front().position;
    if (GetOrder(next) > GetOrder(commit_)) break;
    if (next.generation() == commit_.generation()) committed_ = std::move(uncommitted_.front());
    uncommitted_.pop_front();
  }
  advanced_.NotifyAll();
}

}  // namespace stripeline::metalog
