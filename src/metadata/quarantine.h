#pragma once

// A file that the metadata does not know may hold data that the metadata has forgotten, so it is
// tombstoned only after Environment::quarantine_duration. Until then it stays in place and outside
// the copy index, where a block that needs it can adopt it.

#include <optional>
#include <string>
#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns the record of a copy that belongs to no block.
proto::CopyRecord MakeUnownedCopy(NodeId node_id, const std::string& copy_id);

// Starts the quarantine of `file`, which is not in the copy index, unless it has begun already.
// Tombstones an abandoned copy at once.
void QuarantineFile(Transaction& state, proto::CopyRecord file);

// Records that the file of `copy`, if there is one, is known to be garbage and needs no
// quarantine, unless it fails the delete_condition of `copy`. The record lasts as long as a
// quarantine, plus `extra_retention`.
void AbandonCopy(Transaction& state, const proto::CopyRecord& copy, Duration extra_retention = {});

// Starts the quarantine of a file that has failed the delete_condition of its erased `tombstone`.
void QuarantineKeptFile(Transaction& state, const proto::CopyRecord& tombstone);

// Returns the start time before which quarantines are over, or 0 if none is. A freeze suspends all
// quarantines, and its end restarts them.
int64_t GetQuarantineCutoffUnixMs(const Transaction& state);

// Handles a copy of an attempt whose commit a rollback may have lost. Its file holds only data of
// known blocks, so its quarantine ends early once every block has been found intact. `node_id` is
// nullopt for a copy that was only reserved.
void QuarantineAttemptOutput(Transaction& state, std::optional<NodeId> node_id,
                             const std::string& copy_id);

bool IsQuarantined(const Reader& state, NodeId node_id, std::string_view copy_id);

// Tombstones the files whose quarantine is over and that are still unknown, unless deletes are
// frozen. Returns true if it may have more work.
bool EndQuarantines(Transaction& state);

// Ends the quarantines of QuarantineAttemptOutput early. Returns true if it may have more work.
bool ReleaseAttemptOutputs(Transaction& state);

}  // namespace stripeline::metadata
