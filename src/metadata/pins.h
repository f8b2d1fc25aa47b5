#pragma once

// An open archival attempt pins its ten input blocks. A pinned block whose object is deleted keeps
// its replicas until the attempt ends, so the attempt can still commit, with the same result as if
// the delete had followed the commit. journal/deletes-during-archival.md has the alternatives.

#include <string>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Pins `block_ids` for an unfinished attempt, replacing any other attempt's pins on them. Does
// nothing if `attempt` already has pins. Follow it with StoreOpenOperation.
//
// Returns FailedPrecondition, and pins nothing, if a block is deleted or already in a stripe.
absl::Status PinBlocks(Transaction& state, proto::OperationRecord& attempt,
                       const google::protobuf::RepeatedPtrField<std::string>& block_ids);

// Removes the pins of an attempt that is ending, and erases the blocks that only they retained.
void UnpinBlocks(Transaction& state, proto::OperationRecord& attempt);

}  // namespace stripeline::metadata
