#include "metalog/writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/ids.h"
#include "metadata/history.h"
#include "metalog/identity.h"

namespace stripeline::metalog {
namespace {

// Transactions that read much and write little would otherwise hold the event loop until another
// voter takes over.
constexpr Duration kMaxBatchRunTime = 50ms;
constexpr Duration kHeartbeatInterval = 200ms;
constexpr Duration kLongPollTimeout = 200ms;
constexpr Duration kAppendTimeout = 2s;
constexpr Duration kAppendRetryDelay = 10ms;
constexpr Duration kAdmissionTimeout = 2s;
constexpr Duration kCommitTimeout = 4s;
constexpr Duration kDrainTimeout = 500ms;
constexpr Duration kDrainDuration = 1s;
// So that a voter which repeats a refused proposal cannot keep writes paused.
constexpr Duration kMinDrainInterval = 1min;
// A writer whose followers make no progress for this long resigns: they may be unable to reach it.
constexpr Duration kStallTimeout = 3s;
constexpr Duration kMemberSilenceTimeout = 2s;

// A batch accepts no further transaction beyond this size.
constexpr uint64_t kFullBatchBytes = 512 * kKiB;
// A bulk transaction waits sooner, so that small ones do not queue behind a bulk load.
constexpr size_t kMaxSealedBatchesForBulk = 2;
constexpr uint64_t kBulkBatchBytes = 256 * kKiB;
// A larger entry is encoded and hashed off the event loop.
constexpr size_t kMaxInlineEncodedWrites = 200;
constexpr uint64_t kMaxUnacknowledgedEntries = 16;
// One being applied, and one that waits for it.
constexpr size_t kMaxUnappliedEntries = 2;
constexpr size_t kMaxWaitingTransactions = 65536;
constexpr int64_t kRevisionsPerCompaction = 1000;
constexpr uint64_t kBytesPerCompaction = 32 * kMiB;
// Bounds the encoding overhead of a mutation, so that an entry always fits one message.
constexpr uint64_t kMutationOverheadBytes = 8;

uint64_t GetSizeBytes(const WriteSet& writes) {
  uint64_t size_bytes = 0;
  for (const auto& [key, value] : writes) {
    size_bytes += kMutationOverheadBytes + key.size() + (value.has_value() ? value->size() : 0);
  }
  return size_bytes;
}

}  // namespace

absl::Status MakeNotWriterError() {
  return absl::UnavailableError("this replica is not the metadata writer");
}

Writer::Writer(Environment& environment, std::shared_ptr<EtcdLog> log,
               const pb::Generation& generation, const EtcdLog::Tail& tail)
    : environment_(environment),
      log_(std::move(log)),
      revision_(tail.revision),
      database_(environment.replica.database()),
      compacted_revision_(tail.revision),
      compacted_log_bytes_(environment.replica.position().log_bytes()) {
  for (const auto& member : generation.members()) member_names_.insert(member.name());
  *head_.mutable_position() = environment.replica.position();
  pb::WriterId& writer = *head_.mutable_writer();
  writer.set_name(environment.self.name);
  writer.set_generation(generation.number());
  writer.set_first_index(head_.position().index() + 1);
  if (tail.revision != 0) return;
  // The ID is random because generation numbers and log indexes repeat after a restore.
  const std::string branch_id = RawId::Generate().ToBytes();
  if (generation.is_forced()) {
    StartRecoveredBranch(appending_writes_, head_.position().index(), branch_id);
  } else {
    StartBranch(appending_writes_, head_.position().index(), branch_id);
  }
}

Task<absl::Status> Writer::Run() {
  is_apply_idle_.Set();
  const absl::Status cause = co_await AppendUntilStopped();
  co_await is_apply_idle_.Wait();
  co_return apply_status_.ok() ? cause : apply_status_;
}

Task<absl::Status> Writer::AppendUntilStopped() {
  // An entry of its own tenure tells the writer when all earlier entries are acknowledged.
  CO_RETURN_IF_ERROR(co_await AppendEntry());
  environment_.metrics.takeovers.Increment();
  spdlog::info("metadata writer from {}", FormatPosition(head_.position()));
  while (!is_stopped_) {
    TimePoint heartbeat_time = Clock::now() + kHeartbeatInterval;
    if (Clock::now() < throttled_until_)
      heartbeat_time = std::min(heartbeat_time, throttled_until_);
    while (!is_stopped_ && !CanAppendBatch() &&
           co_await work_available_.WaitUntil(heartbeat_time)) {
    }
    if (commit_index_ == head_.position().index()) NoteFollowerProgress();
    if (Clock::now() - last_progress_ > kStallTimeout) {
      has_stalled_ = true;
      co_return absl::UnavailableError(
          absl::StrFormat("no acknowledgements: index=%d commit_index=%d", head_.position().index(),
                          commit_index_));
    }
    if (CanAppendBatch()) {
      CO_RETURN_IF_ERROR(co_await AppendOpenBatch());
    } else {
      // A writer whose disk has stalled must not look alive.
      co_await is_apply_idle_.Wait();
      CO_RETURN_IF_ERROR(co_await UpdateHead(head_.position(), nullptr));
    }
    CompactIfDue();
  }
  co_return MakeNotWriterError();
}

void Writer::Stop() {
  is_stopped_ = true;
  const auto fail = [](Batch& batch, absl::Status status) {
    batch.status = std::move(status);
    batch.done.Set();
  };
  if (open_batch_ != nullptr) fail(*std::exchange(open_batch_, nullptr), MakeNotWriterError());
  for (const std::shared_ptr<Batch>& batch : std::exchange(sealed_batches_, {})) {
    fail(*batch, absl::DeadlineExceededError("the metadata writer changed: outcome unknown"));
  }
  work_available_.NotifyAll();
  capacity_available_.NotifyAll();
  entry_appended_.NotifyAll();
}

Task<void> Writer::Drain(std::string proposer_name) {
  if (Clock::now() < next_drain_times_[proposer_name]) co_return;
  next_drain_times_[proposer_name] = Clock::now() + kMinDrainInterval;
  draining_until_ = Clock::now() + kDrainDuration;
  // The first entry of the tenure belongs to no batch, and no batch starts before it commits.
  const TimePoint deadline = Clock::now() + kDrainTimeout;
  while (!is_stopped_ && !is_serving() && co_await capacity_available_.WaitUntil(deadline)) {
  }
  if (sealed_batches_.empty()) co_return;
  const std::shared_ptr<Batch> last_batch = sealed_batches_.back();
  co_await last_batch->done.WaitFor(kDrainTimeout);
}

bool Writer::CanAppendBatch() const {
  return open_batch_ != nullptr && Clock::now() >= std::max(draining_until_, throttled_until_) &&
         head_.position().index() - commit_index_ < kMaxUnacknowledgedEntries;
}

bool Writer::CanAcceptTransaction(bool is_bulk) const {
  // During the encoding it would hold the event loop, and so delay the append that it can overlap.
  if (is_bulk && (is_encoding_ || sealed_batches_.size() > kMaxSealedBatchesForBulk)) return false;
  const uint64_t max_batch_bytes = is_bulk ? kBulkBatchBytes : kFullBatchBytes;
  return is_serving() && (open_batch_ == nullptr || (open_batch_->size_bytes < max_batch_bytes &&
                                                     open_batch_->run_time < kMaxBatchRunTime));
}

Task<absl::Status> Writer::Execute(TransactionFunction function, TransactionOptions options) {
  std::optional<PrefetchingReader::Prefetch> prefetch;
  if (options.dry_run) {
    prefetch = reader_.CreatePrefetch();
    co_await environment_.dry_run_pool.Run([&] { prefetch->Load(options.dry_run); });
  }
  const bool is_bulk = options.is_bulk;
  if (!CanAcceptTransaction(is_bulk)) {
    CO_RETURN_IF_ERROR(co_await WaitForCapacity(is_bulk, Clock::now() + kAdmissionTimeout));
  }
  reader_.SetPrefetch(prefetch ? &*prefetch : nullptr);
  const absl::Status result = RunTransaction(function);
  reader_.SetPrefetch(nullptr);
  prefetch.reset();
  const std::shared_ptr<Batch> batch = open_batch_;
  if (!co_await batch->done.WaitFor(kCommitTimeout)) {
    co_return absl::DeadlineExceededError("metadata commit timed out: outcome unknown");
  }
  co_return batch->status.ok() ? result : batch->status;
}

Task<absl::Status> Writer::WaitForCapacity(bool is_bulk, TimePoint deadline) {
  bool may_wait = waiting_count_ < kMaxWaitingTransactions;
  ++waiting_count_;
  while (may_wait && !is_stopped_ && !CanAcceptTransaction(is_bulk)) {
    may_wait = co_await capacity_available_.WaitUntil(deadline);
  }
  --waiting_count_;
  if (is_stopped_) co_return MakeNotWriterError();
  if (CanAcceptTransaction(is_bulk)) co_return absl::OkStatus();
  if (!is_serving()) {
    co_return absl::UnavailableError("the new metadata writer still waits for a quorum of voters");
  }
  co_return absl::UnavailableError(
      absl::StrFormat("the metadata writer is busy: waiting_transactions=%d", waiting_count_));
}

absl::Status Writer::RunTransaction(const TransactionFunction& function) {
  if (open_batch_ == nullptr) open_batch_ = std::make_shared<Batch>();
  work_available_.NotifyAll();
  // Not in the first entry: a new cluster must store no data before three voters have joined.
  if (environment_.replica.cluster_id().empty()) EnsureClusterId(open_writes_);
  BufferedTransaction transaction(open_writes_);
  const TimePoint start_time = Clock::now();
  const absl::Status status = function(transaction);
  open_batch_->run_time += Clock::now() - start_time;
  RETURN_IF_ERROR(status);
  const uint64_t size_bytes = GetSizeBytes(transaction.writes());
  if (size_bytes > kMaxTransactionBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("transaction too large: size_bytes=%d max_size_bytes=%d", size_bytes,
                        kMaxTransactionBytes));
  }
  open_batch_->size_bytes += size_bytes;
  transaction.CommitTo(open_writes_);
  return absl::OkStatus();
}

