#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "metalog/environment.h"
#include "metalog/etcd_log.h"
#include "metalog/prefetching_reader.h"
#include "metalog/replicated_store.h"

namespace stripeline::metalog {

// One tenure of the member that runs transactions.
//
// Transactions write into an open batch. One batch at a time is appended to etcd, fenced by the
// head's revision, then handed to the followers and synced locally while the next one is
// appended. It is acknowledged once kCommitQuorum members report it synced. Callers keep the writer
// alive during their calls.
class Writer {
 public:
  // The replica must be at `tail`'s head, or at the generation's base if the tail is empty.
  Writer(Environment& environment, std::shared_ptr<EtcdLog> log, const pb::Generation& generation,
         const EtcdLog::Tail& tail);

  // Takes over and appends until it is replaced or stopped. Returns the cause.
  Task<absl::Status> Run();

  // Fails every pending call. Nothing is acknowledged afterwards.
  void Stop();

  // Starts no further batch for a moment, and waits briefly until those in flight are acknowledged.
  // An entry that is in flight when the generation ends blocks reads until the next has a writer.
  // A proposal that succeeds ends the tenure, so repeated calls of one `proposer_name` are ignored.
  Task<void> Drain(std::string proposer_name);

  // See ReplicatedStore::Execute.
  Task<absl::Status> Execute(TransactionFunction function, TransactionOptions options);

  Task<absl::StatusOr<pb::FetchLogResponse>> ServeFetch(pb::FetchLogRequest request);

  // Counts as progress if `caller_name` is a member: no other caller will acknowledge an entry.
  void NoteCheckpointRequest(const std::string& caller_name);

  const pb::WriterId& id() const { return head_.writer(); }
  // True from the first successful append until Stop.
  bool is_elected() const { return !is_stopped_ && head_.position().index() >= id().first_index(); }
  // True once its first entry is acknowledged.
  bool is_serving() const { return !is_stopped_ && commit_index_ != 0; }
  // True if Run has returned for lack of acknowledgements.
  bool has_stalled() const { return has_stalled_; }
  // Counts the members that have fetched recently, and this one.
  size_t CountLiveMembers() const;
  bool HasCommitQuorum() const { return is_serving() && CountLiveMembers() >= kCommitQuorum; }

 private:
  struct Batch {
    uint64_t size_bytes = 0;
    Duration run_time{};
    uint64_t index = 0;  // The batch is complete when this entry is acknowledged.
    absl::Status status;
    Event done;
  };

  Task<absl::Status> AppendUntilStopped();
  bool CanAppendBatch() const;
  bool CanAcceptTransaction(bool is_bulk) const;
  Task<absl::Status> WaitForCapacity(bool is_bulk, TimePoint deadline);
  absl::Status RunTransaction(const TransactionFunction& function);
  Task<absl::Status> AppendOpenBatch();
  Task<absl::Status> AppendEntry();
  Task<void> ApplyEntry(std::string entry, uint64_t index);
  Task<absl::Status> UpdateHead(const pb::Position& position, const std::string* entry);
  void CompactIfDue();
  // Records that a member is catching up, so missing acknowledgements are not this writer's fault.
  void NoteFollowerProgress() { last_progress_ = Clock::now(); }
  void NoteSynced(const std::string& name, uint64_t index);
  void CompleteBatches();

  Task<std::vector<std::string>> ReadEntries(uint64_t first_index);

  Environment& environment_;
  std::shared_ptr<EtcdLog> log_;
  pb::Head head_;
  int64_t revision_;
  TimePoint last_update_time_;
  TimePoint draining_until_;
  TimePoint throttled_until_;                          // While compactions are behind.
  std::map<std::string, TimePoint> next_drain_times_;  // By proposer.
  bool is_stopped_ = false;
  bool has_stalled_ = false;

  // Transactions read open_writes_, appending_writes_, applying_writes_ and then the database.
  std::shared_ptr<Database> database_;
  PrefetchingReader reader_{*database_};
  BufferedTransaction applying_writes_{reader_};
  BufferedTransaction appending_writes_{applying_writes_};
  BufferedTransaction open_writes_{appending_writes_};
  std::shared_ptr<Batch> open_batch_;
  std::deque<std::shared_ptr<Batch>> sealed_batches_;
  std::deque<std::string> last_entries_;  // Up to the head. The earlier ones are in the database.
  bool is_encoding_ = false;
  Event is_apply_idle_;
  absl::Status apply_status_;
  size_t waiting_count_ = 0;

  std::set<std::string> member_names_;  // Without those whose last fetch was not a member's.
  std::map<std::string, uint64_t> synced_indexes_;
  std::map<std::string, TimePoint> fetch_times_;  // By member.
  uint64_t commit_index_ = 0;
  uint64_t trimmed_index_ = 0;  // The commit index of the last update that etcd accepted.
  TimePoint last_progress_ = Clock::now();
  int64_t compacted_revision_;
  uint64_t compacted_log_bytes_;

  Condition work_available_;
  Condition capacity_available_;
  Condition entry_appended_;
};

// The error of a call that needs the writer, on a replica that is not.
absl::Status MakeNotWriterError();

}  // namespace stripeline::metalog
