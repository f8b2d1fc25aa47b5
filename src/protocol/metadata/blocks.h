#pragma once

// The only code that writes block records. It keeps the copy index, the queues and the counters
// consistent with them.

#include <span>
#include <string>
#include <string_view>

#include "protocol/metadata/transaction.h"

namespace stripeline::metadata {

// Stores a new block.
void InsertBlock(Transaction& state, proto::BlockRecord& block);

// Replaces `before` by `after` and raises its version. Copies that are only in `before` are
// tombstoned for `cause`.
void UpdateBlock(Transaction& state, const proto::BlockRecord& before, proto::BlockRecord& after,
                 proto::TombstoneCause cause);

// Removes a block and tombstones all of its copies.
void EraseBlock(Transaction& state, const proto::BlockRecord& block, proto::TombstoneCause cause);

// Stores a stripe, and queues it for compaction if it has deleted blocks.
void PutStripe(Transaction& state, const proto::StripeRecord& stripe);

// Removes a stripe whose pieces have been erased or turned into replicated blocks.
void EraseStripe(Transaction& state, const proto::StripeRecord& stripe);

// Marks a live or spare copy DAMAGED. Ignores any other copy.
void MarkCopyDamaged(Transaction& state, NodeId node_id, std::string_view copy_id);

// Releases blocks that no object or part uses any more. A striped block stays until its stripe is
// retired and a pinned one until its attempt ends; any other is erased. Beyond a bounded number,
// the work is left in the release queue for CollectGarbage.
void ReleaseBlocks(Transaction& state, std::span<const std::string> block_ids);

}  // namespace stripeline::metadata