// A batch without writes is an entry too. What it read is current only if three members are still
// in this generation, and etcd's quorum can be two.
Task<absl::Status> Writer::AppendOpenBatch() {
  const std::shared_ptr<Batch> batch = std::exchange(open_batch_, nullptr);
  sealed_batches_.push_back(batch);
  batch->index = head_.position().index() + 1;
  open_writes_.HandOverTo(appending_writes_);
  const Duration delay = environment_.replica.compaction_debt().GetWriteDelay(batch->size_bytes);
  throttled_until_ = Clock::now() + delay;
  environment_.metrics.throttled_seconds.Increment(ToSeconds(delay));
  co_return co_await AppendEntry();
}

Task<absl::Status> Writer::AppendEntry() {
  std::string entry;
  pb::Position position;
  const auto encode = [&, previous = head_.position(), generation = id().generation()] {
    entry = EncodeEntry(previous, generation, appending_writes_.writes());
    position = GetNextPosition(previous, generation, entry);
  };
  if (appending_writes_.writes().size() <= kMaxInlineEncodedWrites) {
    encode();
  } else {
    is_encoding_ = true;
    co_await environment_.pool.Run(encode);
    is_encoding_ = false;
  }
  capacity_available_.NotifyAll();
  CO_RETURN_IF_ERROR(co_await UpdateHead(position, &entry));
  environment_.metrics.appended_entries.Increment();
  environment_.metrics.appended_bytes.Increment(static_cast<double>(entry.size()));
  if (last_entries_.size() == kMaxUnappliedEntries) last_entries_.pop_front();
  last_entries_.push_back(entry);
  entry_appended_.NotifyAll();

  co_await is_apply_idle_.Wait();
  CO_RETURN_IF_ERROR(apply_status_);
  is_apply_idle_.Reset();
  appending_writes_.HandOverTo(applying_writes_);
  SpawnNow(environment_.executor, ApplyEntry(std::move(entry), position.index()));
  co_return absl::OkStatus();
}

