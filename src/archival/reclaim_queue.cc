#include "archival/reclaim_queue.h"

#include <algorithm>
#include <span>

namespace stripeline {

void ReclaimQueue::AddTombstone(const proto::CopyRecord& record) {
  if (record.state() != proto::COPY_TOMBSTONED || copy_ids_.size() >= kMaxCopyCount) return;
  if (!copy_ids_.emplace(record.node_id(), record.copy_id()).second) return;
  NodeQueue& queue = queues_[{record.node_id(), record.tombstone_cause()}];
  if (record.has_delete_condition()) queue.conditions[record.copy_id()] = record.delete_condition();
  queue.copies.emplace_back(record.copy_id(),
                            record.block_id().empty() ? kAnyDisk : record.disk_index());
}

std::vector<DeleteBatch> ReclaimQueue::TakeBatches(
    TimePoint now, bool is_flushing, const std::function<bool(NodeId)>& is_reachable) {
  const Duration interval = std::max(
      kBatchInterval, FromSeconds(static_cast<double>(queues_.size()) / kMaxBatchesPerSecond));
  std::vector<DeleteBatch> batches;
  for (auto& [key, queue] : queues_) {
    if (queue.copies.empty() || queue.is_in_flight) continue;
    const auto [node, cause] = key;
    if (!is_reachable(node)) {
      for (const auto& [copy_id, disk_index] : queue.copies) copy_ids_.erase({node, copy_id});
      queue.copies.clear();
      queue.conditions.clear();
      continue;
    }
    const bool is_full = queue.copies.size() >= kMaxBatchSize;
    // Compaction keeps writing while retired stripes wait, so a delay raises its peak footprint.
    const bool is_due = cause == proto::TOMBSTONE_STRIPE_RETIRED || now >= queue.next_batch_at;
    if (!is_flushing && !is_full && !is_due) continue;

    const auto first = is_full ? queue.copies.end() - kMaxBatchSize : queue.copies.begin();
    DeleteBatch& batch = batches.emplace_back(DeleteBatch{.node = node, .cause = cause});
    for (auto& [copy_id, disk_index] : std::span(first, queue.copies.end())) {
      if (auto condition = queue.conditions.extract(copy_id)) {
        batch.conditions[batch.copy_ids.size()] = std::move(condition.mapped());
      }
      batch.copy_ids.push_back(std::move(copy_id));
      batch.disk_indexes.push_back(disk_index);
    }
    queue.copies.erase(first, queue.copies.end());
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
