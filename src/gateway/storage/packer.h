#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "gateway/storage/group_committer.h"
#include "net/async.h"
#include "packing/frame.h"

namespace stripeline::gateway {

class Backend;

// Appends small objects, and the ends of large ones, to the open blocks of one event loop. The
// writes that arrive during one append share the next append, its sync and its transaction. It
// takes only complete payloads, so no client can delay it. See journal/packing.md.
class Packer {
 public:
  explicit Packer(Backend& backend);

  // The packer must outlive the event loop.
  void Start();

  const Executor& executor() const;

  // Stores the non-empty `payload`, which follows the blocks of `commit`, and publishes the object
  // or part as CommitWrite would. `payload` must outlive the call.
  Task<absl::StatusOr<proto::ObjectChangeResponse>> Write(proto::CommitWriteRequest commit,
                                                          FrameHeader header,
                                                          std::string_view payload);

 private:
  struct PendingWrite;
  struct OpenPackedBlock;
  struct Batch;

  // The writes that fill the same blocks: the objects of a bucket, or the parts of one upload.
  struct Queue {
    std::string bucket;
    bool is_for_upload = false;
    std::deque<PendingWrite*> writes;
    std::shared_ptr<OpenPackedBlock> block;
    std::set<NodeId> failed_nodes;  // Since the last batch whose appends all succeeded.
    bool is_draining = false;
    TimePoint last_use_time;
  };

  void Enqueue(PendingWrite& write);
  Task<void> Drain(Queue& queue);
  Task<absl::Status> AddFrames(Queue& queue, PendingWrite& write, Batch& batch);
  Task<absl::Status> ProvideBlock(Queue& queue, Batch& batch);
  Task<void> AppendBatch(Batch& batch);
  static void RecordFailedNodes(const Batch& batch, Queue& queue);
  void CommitBatch(const std::string& bucket, const std::shared_ptr<Batch>& batch);
  void FinishBatch(const Batch& batch,
                   const absl::StatusOr<proto::CommitAppendsResponse>& response);
  void RetryWrite(PendingWrite& write, const absl::Status& cause);
  Task<void> RemoveIdleQueues();

  Backend& backend_;
  GroupCommitter committer_;
  Semaphore deferred_write_limit_;
  std::map<std::pair<std::string, std::string>, Queue> queues_;  // By bucket and upload ID.
};

}  // namespace stripeline::gateway
