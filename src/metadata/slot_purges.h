#pragma once

// The removal of what moves leave behind: the source's names, those of a cancelled import, those of
// superseded slots, and the log of changes. It releases no extent. During a freeze it keeps the
// names that metadata/slot_adoption.h may need.

#include "metadata/transaction.h"
#include "proto/slot_records.pb.h"

namespace stripeline::metadata {

void StoreImportResult(Transaction& state, std::string_view move_id,
                       const proto::ImportNamesResponse& result);

// Ends the selected imports for good, and queues their names. The caller stores `slots`.
void CancelImports(Transaction& state, proto::SlotState& slots,
                   absl::FunctionRef<bool(const proto::IncomingMove&)> is_selected);

// Deletes a bounded number of the logged changes that no batch needs.
void TrimNameChanges(Transaction& state);

// Calls `visit` for as many names of `scan` as one transaction can remove, and advances its cursor.
void VisitNamePage(Transaction& state, proto::SlotPurge& scan,
                   absl::FunctionRef<void(const std::string& key)> visit);

bool IsPurgeDue(const Reader& state);

// Does one bounded step.
absl::Status PurgeNames(Transaction& state);

}  // namespace stripeline::metadata