Task<void> Writer::ApplyEntry(std::string entry, uint64_t index) {
  std::vector<std::string> entries;
  entries.push_back(std::move(entry));
  apply_status_ = environment_.CheckReplicaStatus(
      co_await environment_.replica.Apply(id().generation(), std::move(entries)));
  if (apply_status_.ok()) {
    reader_.NoteApplied(applying_writes_.TakeWrites(), environment_.replica.latest_snapshot());
    NoteSynced(id().name(), index);
  } else {
    Stop();
  }
  is_apply_idle_.Set();
}

Task<absl::Status> Writer::UpdateHead(const pb::Position& position, const std::string* entry) {
  EtcdLog::Update update{.expected_revision = revision_,
                         .head = head_,
                         .entry = entry,
                         .commit_index = commit_index_,
                         .trimmed_index = trimmed_index_};
  *update.head.mutable_position() = position;
  update.head.set_sequence(head_.sequence() + 1);
  const TimePoint start = Clock::now();
  while (!is_stopped_) {
    const absl::StatusOr<int64_t> revision = co_await log_->Append(update);
    if (is_stopped_) break;
    if (revision.ok()) {
      revision_ = *revision;
      trimmed_index_ = update.commit_index;
      last_update_time_ = Clock::now();
      head_ = std::move(update.head);
      environment_.tracker.NoteAlive(id());
      environment_.metrics.etcd_append_seconds.Observe(ToSeconds(Clock::now() - start));
      co_return absl::OkStatus();
    }
    if (absl::IsAborted(revision.status()) || Clock::now() - start > kAppendTimeout) {
      co_return revision.status();
    }
    co_await Sleep(kAppendRetryDelay);
  }
  co_return MakeNotWriterError();
}

