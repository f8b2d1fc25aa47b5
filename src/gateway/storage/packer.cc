#include "gateway/storage/packer.h"

#include <algorithm>
#include <optional>

#include "gateway/storage/backend.h"
#include "gateway/storage/block_appender.h"
#include "metadata/transaction.h"
#include "packing/block_builder.h"

namespace stripeline::gateway {
namespace {

// A batch takes no further write beyond these sizes.
constexpr uint64_t kMaxBatchBytes = 8 * kMiB;
constexpr size_t kMaxBatchWriteCount = 256;
constexpr size_t kMaxBatchBlockCount = 64;
// `meta` seals a block kResultRetention after its first commit.
constexpr Duration kMaxBlockAge = metadata::kResultRetention - 30s;
// An upload that has written nothing for this long leaves its open block to another upload.
constexpr Duration kUploadIdleTime = 5s;
// Jobs and deletes seal blocks without any fault, so such retries do not count as failures.
constexpr Duration kSealRetryTimeout = 30s;
// `meta` defers the rest of a group after writes that touch large records, and a deferred write is
// appended again. At most this many are repeated at a time, and one if it was deferred before.
constexpr uint64_t kMaxDeferredWriteCount = 16;

}  // namespace

struct Packer::PendingWrite {
  proto::CommitWriteRequest commit;
  FrameHeader header;
  std::string_view payload;
  TimePoint start_time = Clock::now();
  int failure_count = 0;
  std::optional<absl::StatusOr<proto::ObjectChangeResponse>> result;
  Condition changed;  // The write has a result, or `meta` has deferred it.

  void Finish(absl::StatusOr<proto::ObjectChangeResponse> outcome) {
    result = std::move(outcome);
    changed.NotifyAll();
  }
};

struct Packer::OpenPackedBlock {
  PackedBlockBuilder builder;
  BlockAppender appender;
  TimePoint open_time = Clock::now();
  bool is_abandoned = false;  // An append or a commit has failed.

