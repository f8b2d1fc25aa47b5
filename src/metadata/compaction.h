#pragma once

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns the record, without copies, of the shortened block that `report` describes. It is
// `deleted` if it holds none of the live bytes of `source`. Returns InvalidArgument unless `origin`
// and its trailer have the reported length.
absl::StatusOr<proto::BlockRecord> MakeShortenedBlock(const Transaction& state,
                                                      const proto::BlockRecord& source,
                                                      const proto::BlockOrigin& origin,
                                                      const proto::VerifiedCopy& report);

// Releases `source`, stores `shortened` and forwards the extents of their original block to it.
void ReplaceBlock(Transaction& state, proto::BlockRecord source, proto::BlockRecord& shortened);

}  // namespace stripeline::metadata
