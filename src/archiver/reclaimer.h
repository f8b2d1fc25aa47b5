#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <utility>

#include "archival/reclaim_queue.h"
#include "archiver/group_monitor.h"
#include "dispatch/control_channel.h"
#include "net/async.h"

namespace stripeline {

// The cluster's one delete path: deletes tombstoned copies from their nodes, which log each file,
// and then purges the tombstones. It runs on the leader whether or not there is a job.
//
// Spare replicas are deleted over the archival traffic class, and everything else over the repair
// class. Used from one event loop. It lives as long as the leadership.
class Reclaimer {
 public:
  Reclaimer(GroupMonitor& monitor, ControlChannel& archival_channel,
            ControlChannel& repair_channel);

  // Starts deleting, and polling for tombstones and for stripes whose reclaim was deferred.
  void Start();

  // Queues the tombstones that a transaction has returned, ahead of the next poll.
  void AddTombstones(const google::protobuf::RepeatedPtrField<proto::CopyRecord>& tombstones);

  // `observer`, unless empty, sees every tombstone, usually within a second and maybe repeatedly.
  void SetObserver(std::function<void(const proto::CopyRecord&)> observer) {
    observer_ = std::move(observer);
  }

  // `observer`, unless empty, is called when a node has deleted spare replicas.
  void SetSpareDeleteObserver(std::function<void(NodeId)> observer) {
    spare_delete_observer_ = std::move(observer);
  }

  // While set, deletes are sent without being collected into batches first: for the end of a job.
  void SetFlushing(bool is_flushing);

  // Returns once nothing is queued or in flight, or at `deadline`.
  Task<void> WaitUntilIdle(TimePoint deadline);

  size_t queued_copy_count() const { return queue_.copy_count(); }
  uint64_t deleted_copy_count() const { return deleted_copy_count_; }

 private:
  Task<void> DispatchBatches();
  Task<void> DeleteFromNode(DeleteBatch batch);
  Task<void> PurgeDeletedBatches();
  void FinishBatch(const DeleteBatch& batch);
  // The tombstones of a group that is down stay, and are listed again when it is back.
  Task<absl::Status> PurgeCopies(proto::PurgeCopiesRequest request);
  Task<void> PollMetadata(MetaClient& meta);
  Task<absl::Status> ReclaimDeferredSpares(MetaClient& meta, std::string& page_token);
  Task<absl::Status> LoadTombstones(MetaClient& meta);

  GroupMonitor& monitor_;
  ControlChannel& archival_channel_;
  ControlChannel& repair_channel_;
  const NodeDirectory& directory_;
  ReclaimQueue queue_;
  std::function<void(const proto::CopyRecord&)> observer_;
  std::function<void(NodeId)> spare_delete_observer_;
  bool is_flushing_ = false;
  Event has_work_;
  std::deque<DeleteBatch> deleted_batches_;  // Acknowledged by their nodes and not yet purged.
  Event has_deleted_batches_;
  Condition became_idle_;
  uint64_t deleted_copy_count_ = 0;
};

}  // namespace stripeline
