#include "metadata/operations.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "metadata/deletion_rule.h"
#include "metadata/history.h"
#include "metadata/pins.h"
#include "metadata/quarantine.h"
#include "metadata/releases.h"

namespace stripeline::metadata {
namespace {

// Aborting an operation tombstones all of its copies in one transaction.
constexpr uint32_t kMaxCopiesPerOperation = 16'384;

absl::Status CountListedCopy(proto::OperationRecord& operation) {
  operation.set_copy_count(operation.copy_count() + 1);
  return CheckCount("the operation's copy list", operation.copy_count(), kMaxCopiesPerOperation);
}

absl::Status MakeCopyInUseError(std::string_view copy_id) {
  return absl::InvalidArgumentError(
      absl::StrCat("copy_id=", EncodeHex(copy_id), " is already in use"));
}

void SetExpiry(Transaction& state, proto::OperationRecord& operation, Duration delay) {
  if (operation.expires_at_unix_ms() != 0) {
    state.Delete(MakeKey(Table::kExpiry, operation.expires_at_unix_ms(), operation.operation_id()));
  }
  operation.set_expires_at_unix_ms(std::max(state.now_unix_ms() + ToMilliseconds(delay),
                                            state.GetCursors().first_expiry_unix_ms()));
  state.PutBytes(MakeKey(Table::kExpiry, operation.expires_at_unix_ms(), operation.operation_id()));
}

void ReleaseListedCopy(Transaction& state, const proto::OperationRecord& operation,
                       const std::string& key, const proto::ListedCopyRecord& listed,
                       bool is_orphaned) {
  const std::string copy_id = GetTrailingId(key);
  state.Delete(key);
  if (listed.is_bound()) {
    state.AddSpace(proto::SpaceCounters::kPendingCopyCountFieldNumber, -1);
    const auto copy =
        state.Get<proto::CopyRecord>(MakeKey(Table::kCopy, listed.node_id(), copy_id));
    if (copy.state() != proto::COPY_PENDING) return;
    DiscardOperationCopy(state, operation, listed.node_id(), copy_id, is_orphaned);
  } else {
    state.Delete(MakeKey(Table::kReservation, copy_id));
    if (operation.state() == proto::OPERATION_COMMITTED) return;
    DiscardOperationCopy(state, operation, std::nullopt, copy_id, is_orphaned);
  }
}

void ReleaseListedCopies(Transaction& state, const proto::OperationRecord& operation,
                         bool is_orphaned) {
  std::vector<std::pair<std::string, proto::ListedCopyRecord>> entries;
  state.store().ScanPrefix(MakeKey(Table::kListedCopy, operation.operation_id()),
                           [&](std::string_view key, std::string_view value) {
                             entries.emplace_back(key, ParseRecord<proto::ListedCopyRecord>(value));
                             return true;
                           });
  for (const auto& [key, listed] : entries) {
    ReleaseListedCopy(state, operation, key, listed, is_orphaned);
  }
}

void CloseOperation(Transaction& state, proto::OperationRecord& operation,
                    proto::OperationState final_state, bool is_orphaned) {
  if (IsFinished(operation)) return;
  operation.set_state(final_state);
  if (operation.copy_count() > 0) ReleaseListedCopies(state, operation, is_orphaned);
  // A rollback may have lost the commit, whose name can be in yet another group by now.
  if (final_state == proto::OPERATION_ABORTED && !operation.foreign_extents().empty() &&
      !OverlapsFreeze(state, operation)) {
    QueueUnconfirmedExtents(state, operation.foreign_extents(), /*since_unix_ms=*/0);
  }
  operation.clear_foreign_extents();
  if (operation.archiver_epoch() != 0) {
    UnpinBlocks(state, operation);
    state.Delete(
        MakeKey(Table::kOpenAttempt, operation.archiver_epoch(), operation.operation_id()));
  }
  SetExpiry(state, operation, kResultRetention);
  state.Put(MakeKey(Table::kOperation, operation.operation_id()), operation);
}

}  // namespace

absl::StatusOr<proto::OperationRecord> LoadOperation(const Reader& state,
                                                     const std::string& operation_id) {
  RETURN_IF_ERROR(CheckId("the write or attempt ID", operation_id));
  auto operation =
      state.GetOrDefault<proto::OperationRecord>(MakeKey(Table::kOperation, operation_id));
  operation.set_operation_id(operation_id);
  return operation;
}

bool OverlapsFreeze(const Reader& state, const proto::OperationRecord& operation) {
  return state.AreDeletesFrozen() ||
         operation.stored_at_unix_ms() <=
             state.GetOrDefault<proto::ClusterRecord>(kClusterKey).unfrozen_at_unix_ms();
}

absl::Status ListCopy(Transaction& state, proto::OperationRecord& operation, NodeId node_id,
                      const std::string& copy_id) {
  RETURN_IF_ERROR(CheckId("copy_id", copy_id));
  RETURN_IF_ERROR(state.GetCachedNode(node_id).status());
  const std::string key = MakeKey(Table::kListedCopy, operation.operation_id(), copy_id);
  const auto old_entry = state.Find<proto::ListedCopyRecord>(key);
  if (old_entry && old_entry->is_bound()) {
    return old_entry->node_id() == node_id ? absl::OkStatus() : MakeCopyInUseError(copy_id);
  }
  if (state.FindCopy(node_id, copy_id)) return MakeCopyInUseError(copy_id);
  if (old_entry) {
    state.Delete(MakeKey(Table::kReservation, copy_id));
  } else {
    RETURN_IF_ERROR(CountListedCopy(operation));
  }

  proto::ListedCopyRecord entry;
  entry.set_is_bound(true);
  entry.set_node_id(node_id);
  state.Put(key, entry);
  proto::CopyRecord copy = MakeUnownedCopy(node_id, copy_id);
  copy.set_state(proto::COPY_PENDING);
  copy.set_operation_id(operation.operation_id());
  state.Put(MakeKey(Table::kCopy, node_id, copy_id), copy);
  state.AddSpace(proto::SpaceCounters::kPendingCopyCountFieldNumber, 1);
  return absl::OkStatus();
}

absl::Status ReserveCopy(Transaction& state, proto::OperationRecord& operation,
                         const std::string& copy_id) {
  RETURN_IF_ERROR(CheckId("reserved_copy_id", copy_id));
  const std::string key = MakeKey(Table::kListedCopy, operation.operation_id(), copy_id);
  if (state.Contains(key)) return absl::OkStatus();
  std::string reservation_key = MakeKey(Table::kReservation, copy_id);
  if (state.Contains(reservation_key)) return MakeCopyInUseError(copy_id);
  state.Put(key, proto::ListedCopyRecord());
  state.PutBytes(std::move(reservation_key), operation.operation_id());
  return CountListedCopy(operation);
}

void DropListedCopy(Transaction& state, proto::OperationRecord& operation,
                    const std::string& copy_id) {
  const std::string key = MakeKey(Table::kListedCopy, operation.operation_id(), copy_id);
  if (const auto listed = state.Find<proto::ListedCopyRecord>(key)) {
    ReleaseListedCopy(state, operation, key, *listed, /*is_orphaned=*/false);
    operation.set_copy_count(operation.copy_count() - 1);
  }
}

void StoreOpenOperation(Transaction& state, proto::OperationRecord& operation) {
  operation.set_state(proto::OPERATION_OPEN);
  operation.set_branch_id(GetBranchId(state.store()));
  operation.set_stored_at_unix_ms(state.now_unix_ms());
  if (operation.archiver_epoch() == 0) {
    SetExpiry(state, operation, state.environment().write_timeout);
  } else {
    state.PutBytes(
        MakeKey(Table::kOpenAttempt, operation.archiver_epoch(), operation.operation_id()));
  }
  state.Put(MakeKey(Table::kOperation, operation.operation_id()), operation);
}

absl::Status CheckCopyIsListed(const Reader& state, std::string_view operation_id, NodeId node_id,
                               std::string_view copy_id) {
  const auto entry =
      state.Find<proto::ListedCopyRecord>(MakeKey(Table::kListedCopy, operation_id, copy_id));
  if (entry && (entry->is_bound() ? entry->node_id() == node_id
                                  : !state.FindCopy(node_id, copy_id).has_value())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrCat(
      "copy_id=", EncodeHex(copy_id), " on node_id=", node_id, " was not listed when opening"));
}

void FinishOperation(Transaction& state, proto::OperationRecord& operation,
                     proto::OperationState final_state) {
  CloseOperation(state, operation, final_state, /*is_orphaned=*/false);
}

void AbortOrphanedOperation(Transaction& state, proto::OperationRecord& operation) {
  CloseOperation(state, operation, proto::OPERATION_ABORTED, /*is_orphaned=*/true);
}

absl::Status ResolveUnknownFile(Transaction& state, NodeId node_id, const std::string& copy_id) {
  RETURN_IF_ERROR(CheckId("copy_id", copy_id));
  RETURN_IF_ERROR(state.GetCachedNode(node_id).status());
  if (state.FindCopy(node_id, copy_id)) return absl::OkStatus();
  if (const auto operation_id = state.store().Get(MakeKey(Table::kReservation, copy_id))) {
    // Binding a reserved copy does not change the operation's record.
    ASSIGN_OR_RETURN(proto::OperationRecord operation, LoadOperation(state, *operation_id));
    return ListCopy(state, operation, node_id, copy_id);
  }
  DiscardUnknownFile(state, node_id, copy_id);
  return absl::OkStatus();
}

}  // namespace stripeline::metadata
