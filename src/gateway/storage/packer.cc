#include "gateway/storage/packer.h"

#include <algorithm>
#include <optional>

#include "net/run_on_executor.h"

namespace stripeline::gateway {
namespace {

// A batch takes no further write beyond these sizes.
constexpr uint64_t kMaxBatchBytes = 8 * kMiB;
constexpr size_t kMaxBatchWriteCount = 256;
constexpr size_t kMaxBatchBlockCount = 64;
// A queue appends to one more block at a time once this many bytes or writes wait, or all its
// appends have taken this long, for example on a slow rack.
constexpr uint64_t kMaxQueuedBytes = kMiB;
constexpr size_t kMaxQueuedWriteCount = size_t{2} * GroupCommitter::kLargeWriteCount;
constexpr Duration kMaxQueueTime = 100ms;
// The bytes of an append that lagged are written again elsewhere, and so are a hole in their block.
// It stays open while such holes are at most this fraction of its capacity.
constexpr uint64_t kMaxHoleDivisor = 16;
// An upload that has written nothing for this long leaves its open block to another upload.
constexpr Duration kUploadIdleTime = 5s;
// Jobs and deletes seal blocks without any fault, so such retries do not count as failures.
constexpr Duration kSealRetryTimeout = 30s;
// `meta` defers the rest of a group after writes that touch large records, and a deferred write is
// appended again. At most this many are repeated at a time, and one if it was deferred before.
constexpr uint64_t kMaxDeferredWriteCount = 16;
// A worker's packer has only busy buckets, whose blocks fill in any case, so it overlaps sooner.
constexpr size_t kMaxWorkerBatchCount = 2;
constexpr size_t kWorkerQueueDivisor = 8;
// A bucket that writes half a block in this time fills one before it is sealed for its age.
constexpr Duration kBucketRateWindow = 4min;

}  // namespace

struct Packer::PendingWrite {
  QueueKey queue_key;
  proto::CommitWriteRequest commit;
  FrameHeader header;
  ByteBuffer payload;
  TimePoint start_time = Clock::now();
  int failure_count = 0;
  bool is_queued = false;
  bool is_deferred = false;
  std::optional<absl::StatusOr<proto::ObjectChangeResponse>> result;
  Condition changed;  // The write has a result, or `meta` has deferred it.

  void Finish(absl::StatusOr<proto::ObjectChangeResponse> outcome) {
    result = std::move(outcome);
    changed.NotifyAll();
  }
};

// The writes of one round of appends.
struct Packer::Batch {
  struct Append {
    std::shared_ptr<OpenPackedBlock> block;
    uint64_t previous_length = 0;
    absl::Status status;

    bool HoldsFrameOf(const PendingWrite& write) const {
      return std::ranges::count(write.commit.frames(), block->id(), &proto::Extent::block_id) > 0;
    }
  };

  std::vector<PendingWrite*> writes;
  std::vector<Append> appends;
  std::shared_ptr<OpenPackedBlock> block;       // The last one to receive frames.
  std::shared_ptr<OpenPackedBlock> kept_block;  // `block`, if it is released after the commit.
  std::vector<std::shared_ptr<OpenPackedBlock>> sealed_blocks;
  uint64_t payload_bytes = 0;
  size_t commit_bytes = 0;
  int failure_count = 0;

  bool is_full() const {
    return payload_bytes >= kMaxBatchBytes || commit_bytes >= GroupCommitter::kMaxGroupBytes ||
           writes.size() >= kMaxBatchWriteCount || appends.size() >= kMaxBatchBlockCount;
  }