  const std::string& id() const { return appender.synced().block_id(); }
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

Packer::Packer(Backend& backend)
    : backend_(backend),
      committer_(backend.executor(), backend.meta()),
      deferred_write_limit_(kMaxDeferredWriteCount) {}

void Packer::Start() { Spawn(executor(), RemoveIdleQueues()); }

const Executor& Packer::executor() const { return backend_.executor(); }

Task<absl::StatusOr<proto::ObjectChangeResponse>> Packer::Write(proto::CommitWriteRequest commit,
                                                                FrameHeader header,
                                                                std::string_view payload) {
  PendingWrite write{.commit = std::move(commit), .header = std::move(header), .payload = payload};
  Enqueue(write);
  co_await write.changed.Wait();
  for (uint64_t permit_count = 1; !write.result; permit_count = kMaxDeferredWriteCount) {
    const TimePoint wait_start_time = Clock::now();
    const Semaphore::Permit permit = co_await deferred_write_limit_.Acquire(permit_count);
    write.start_time += Clock::now() - wait_start_time;
    Enqueue(write);
    co_await write.changed.Wait();
  }
  co_return *std::move(write.result);
}

void Packer::Enqueue(PendingWrite& write) {
  Queue& queue = queues_[{write.commit.bucket(), write.commit.upload_id()}];
  queue.bucket = write.commit.bucket();
  queue.is_for_upload = !write.commit.upload_id().empty();
  queue.writes.insert(write.failure_count > 0 ? queue.writes.begin() : queue.writes.end(), &write);
  if (!std::exchange(queue.is_draining, true)) Spawn(executor(), Drain(queue));
}

Task<void> Packer::Drain(Queue& queue) {
  while (!queue.writes.empty()) {
    const auto batch = std::make_shared<Batch>();
    while (!queue.writes.empty() && !batch->is_full()) {
      PendingWrite& write = *queue.writes.front();
      queue.writes.pop_front();
      if (const absl::Status status = co_await AddFrames(queue, write, *batch); !status.ok()) {
        // The others would each wait as long for the same error.
        for (PendingWrite* other : std::exchange(queue.writes, {})) other->Finish(status);
        write.Finish(status);
      }
    }
    co_await AppendBatch(*batch);
    RecordFailedNodes(*batch, queue);
    CommitBatch(queue.bucket, batch);
  }
  queue.is_draining = false;
  queue.last_use_time = Clock::now();
}

Task<absl::Status> Packer::AddFrames(Queue& queue, PendingWrite& write, Batch& batch) {
  write.commit.clear_frames();
  FrameHeader header = write.header;
  std::string_view payload = write.payload;
  while (!payload.empty()) {
    if (batch.appends.empty() || batch.appends.back().block != queue.block ||
        queue.block->builder.is_full()) {
      CO_RETURN_IF_ERROR(co_await ProvideBlock(queue, batch));
    }
    if (std::optional<proto::Extent> frame = queue.block->builder.AddFrame(header, payload)) {
      *write.commit.add_frames() = *std::move(frame);
    }
  }
  batch.writes.push_back(&write);
  batch.payload_bytes += write.payload.size();
  batch.commit_bytes += write.commit.ByteSizeLong();
  batch.failure_count = std::max(batch.failure_count, write.failure_count);
  co_return absl::OkStatus();
}

// Gives `queue` a block that has room, and adds that block to `batch`.
Task<absl::Status> Packer::ProvideBlock(Queue& queue, Batch& batch) {
  for (auto other = queues_.lower_bound({queue.bucket, ""});
       queue.block == nullptr && queue.is_for_upload && other != queues_.end() &&
       other->second.bucket == queue.bucket;
       ++other) {
    Queue& idle = other->second;
    if (idle.is_for_upload && !idle.is_draining &&
        Clock::now() - idle.last_use_time > kUploadIdleTime) {
      queue.block = std::move(idle.block);
    }
  }
  if (const OpenPackedBlock* block = queue.block.get();
      block != nullptr && (block->builder.is_full() || block->is_abandoned ||
                           Clock::now() - block->open_time > kMaxBlockAge ||
                           !block->appender.CanStore(/*byte_count=*/1))) {
    batch.sealed_blocks.push_back(std::exchange(queue.block, nullptr));
  }
  if (queue.block == nullptr) {
    const uint64_t capacity = backend_.ChooseBlockSizes(0).packed_bytes;
    std::optional<OpenedBlock> opened;
    if (queue.failed_nodes.empty()) opened = backend_.write_pool().Take(capacity);
    if (!opened) {
      CO_ASSIGN_OR_RETURN(
          opened, co_await OpenBlock(backend_, WriteId::Generate(), RawId::Generate().low, capacity,
                                     queue.failed_nodes));
    }
    const BlockId block_id(opened->write_id.high(), opened->write_id.low());
    queue.block =
        std::make_shared<OpenPackedBlock>(PackedBlockBuilder(block_id, capacity),
                                          BlockAppender(backend_, block_id, *opened, capacity));
  }
  batch.appends.push_back({.block = queue.block, .previous_length = queue.block->builder.length()});
  co_return absl::OkStatus();
}

Task<void> Packer::AppendBatch(Batch& batch) {
  std::erase_if(batch.appends, [](const Batch::Append& append) {
    return append.block->builder.length() == append.previous_length;
  });
  const auto run = [](Batch::Append& append, int failure_count) -> Task<void> {
    OpenPackedBlock& block = *append.block;
    std::vector<SharedBytes> buffers;
    for (std::string& bytes : block.builder.TakeBuffers()) {
      buffers.push_back(std::make_shared<std::string>(std::move(bytes)));
    }
    append.status =
        co_await block.appender.Append(std::move(buffers), block.builder.is_full(), failure_count);
    block.is_abandoned |= !append.status.ok();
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

void Packer::CommitBatch(const std::string& bucket, const std::shared_ptr<Batch>& batch) {
  proto::CommitAppendsRequest request;
  for (const auto& block : batch->sealed_blocks) {
    request.add_sealed_block_ids(block->id());
    if (block->is_abandoned) request.add_abandoned_block_ids(block->id());
  }
  for (const Batch::Append& append : batch->appends) {
    if (!append.status.ok()) continue;
    proto::BlockAppend& entry = *request.add_appends();
    *entry.mutable_block() = append.block->appender.synced();
    entry.set_previous_length(append.previous_length);
    entry.set_bucket(bucket);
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
  committer_.Submit(std::move(request),
                    [this, batch](const auto& response) { FinishBatch(*batch, response); });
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
      if (queue.is_draining || queue.block == nullptr ||
          (!queue.block->is_abandoned && Clock::now() - queue.block->open_time <= kMaxBlockAge)) {
        continue;
      }
      const auto batch = std::make_shared<Batch>();
      batch->sealed_blocks.push_back(std::exchange(queue.block, nullptr));
      CommitBatch(queue.bucket, batch);
    }
    std::erase_if(queues_, [](const auto& entry) {
      return !entry.second.is_draining && entry.second.block == nullptr;
    });
  }
}

}  // namespace stripeline::gateway
