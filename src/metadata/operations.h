#pragma once

// Writes and attempts. An operation lists its copies before their files exist, and leaves the
// OPEN state exactly once.

#include <string>
#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns the operation's record or, if there is none, a new one in state UNSPECIFIED.
absl::StatusOr<proto::OperationRecord> LoadOperation(const Reader& state,
                                                     const std::string& operation_id);

inline bool IsFinished(const proto::OperationRecord& operation) {
  return operation.state() == proto::OPERATION_COMMITTED ||
         operation.state() == proto::OPERATION_ABORTED;
}

// Returns whether deletes are frozen, or have been since `operation` was last stored. True for one
// that was never stored.
bool OverlapsFreeze(const Reader& state, const proto::OperationRecord& operation);

// Adds a pending copy to an unfinished operation, or binds a reserved one to its node.
// Idempotent. Follow it with StoreOpenOperation.
absl::Status ListCopy(Transaction& state, proto::OperationRecord& operation, NodeId node_id,
                      const std::string& copy_id);

// As ListCopy, for a copy whose node is not known yet.
absl::Status ReserveCopy(Transaction& state, proto::OperationRecord& operation,
                         const std::string& copy_id);

// Removes a copy from an unfinished operation, as an abort does. Idempotent. Follow it with
// StoreOpenOperation.
void DropListedCopy(Transaction& state, proto::OperationRecord& operation,
                    const std::string& copy_id);

// Stores `operation` as OPEN and, for a write, restarts its timeout.
void StoreOpenOperation(Transaction& state, proto::OperationRecord& operation);

// Returns FailedPrecondition unless the open operation may publish this copy.
absl::Status CheckCopyIsListed(const Reader& state, std::string_view operation_id, NodeId node_id,
                               std::string_view copy_id);

// Moves an unfinished operation to `final_state`, removes its pins, and tombstones those of its
// copies that have not been added to a block. Does nothing to a finished one.
void FinishOperation(Transaction& state, proto::OperationRecord& operation,
                     proto::OperationState final_state);

// As FinishOperation, for an abort that the operation's writer has not requested.
void AbortOrphanedOperation(Transaction& state, proto::OperationRecord& operation);

// Handles a file that the copy index may not know. A reserved copy is bound to `node_id`. Any
// other goes to DiscardUnknownFile.
absl::Status ResolveUnknownFile(Transaction& state, NodeId node_id, const std::string& copy_id);

}  // namespace stripeline::metadata
