#include "node/delete_condition.h"

#include "node/disk_calls.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {

Task<DeleteDecision> EvaluateDeleteCondition(NodeContext& context, IoClass io_class, CopyId copy_id,
                                             proto::DeleteCondition condition) {
  if (context.heartbeats.IsContinuousSince(condition.since_unix_ms(), Clock::now())) {
    co_return DeleteDecision::kDelete;
  }
  size_t unsearched_disk_count = context.disks.ListIndexes().size();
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
    if (!absl::IsUnavailable(size.status())) --unsearched_disk_count;
  }
  co_return unsearched_disk_count == 0 ? DeleteDecision::kDelete : DeleteDecision::kUnknown;
}

}  // namespace stripeline
