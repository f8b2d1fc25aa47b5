#pragma once

// A file that the metadata does not know may hold data that the metadata has forgotten, so it is
// tombstoned only after Environment::quarantine_duration. Until then it stays in place and outside
// the copy index, where a block that needs it can adopt it.

#include <string>
#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Starts the quarantine of `file`, which is not in the copy index, unless it has begun already.
// Tombstones an abandoned copy at once.
void QuarantineFile(Transaction& state, proto::CopyRecord file);

// Records that an attempt ended before it bound `copy_id` to a node. Its file, if any, is known to
// be garbage and needs no quarantine. The record lasts as long as a quarantine.
void AbandonCopy(Transaction& state, const std::string& copy_id);

bool IsQuarantined(const Reader& state, NodeId node_id, std::string_view copy_id);

// Tombstones the files whose quarantine is over and that are still unknown, unless deletes are
// frozen. Returns true if it may have more work.
bool EndQuarantines(Transaction& state);

}  // namespace stripeline::metadata
