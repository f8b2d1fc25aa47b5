#include "node/delete_condition.h"

#include <set>

#include "metadata/deletion_rule.h"
#include "node/disk_calls.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {

Task<DeleteDecision> EvaluateDeleteCondition(NodeContext& context, IoClass io_class, CopyId copy_id,
                                             proto::DeleteCondition condition) {
  // Heartbeats check only the root's history.
  const int64_t start_unix_ms = copy_id.GetOwnerGroup() == kRootGroup
                                    ? context.heartbeats.GetContactStartUnixMs(Clock::now())
                                    : HeartbeatHistory::kNoContact;
  const auto is_certain = [&](uint64_t file_length) {
    return metadata::IsTombstoneCertain(condition, start_unix_ms, file_length);
  };
  if (is_certain(UINT64_MAX)) co_return DeleteDecision::kDelete;
  std::set<DiskIndex> unsearched_indexes = context.disks.ListIndexes();
  for (const IndexedDisk& disk : context.disks.ListDisks()) {
    if (!IsWorking(*disk.disk)) continue;
    const auto get_size = [copy_id](const PieceStore& store) -> absl::StatusOr<uint64_t> {
      absl::StatusOr<uint64_t> size = GetFileSize(store.GetPiecePath(copy_id));
      if (absl::IsNotFound(size.status())) RETURN_IF_ERROR(store.ConfirmAbsence());
      return size;
    };
    const absl::StatusOr<uint64_t> size = co_await RunOnStore(disk.disk, io_class, get_size);
    if (size.ok()) {
      co_return is_certain(GetStoredLength(*size)) ? DeleteDecision::kDelete
                                                   : DeleteDecision::kKeep;
    }
    // After any other error the file may be intact, and a deferred delete would remove it.
    if (absl::IsNotFound(size.status()) || IsCorruptEntry(size.status()))
      unsearched_indexes.erase(disk.index);
  }
  for (const DiskIndex index : unsearched_indexes) context.disks.NoteSkippedDelete(index);
  co_return unsearched_indexes.empty() ? DeleteDecision::kDelete : DeleteDecision::kUnknown;
}

}  // namespace stripeline
