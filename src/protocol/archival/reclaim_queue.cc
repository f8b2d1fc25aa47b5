#include "protocol/archival/reclaim_queue.h"

#include <algorithm>
#include <iterator>

namespace stripeline {

void ReclaimQueue::AddTombstone(const proto::CopyRecord& record) {
  if (record.state() != proto::COPY_TOMBSTONED || copy_ids_.size() >= kMaxCopyCount) return;
  if (!copy_ids_.emplace(record.node_id(), record.copy_id()).second) return;
  queues_[{record.node_id(), record.tombstone_cause()}].copy_ids.push_back(record.copy_id());
}

std::vector<DeleteBatch> ReclaimQueue::TakeBatches(
    TimePoint now, bool is_flushing, const std::function<bool(NodeId)>& is_reachable) {
  const Duration interval = std::max(
      kBatchInterval, FromSeconds(static_cast<double>(queues_.size()) / kMaxBatchesPerSecond));
  std::vector<DeleteBatch> batches;
  for (auto& [key, queue] : queues_) {
    if (queue.copy_ids.empty() || queue.is_in_flight) continue;
    const auto [node, cause] = key;
    if (!is_reachable(node)) {
      for (const std::string& copy_id : queue.copy_ids) copy_ids_.erase({node, copy_id});
      queue.copy_ids.clear();
      continue;
    }
    const bool is_full = queue.copy_ids.size() >= kMaxBatchSize;
    if (!is_flushing && !is_full && now < queue.next_batch_at) continue;

    const auto first = is_full ? queue.copy_ids.end() - kMaxBatchSize : queue.copy_ids.begin();
    batches.push_back({.node = node,
                       .cause = cause,
                       .copy_ids = {std::make_move_iterator(first),
                                    std::make_move_iterator(queue.copy_ids.end())}});
    queue.copy_ids.erase(first, queue.copy_ids.end());
    queue.is_in_flight = true;
    queue.next_batch_at = now + interval;
  }
  return batches;
}

void ReclaimQueue::FinishBatch(const DeleteBatch& batch) {
  for (const std::string& copy_id : batch.copy_ids) copy_ids_.erase({batch.node, copy_id});
  queues_[{batch.node, batch.cause}].is_in_flight = false;
}

}  // namespace stripeline
