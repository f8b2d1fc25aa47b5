#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "gateway/storage/backend.h"
#include "gateway/storage/group_committer.h"
#include "gateway/storage/open_block_set.h"
#include "gateway/storage/packing_class.h"
#include "gateway/storage/write_rate_table.h"
#include "net/async.h"
#include "packing/frame.h"

namespace stripeline::gateway {

// Appends small objects, and the ends of large ones, to the open blocks of a gateway process. The
// writes that arrive during one append share the next append, its sync and its transaction. A
// bucket appends to further blocks only while its writes would otherwise queue. The packer takes
// only complete payloads, so no client can delay it. See journal/packing.md and
// journal/full-blocks.md.
class Packer {
 public:
  // The packer of the process. It runs on the main event loop, which it must outlive. The cluster
  // view must be loaded.
  explicit Packer(SharedResources& shared);
  // Likewise for one worker's loop. See Backend::ChoosePacker.
  Packer(SharedResources& shared, size_t worker_index);

  // Stores the non-empty `payload`, which follows the blocks of `commit`, and publishes the object
  // or part as CommitWrite would in `group`. For any event loop.
  Task<absl::StatusOr<proto::ObjectChangeResponse>> Write(GroupId group, PackingClass packing_class,
                                                          proto::CommitWriteRequest commit,
                                                          FrameHeader header, ByteBuffer payload);

 private:
  struct PendingWrite;
  struct Batch;

  // The writes that fill the same blocks: a metadata group's objects of a bucket, the parts of
  // one upload or, with an empty `bucket`, the writes to all quiet buckets.
  struct QueueKey {
    GroupId group = kRootGroup;
    PackingClass packing_class;
    std::string bucket;
    std::string upload_id;

    auto operator<=>(const QueueKey&) const = default;
  };
  struct Queue {
    QueueKey key;
    std::deque<PendingWrite*> writes;
    uint64_t queued_bytes = 0;
    OpenBlockSet idle_blocks;
    std::set<NodeId> failed_nodes;  // Since the last batch whose appends all succeeded.
    bool is_filling_batch = false;  // RunBatch is about to take `writes`.
    std::multiset<TimePoint> append_start_times;  // Of the batches that are being appended.
    TimePoint last_use_time;

    bool IsIdle() const { return !is_filling_batch && append_start_times.empty(); }
  };

  // No write waits for another metadata group.
  struct Group {
    Group(Backend& backend, GroupId group);

    GroupCommitter committer;
    Semaphore deferred_write_limit;
  };

  Task<absl::StatusOr<proto::ObjectChangeResponse>> RunWrite(GroupId group,
                                                             PackingClass packing_class,
                                                             proto::CommitWriteRequest commit,
                                                             FrameHeader header,
                                                             ByteBuffer payload);
  QueueKey ChooseQueue(GroupId group, PackingClass packing_class,
                       const proto::CommitWriteRequest& commit, uint64_t byte_count);
  Task<void> EnqueueAndWait(PendingWrite& write);
  Group& GetGroup(GroupId group);
  Queue& GetQueue(const QueueKey& key);
  void Enqueue(PendingWrite& write);
  static PendingWrite& Dequeue(Queue& queue);
  void StartBatchIfDue(Queue& queue);
  Task<void> RunBatch(Queue& queue);
  Task<absl::Status> AddFrames(Queue& queue, PendingWrite& write, Batch& batch);
  Task<absl::Status> ProvideBlock(Queue& queue, Batch& batch);
  void AdoptBlocksOfIdleUpload(Queue& queue);
  Task<void> AppendBatch(Batch& batch);
  static void RecordFailedNodes(const Batch& batch, Queue& queue);
  void ReleaseBlock(Queue& queue, std::shared_ptr<OpenPackedBlock> block);
  Task<void> ResumeLaggingBlock(QueueKey key, std::shared_ptr<OpenPackedBlock> block);
  void CommitBatch(const QueueKey& key, const std::shared_ptr<Batch>& batch);
  void FinishBatch(const Batch& batch,
                   const absl::StatusOr<proto::CommitAppendsResponse>& response);
  void RetryWrite(PendingWrite& write, const absl::Status& cause);
  Task<void> RemoveIdleQueues();

  Backend backend_;
  const bool is_main_;
  const size_t max_batch_count_;  // That one queue appends at a time.
  std::string nightly_bucket_;    // It shares no block, since only it is archived.
  WriteRateTable<QueueKey> bucket_rates_;
  std::map<GroupId, Group> groups_;
  std::map<QueueKey, Queue> queues_;
};

}  // namespace stripeline::gateway
