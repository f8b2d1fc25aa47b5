#pragma once

// The removal of what moves leave behind: the source's names, those of a cancelled import, those of
// superseded slots, and the log of changes. It releases no extent. During a freeze it keeps the
// names that metadata/slot_adoption.h may need.

#include <string>
#include <vector>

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

bool IsPurgeDue(const Reader& state);

// The next names of a purge or an adoption. Nothing else changes them, so any thread may read them.
struct PurgePage {
  proto::SlotPurge scan;         // Before the page.
  std::string finished_scan_id;  // As of then. A later scan of the same slots has other names.
  std::vector<std::string> keys;
  proto::NameCursor end;
};
PurgePage ReadPurgePage(const Reader& state);

// Calls `visit` for the names of `page` for which the transaction has room, and advances `scan`.
void VisitPurgePage(Transaction& state, const PurgePage& page, proto::SlotPurge& scan,
                    absl::FunctionRef<void(const std::string& key)> visit);

// Does one bounded step. It ignores `page` unless that is the next one.
absl::Status PurgeNames(Transaction& state, const PurgePage& page);

}  // namespace stripeline::metadata
