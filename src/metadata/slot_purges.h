#pragma once

// The removal of what moves leave behind: the source's names, those of a cancelled import, those of
// superseded slots, and the log of changes. It releases no extent.

#include "metadata/transaction.h"
#include "proto/slot_records.pb.h"

namespace stripeline::metadata {

// Ends the selected imports for good, and queues their names. The caller stores `slots`.
void CancelImports(Transaction& state, proto::SlotState& slots,
                   absl::FunctionRef<bool(const proto::IncomingMove&)> is_selected);

// Deletes a bounded number of the logged changes that no batch needs.
void TrimNameChanges(Transaction& state);

bool IsPurgeDue(const Reader& state);

// Does one bounded step.
absl::Status PurgeNames(Transaction& state);

}  // namespace stripeline::metadata