void Writer::CompactIfDue() {
  if (revision_ - compacted_revision_ < kRevisionsPerCompaction &&
      head_.position().log_bytes() - compacted_log_bytes_ < kBytesPerCompaction) {
    return;
  }
  compacted_revision_ = revision_;
  compacted_log_bytes_ = head_.position().log_bytes();
  Spawn(environment_.executor, [log = log_, revision = revision_]() -> Task<void> {
    // The next compaction covers a failed one.
    (co_await log->Compact(revision)).IgnoreError();
  });
}

void Writer::NoteCheckpointRequest(const std::string& caller_name) {
  if (member_names_.contains(caller_name)) NoteFollowerProgress();
}

void Writer::NoteSynced(const std::string& name, uint64_t index) {
  if (is_stopped_ || index <= synced_indexes_[name]) return;
  synced_indexes_[name] = index;
  if (synced_indexes_.size() < kCommitQuorum) return;
  std::vector<uint64_t> indexes;
  indexes.reserve(synced_indexes_.size());
  for (const auto& [member, synced_index] : synced_indexes_) indexes.push_back(synced_index);
  std::ranges::sort(indexes, std::greater());
  const uint64_t quorum_index = indexes[kCommitQuorum - 1];
  if (quorum_index < id().first_index() || quorum_index <= commit_index_) return;

  capacity_available_.NotifyAll();
  commit_index_ = quorum_index;
  NoteFollowerProgress();
  environment_.replica.NoteCommitted(MakeLogIndex(id().generation(), commit_index_));
  CompleteBatches();
  if (open_batch_ != nullptr) work_available_.NotifyAll();
}

void Writer::CompleteBatches() {
  while (!sealed_batches_.empty() && sealed_batches_.front()->index <= commit_index_) {
    sealed_batches_.front()->done.Set();
    sealed_batches_.pop_front();
  }
}

size_t Writer::CountLiveMembers() const {
  return 1 + std::ranges::count_if(fetch_times_, [now = Clock::now()](const auto& entry) {
           return now - entry.second < kMemberSilenceTimeout;
         });
}

Task<absl::StatusOr<pb::FetchLogResponse>> Writer::ServeFetch(pb::FetchLogRequest request) {
  CO_RETURN_IF_ERROR(
      CheckClusterId(request.name(), request.cluster_id(), environment_.replica.cluster_id()));
  if (request.member_generation() == id().generation()) {
    fetch_times_[request.name()] = Clock::now();
    member_names_.insert(request.name());
  } else {
    member_names_.erase(request.name());
  }
  const pb::Position& position = request.position();
  if (position.generation() == id().generation() &&
      request.member_generation() == id().generation() &&
      position.index() <= head_.position().index()) {
    NoteSynced(request.name(), position.index());
  }
  if (!is_stopped_ && (!is_elected() || !IsBefore(position, head_.position()))) {
    co_await entry_appended_.WaitFor(kLongPollTimeout);
  }
  // A response counts as a heartbeat, which a writer with a stalled disk or etcd must not send.
  if (!is_elected() || Clock::now() - last_update_time_ > kWriterTimeout ||
      IsBefore(head_.position(), position)) {
    co_return MakeNotWriterError();
  }

  pb::FetchLogResponse response;
  if (IsBefore(position, head_.position())) {
    // A follower that has the first unacknowledged entry brings no acknowledgement closer.
    const pb::LogIndex next_commit =
        MakeLogIndex(id().generation(), std::max(commit_index_ + 1, id().first_index()));
    if (request.member_generation() == id().generation() &&
        GetOrder(position) < GetOrder(next_commit)) {
      NoteFollowerProgress();
    }
    for (std::string& entry : co_await ReadEntries(position.index() + 1)) {
      response.add_entries(std::move(entry));
    }
    response.set_needs_checkpoint(response.entries().empty());
  }
  *response.mutable_writer() = id();
  response.set_commit_index(commit_index_);
  response.set_lacks_quorum(!HasCommitQuorum());
  co_return response;
}

Task<std::vector<std::string>> Writer::ReadEntries(uint64_t first_index) {
  const uint64_t count = head_.position().index() + 1 - first_index;
  if (count <= last_entries_.size()) {
    co_return std::vector(last_entries_.end() - static_cast<ptrdiff_t>(count), last_entries_.end());
  }
  co_return co_await environment_.pool.Run(
      [&] { return database_->ReadLog(first_index, kFetchBytes); });
}

}  // namespace stripeline::metalog
