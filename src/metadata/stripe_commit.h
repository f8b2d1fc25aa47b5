#pragma once

// The steps of a stripe's commit, which archival and compaction share.

#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns InvalidArgument unless `commit` names 14 distinct blocks and copies.
absl::Status CheckStripeShape(const proto::StripeCommit& commit);

// Checks such a `commit` against its ten `data_blocks`, and returns the 14 records that it would
// store. A data block that is striped keeps its piece index and its copies, and needs no report.
absl::StatusOr<std::vector<proto::BlockRecord>> PrepareStripe(
    Transaction& state, const proto::StripeCommit& commit,
    const std::vector<proto::BlockRecord>& data_blocks, uint32_t max_pieces_per_rack);

// `data_blocks` are as stored.
void StoreStripe(Transaction& state, const proto::StripeCommit& commit,
                 const std::vector<proto::BlockRecord>& data_blocks,
                 std::vector<proto::BlockRecord>& pieces);

}  // namespace stripeline::metadata
