#include "node/delete_condition.h"

#include <set>

#include "node/disk_calls.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {

Task<DeleteDecision> EvaluateDeleteCondition(NodeContext& context, IoClass io_class, CopyId copy_id,
                                             proto::DeleteCondition condition) {
  if (context.heartbeats.IsContinuousSince(condition.since_unix_ms(), Clock::now())) {
    co_return DeleteDecision::kDelete;
  }
  std::set<DiskIndex> unsearched_indexes = context.disks.ListIndexes();
  for (const IndexedDisk& disk : context.disks.ListDisks()) {
    if (!IsWorking(*disk.disk)) continue;
    const absl::StatusOr<uint64_t> size = co_await RunOnStore(
        disk.disk, io_class,
        [copy_id](const PieceStore& store) { return GetFileSize(store.GetPiecePath(copy_id)); });
    if (size.ok()) {
      co_return GetStoredLength(*size) > condition.max_length() ? DeleteDecision::kKeep
                                                                : DeleteDecision::kDelete;
    }
    // As for the reconciler, a file that cannot be examined on a working disk holds no data.
    if (!absl::IsUnavailable(size.status())) unsearched_indexes.erase(disk.index);
  }
  for (const DiskIndex index : unsearched_indexes) context.disks.NoteSkippedDelete(index);
  co_return unsearched_indexes.empty() ? DeleteDecision::kDelete : DeleteDecision::kUnknown;
}

}  // namespace stripeline
