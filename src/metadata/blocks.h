#pragma once

// The only code that writes block records. It keeps the copy index, the queues and the counters
// consistent with them.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/saturating.h"
#include "metadata/transaction.h"

namespace stripeline::metadata {

// A group restarts the counters of a job that the root has lost and then got back from a later
// backup, so they may lack the copy.
inline void SubtractUnreclaimedCopy(proto::JobCounters& job) {
  job.set_unreclaimed_copy_count(SubtractSaturating(job.unreclaimed_copy_count(), 1));
}

// Stores a new block.
void InsertBlock(Transaction& state, proto::BlockRecord& block);

// Replaces `before` by `after`, which it seals, and raises its version. Copies that are only in
// `before` are tombstoned for `cause`.
void UpdateBlock(Transaction& state, const proto::BlockRecord& before, proto::BlockRecord& after,
                 proto::TombstoneCause cause);

// As UpdateBlock, for an append to an open block, which stays open.
void GrowBlock(Transaction& state, const proto::BlockRecord& before, proto::BlockRecord& after);

// Ends the growth of a block, and returns its record if there is one.
std::optional<proto::BlockRecord> SealBlock(Transaction& state, std::string_view block_id);

// Records that the gateway of `write` has acknowledged at most `acknowledged_length` bytes of the
// sealed `block`.
void ConfirmBlock(Transaction& state, const proto::OperationRecord& write,
                  const proto::BlockRecord& block, uint64_t acknowledged_length);

// Records that the files of the packed block of `write` may end with an append that was not
// committed. Its objects were repeated elsewhere and may be deleted at any time, so for
// `max_deleted_age` the block counts as having a hole from now on. If MayHaveLostEntries, the
// append may have been acknowledged instead, and the hole counts from the end of a quarantine.
void MarkUncommittedTail(Transaction& state, const proto::OperationRecord& write);

// Returns whether a replicated block without holes awaits compaction for that reason.
bool HasOnlyUncommittedTail(const proto::BlockRecord& block);

// Return whether compaction lists a replicated block for its holes, or a stripe for any reason.
bool IsSparse(const proto::BlockRecord& block);
bool IsSparse(const proto::StripeRecord& stripe);

// Packed blocks do not count: where one has died, the others have holes and are regrouped soon.
inline void CountDeletedBlock(proto::StripeRecord& stripe, const proto::BlockRecord& block) {
  if (block.is_packed()) return;
  stripe.set_deleted_block_count(stripe.deleted_block_count() + 1);
  stripe.set_deleted_block_bytes(stripe.deleted_block_bytes() + block.length());
}

// Removes a block and tombstones all of its copies.
void EraseBlock(Transaction& state, const proto::BlockRecord& block, proto::TombstoneCause cause);

// Stores a stripe, and queues it for compaction if it has deleted blocks.
void PutStripe(Transaction& state, const proto::StripeRecord& stripe);

// Returns the pieces of a stripe that is about to be erased, after MarkUnconfirmedPieces.
std::vector<proto::BlockRecord> ListRetiringPieces(const Transaction& state,
                                                   const proto::StripeRecord& stripe);

// Removes a stripe whose pieces are erased, replicated blocks, or in another stripe.
void EraseStripe(Transaction& state, const proto::StripeRecord& stripe);

// Marks a live or spare copy DAMAGED. Ignores any other copy.
void MarkCopyDamaged(Transaction& state, NodeId node_id, std::string_view copy_id);

// Deletes a data block. It stays until its stripe is retired or its attempt ends, and is otherwise
// erased.
void ReleaseBlock(Transaction& state, const proto::BlockRecord& block, proto::TombstoneCause cause);

// Makes a hole of the bytes at [offset, offset + length) of the original block, and releases a
// block without other bytes. `block` is a result of FindCurrentBlock. Idempotent.
void ReleaseRange(Transaction& state, const proto::BlockRecord& block, uint64_t offset,
                  uint64_t length);

}  // namespace stripeline::metadata