  // Returns the error of an append that holds a frame of `write`, if any.
  absl::Status GetAppendStatus(const PendingWrite& write) const {
    for (const Append& append : appends) {
      if (!append.status.ok() && append.HoldsFrameOf(write)) return append.status;
    }
    return absl::OkStatus();
  }
};

Packer::Group::Group(Backend& backend, GroupId group)
    : committer(backend.executor(), backend.meta().group(group)),
      deferred_write_limit(kMaxDeferredWriteCount) {}

Packer::Packer(SharedResources& shared) : Packer(shared, shared.worker_executors.size()) {
  if (const auto bucket = shared.config.GetSection("nightly").Find("bucket")) {
    nightly_bucket_ = bucket->AsString();
  }
  shared.packer = this;
}

Packer::Packer(SharedResources& shared, size_t worker_index)
    : backend_(shared, worker_index, /*is_for_packer=*/true),
      is_main_(worker_index == shared.worker_executors.size()),
      max_batch_count_(is_main_ ? shared.worker_executors.size() : kMaxWorkerBatchCount),
      bucket_rates_(kBucketRateWindow) {
  Spawn(backend_.executor(), RemoveIdleQueues());
}

Task<absl::StatusOr<proto::ObjectChangeResponse>> Packer::Write(GroupId group,
                                                                PackingClass packing_class,
                                                                proto::CommitWriteRequest commit,
                                                                FrameHeader header,
                                                                ByteBuffer payload) {
  return RunOnExecutor(backend_.executor(), RunWrite(group, packing_class, std::move(commit),
                                                     std::move(header), std::move(payload)));
}

Task<absl::StatusOr<proto::ObjectChangeResponse>> Packer::RunWrite(GroupId group,
                                                                   PackingClass packing_class,
                                                                   proto::CommitWriteRequest commit,
                                                                   FrameHeader header,
                                                                   ByteBuffer payload) {
  PendingWrite write{.queue_key = ChooseQueue(group, packing_class, commit, payload.size()),
                     .commit = std::move(commit),
                     .header = std::move(header),
                     .payload = std::move(payload)};
  co_await EnqueueAndWait(write);
  for (uint64_t permit_count = 1; !write.result; permit_count = kMaxDeferredWriteCount) {
    const TimePoint wait_start_time = Clock::now();
    const Semaphore::Permit permit =
        co_await GetGroup(group).deferred_write_limit.Acquire(permit_count);
    write.start_time += Clock::now() - wait_start_time;
    co_await EnqueueAndWait(write);
  }
  co_return *std::move(write.result);
}

Packer::QueueKey Packer::ChooseQueue(GroupId group, PackingClass packing_class,
                                     const proto::CommitWriteRequest& commit, uint64_t byte_count) {
  QueueKey key{.group = group, .packing_class = packing_class, .bucket = commit.bucket()};
  const bool may_share = is_main_ && packing_class.transition_id &&
                         (packing_class.is_infrequent_access || key.bucket != nightly_bucket_);
  if (may_share && !bucket_rates_.RecordWrite(
                       key, byte_count, backend_.ChooseBlockSizes(0).packed_bytes, Clock::now())) {
    key.bucket.clear();
  } else {
    key.upload_id = commit.upload_id();
  }
  return key;
}

Task<void> Packer::EnqueueAndWait(PendingWrite& write) {
  write.is_deferred = false;
  Enqueue(write);
  while (!write.result && !write.is_deferred) {
    if (!co_await write.changed.WaitFor(kMaxQueueTime) && write.is_queued) {
      StartBatchIfDue(GetQueue(write.queue_key));
    }
  }
}

Packer::Group& Packer::GetGroup(GroupId group) {
  return groups_.try_emplace(group, backend_, group).first->second;
}

Packer::Queue& Packer::GetQueue(const QueueKey& key) {
  const auto [entry, is_new] = queues_.try_emplace(key);
  if (is_new) entry->second.key = key;
  return entry->second;
}

void Packer::Enqueue(PendingWrite& write) {
  Queue& queue = GetQueue(write.queue_key);
  queue.writes.insert(write.failure_count > 0 ? queue.writes.begin() : queue.writes.end(), &write);
  queue.queued_bytes += write.payload.size();
  write.is_queued = true;
  StartBatchIfDue(queue);
}

Packer::PendingWrite& Packer::Dequeue(Queue& queue) {
  PendingWrite& write = *queue.writes.front();
  queue.writes.pop_front();
  queue.queued_bytes -= write.payload.size();
  write.is_queued = false;
  return write;
}

void Packer::StartBatchIfDue(Queue& queue) {
  const std::multiset<TimePoint>& start_times = queue.append_start_times;
  if (queue.writes.empty() || queue.is_filling_batch || start_times.size() == max_batch_count_)
    return;
  const size_t divisor = is_main_ ? 1 : kWorkerQueueDivisor;
  if (start_times.empty() || queue.queued_bytes >= kMaxQueuedBytes / divisor ||
      queue.writes.size() >= kMaxQueuedWriteCount / divisor ||
      Clock::now() - *start_times.rbegin() >= kMaxQueueTime) {
    queue.is_filling_batch = true;
    Spawn(backend_.executor(), RunBatch(queue));
  }
}

Task<void> Packer::RunBatch(Queue& queue) {
  const auto batch = std::make_shared<Batch>();
  while (!queue.writes.empty() && !batch->is_full()) {
    PendingWrite& write = Dequeue(queue);
    if (const absl::Status status = co_await AddFrames(queue, write, *batch); !status.ok()) {
      // The others would each wait as long for the same error.
      while (!queue.writes.empty()) Dequeue(queue).Finish(status);
      write.Finish(status);
    }
  }
  const auto start_time = queue.append_start_times.insert(Clock::now());
  queue.is_filling_batch = false;
  StartBatchIfDue(queue);
  co_await AppendBatch(*batch);
  RecordFailedNodes(*batch, queue);
  // The appends of one block commit one after another. So a large batch keeps its block until its
  // commit has ended, and the next batch commits beside it in another block.
  const bool keeps_block =
      std::ssize(batch->writes) >= GroupCommitter::kLargeWriteCount &&
      std::ranges::all_of(batch->appends, [](const auto& append) { return append.status.ok(); });
  std::shared_ptr<OpenPackedBlock> block = std::move(batch->block);
  if (keeps_block) batch->kept_block = std::exchange(block, nullptr);
  CommitBatch(queue.key, batch);
  if (block != nullptr) ReleaseBlock(queue, std::move(block));
  queue.append_start_times.erase(start_time);
  queue.last_use_time = Clock::now();
  StartBatchIfDue(queue);
}

Task<absl::Status> Packer::AddFrames(Queue& queue, PendingWrite& write, Batch& batch) {
  write.commit.clear_frames();
  batch.failure_count = std::max(batch.failure_count, write.failure_count);
  FrameHeader header = write.header;
  ByteBuffer payload = write.payload;
  while (!payload.empty()) {
    if (batch.block == nullptr || batch.block->builder.is_full()) {
      CO_RETURN_IF_ERROR(co_await ProvideBlock(queue, batch));
    }
    if (std::optional<proto::Extent> frame = batch.block->builder.AddFrame(header, payload)) {
      *write.commit.add_frames() = *std::move(frame);
    }
  }
  batch.writes.push_back(&write);
  batch.payload_bytes += write.payload.size();
  batch.commit_bytes += write.commit.ByteSizeLong();
  co_return absl::OkStatus();
}

// Gives `batch` a block that has room.
Task<absl::Status> Packer::ProvideBlock(Queue& queue, Batch& batch) {
  if (batch.block != nullptr) batch.sealed_blocks.push_back(std::move(batch.block));
  if (queue.idle_blocks.empty() && !queue.key.upload_id.empty()) AdoptBlocksOfIdleUpload(queue);
  queue.idle_blocks.RemoveFinishedBlocks(backend_.cluster(), batch.sealed_blocks);
  // After a second failure, the placement of a new block avoids the failed racks.
  if (batch.failure_count < 2) {
    batch.block = queue.idle_blocks.TakeBlock(backend_,
                                              /*is_retry=*/batch.failure_count > 0);
  }
  if (batch.block == nullptr) {
    const uint64_t capacity = backend_.ChooseBlockSizes(0).packed_bytes;
    std::optional<OpenedBlock> opened;
    if (queue.failed_nodes.empty()) {
      const uint64_t batch_bytes = std::min(queue.queued_bytes, kMaxBatchBytes);
      opened = backend_.write_pool().Take(backend_, queue.key.group, capacity,
                                          /*expected_count=*/batch_bytes / capacity);
    }
    if (!opened) {
      CO_ASSIGN_OR_RETURN(opened,
                          co_await OpenBlock(backend_, WriteId::Generate(queue.key.group),
                                             RawId::Generate().low, capacity, queue.failed_nodes));
    }
    batch.block = std::make_shared<OpenPackedBlock>(backend_, *opened, capacity);
  }
  batch.appends.push_back({.block = batch.block, .previous_length = batch.block->builder.length()});
  co_return absl::OkStatus();
}

void Packer::AdoptBlocksOfIdleUpload(Queue& queue) {
  const QueueKey& key = queue.key;
  for (auto other = queues_.upper_bound({key.group, key.packing_class, key.bucket, ""});
       queue.idle_blocks.empty() && other != queues_.end() && other->first.group == key.group &&
       other->first.packing_class == key.packing_class && other->first.bucket == key.bucket;
       ++other) {
    Queue& idle = other->second;
    if (idle.IsIdle() && Clock::now() - idle.last_use_time > kUploadIdleTime) {
      std::swap(queue.idle_blocks, idle.idle_blocks);
    }
  }
}

Task<void> Packer::AppendBatch(Batch& batch) {
  std::erase_if(batch.appends, [](const Batch::Append& append) {
    return append.block->builder.length() == append.previous_length;
  });
  const auto run = [](Batch::Append& append, int failure_count) -> Task<void> {
    OpenPackedBlock& block = *append.block;
    append.status = co_await block.appender.Append(block.builder.TakeBuffers(),
                                                   block.builder.is_full(), failure_count);
  };
  if (batch.appends.size() == 1) co_return co_await run(batch.appends[0], batch.failure_count);
  std::vector<Task<void>> tasks;
  tasks.reserve(batch.appends.size());
  for (Batch::Append& append : batch.appends) tasks.push_back(run(append, batch.failure_count));
  co_await WhenAll(std::move(tasks));
}

void Packer::RecordFailedNodes(const Batch& batch, Queue& queue) {
  bool has_failure = false;
  for (const Batch::Append& append : batch.appends) {
    const std::set<NodeId>& nodes = append.block->appender.failed_nodes();
    queue.failed_nodes.insert(nodes.begin(), nodes.end());
    has_failure |= !append.status.ok();
  }
  if (!has_failure) queue.failed_nodes.clear();
}

// Call it after the block's last append was submitted, so that a seal follows that.
void Packer::ReleaseBlock(Queue& queue, std::shared_ptr<OpenPackedBlock> block) {
  const uint64_t synced_length = block->appender.synced().length();
  block->hole_bytes += block->builder.length() - synced_length;
  if (block->appender.is_lagging() && synced_length > 0 && !block->builder.is_full() &&
      block->hole_bytes <= block->builder.capacity() / kMaxHoleDivisor) {
    Spawn(backend_.executor(), ResumeLaggingBlock(queue.key, std::move(block)));
    return;
  }
  block->is_abandoned |= block->builder.length() != synced_length;
  queue.idle_blocks.AddBlock(std::move(block));
}

// Commits the late append without its writes, so that the block can take further ones.
Task<void> Packer::ResumeLaggingBlock(QueueKey key, std::shared_ptr<OpenPackedBlock> block) {
  const uint64_t previous_length = block->appender.synced().length();
  const bool is_synced = co_await block->appender.FinishLaggingAppend();
  block->is_abandoned |= !is_synced;
  if (!block->is_abandoned) {
    const auto batch = std::make_shared<Batch>();
    batch->appends.push_back({.block = block, .previous_length = previous_length});
    CommitBatch(key, batch);
  }
  GetQueue(key).idle_blocks.AddBlock(std::move(block));
}

void Packer::CommitBatch(const QueueKey& key, const std::shared_ptr<Batch>& batch) {
  proto::CommitAppendsRequest request;
  for (const auto& block : batch->sealed_blocks) {
    request.add_sealed_lengths(block->appender.synced().length());
    request.add_sealed_block_ids(block->id());
    if (block->is_abandoned || block->builder.length() != block->appender.synced().length()) {
      request.add_abandoned_block_ids(block->id());
    }
  }
  for (const Batch::Append& append : batch->appends) {
    if (!append.status.ok()) continue;
    proto::BlockAppend& entry = *request.add_appends();
    *entry.mutable_block() = append.block->appender.synced();
    entry.set_previous_length(append.previous_length);
    entry.set_bucket(key.bucket);
    entry.set_is_infrequent_access(key.packing_class.is_infrequent_access);
  }
  for (PendingWrite* write : std::exchange(batch->writes, {})) {
    if (const absl::Status status = batch->GetAppendStatus(*write); status.ok()) {
      batch->writes.push_back(write);
      *request.add_writes() = write->commit;
    } else {
      RetryWrite(*write, status);
    }
  }
  if (request.appends().empty() && request.sealed_block_ids().empty()) return;
  GetGroup(key.group).committer.Submit(std::move(request),
                                       [this, key, batch](const auto& response) {
                                         if (batch->kept_block != nullptr)
                                           ReleaseBlock(GetQueue(key), batch->kept_block);
                                         FinishBatch(*batch, response);
                                       });
}

void Packer::FinishBatch(const Batch& batch,
                         const absl::StatusOr<proto::CommitAppendsResponse>& response) {
  const auto is_refused = [&](const Batch::Append& append) {
    return !response.ok() ||
           std::ranges::count(response->refused_block_ids(), append.block->id()) > 0;
  };
  for (const Batch::Append& append : batch.appends)
    append.block->is_abandoned |= is_refused(append);
  for (int index = 0; PendingWrite * write : batch.writes) {
    if (!response.ok()) {
      // The cause may be another client's write, so this one is worth repeating.
      write->Finish(absl::UnavailableError(response.status().message()));
    } else if (const auto& result = response->results(index++); result.has_change()) {
      write->Finish(result.change());
    } else if (result.error_code() != 0) {
      write->Finish(
          absl::Status(static_cast<absl::StatusCode>(result.error_code()), result.error_message()));
    } else if (Clock::now() - write->start_time < kSealRetryTimeout) {
      // `meta` has deleted the new blocks that only this write used, so the retry must avoid them.
      bool is_deferred = true;
      for (const Batch::Append& append : batch.appends) {
        if (!append.HoldsFrameOf(*write)) continue;
        append.block->is_abandoned = true;
        is_deferred &= !is_refused(append);
      }
      if (is_deferred) {
        write->is_deferred = true;
        write->changed.NotifyAll();
      } else {
        Enqueue(*write);
      }
    } else {
      write->Finish(absl::UnavailableError("CommitAppends: every block was sealed or refused"));
    }
  }
}

void Packer::RetryWrite(PendingWrite& write, const absl::Status& cause) {
  if (++write.failure_count < kMaxAppendFailureCount) {
    Enqueue(write);
  } else {
    write.Finish(cause);
  }
}

Task<void> Packer::RemoveIdleQueues() {
  while (true) {
    co_await Sleep(kUploadIdleTime);
    for (auto& [key, queue] : queues_) {
      const auto batch = std::make_shared<Batch>();
      queue.idle_blocks.RemoveFinishedBlocks(backend_.cluster(), batch->sealed_blocks);
      if (!batch->sealed_blocks.empty()) CommitBatch(key, batch);
    }
    std::erase_if(queues_, [](const auto& entry) {
      return entry.second.IsIdle() && entry.second.idle_blocks.empty();
    });
  }
}

}  // namespace stripeline::gateway
