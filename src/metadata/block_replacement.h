#pragma once

// Replaces blocks by a shortened one, for compaction and for the adoption of its files.

#include <span>
#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns the record, without copies, of the shortened block that `report` describes. It is
// `deleted` if it holds none of the live bytes of `sources`, which come from FindCurrentBlock.
// Returns InvalidArgument unless `origin` and its trailer have the reported length.
absl::StatusOr<proto::BlockRecord> MakeShortenedBlock(const Transaction& state,
                                                      std::span<const proto::BlockRecord> sources,
                                                      const proto::BlockOrigin& origin,
                                                      const proto::VerifiedCopy& report);

// Stores `shortened`, forwards the extents of its originals to it, and releases those originals in
// `sources`.
void ReplaceBlocks(Transaction& state, std::vector<proto::BlockRecord> sources,
                   proto::BlockRecord& shortened);

}  // namespace stripeline::metadata
