#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "proto/records.pb.h"

namespace stripeline {

// Tombstoned copies on one node that are deleted with one request.
struct DeleteBatch {
  NodeId node = 0;
  proto::TombstoneCause cause = proto::TOMBSTONE_CAUSE_UNSPECIFIED;
  std::vector<std::string> copy_ids;
  std::vector<DiskIndex> disk_indexes;  // Parallel to `copy_ids`; kAnyDisk if unknown.
  std::map<uint32_t, proto::DeleteCondition> conditions;  // By index in `copy_ids`.
  // From the node's answer.
  std::vector<std::string> unconfirmed_copy_ids;
  std::vector<std::string> kept_copy_ids;
};

// Decides which copies to delete and when. It is the only source of delete requests, and accepts
// only records that the metadata service has tombstoned.
//
// For each batch the caller deletes the files, purges the tombstones once the node has
// acknowledged, and then calls FinishBatch. The queue is a bounded cache: whatever it drops, or
// fails to delete, is still tombstoned and is added again by a later listing.
class ReclaimQueue {
 public:
  static constexpr size_t kMaxCopyCount = 1'000'000;
  // Keeps a request within the control reserve of a slow link.
  static constexpr size_t kMaxBatchSize = 128;
  // Deletes on one node are collected for this long, because a request costs 15 times the bytes of
  // one more copy ID.
  static constexpr Duration kBatchInterval = 1s;
  // The interval is longer on a cluster where it would give more requests than this.
  static constexpr double kMaxBatchesPerSecond = 1000;

  // Ignores a record that is not tombstoned or is already queued.
  void AddTombstone(const proto::CopyRecord& record);

  // Returns the batches that are due, at most one in flight per node and cause. With `is_flushing`,
  // and for retired stripes, does not wait for kBatchInterval. Drops the copies on nodes for which
  // `is_reachable` is false.
  std::vector<DeleteBatch> TakeBatches(TimePoint now, bool is_flushing,
                                       const std::function<bool(NodeId)>& is_reachable);

  // Ends a batch, whether or not it succeeded.
  void FinishBatch(const DeleteBatch& batch);

  // The number of copies that are queued or in flight.
  size_t copy_count() const { return copy_ids_.size(); }

 private:
  struct NodeQueue {
    std::vector<std::pair<std::string, DiskIndex>> copies;
    std::map<std::string, proto::DeleteCondition> conditions;  // By copy ID.
    bool is_in_flight = false;
    TimePoint next_batch_at;
  };

  absl::btree_map<std::pair<NodeId, proto::TombstoneCause>, NodeQueue> queues_;
  absl::flat_hash_set<std::pair<NodeId, std::string>> copy_ids_;
};

}  // namespace stripeline
