#pragma once

// The one rule that decides whether a file may be deleted:
//
//   A node deletes a file only on a *certain* tombstone. Any other unused file is quarantined.
//
// The metadata may have gone back in time unnoticed, so the absence of a use proves nothing. A
// tombstone is certain if
//
//   1. a transaction has given up the file's bytes on purpose, and nobody can have published others
//      in it: a client's delete, an abort by the writer itself, or a commit of their replacement;
//   2. somebody could have, but the file's node rules that out by the tombstone's DeleteCondition;
//   3. the file has spent a whole quarantine without a block adopting it; or
//   4. it can hold only data of known blocks, and all blocks are intact.
//
// While deletes are frozen, no tombstone is handed out and no quarantine runs. No other file
// creates a tombstone or a DeleteCondition.
//
// Everything here reads one store. With several metadata groups, each judges only the files that it
// owns, by its own branch, freeze and quarantine, so the rollback of one cannot mislead another.

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// ---- Giving up files ----

// For `copy`, which a transaction removes from `block` for whatever `cause`.
void DiscardBlockCopy(Transaction& state, const proto::BlockRecord& block, proto::CopyRecord copy,
                      proto::TombstoneCause cause);

// For a copy that `operation` has not published. `node_id` is nullopt if it was only reserved.
// `is_orphaned`: the operation's writer has not ended it, so its commit may have been lost.
void DiscardOperationCopy(Transaction& state, const proto::OperationRecord& operation,
                          std::optional<NodeId> node_id, const std::string& copy_id,
                          bool is_orphaned);

// Returns InvalidArgument unless this store may call files of `owner_group_id` unknown.
absl::Status CheckFileOwner(const Transaction& state, uint32_t owner_group_id);

// For a file of this group that is neither in the copy index nor reserved.
void DiscardUnknownFile(Transaction& state, NodeId node_id, const std::string& copy_id);

// Tombstones the files that have become certain by case 3 or 4. Returns true if it may have more.
bool EndQuarantines(Transaction& state);

// Returns FailedPrecondition if the copies that the records list may not exist, so that none may be
// given up for them.
absl::Status CheckCopyListsAreCurrent(const Reader& state);

// ---- Bytes that a lost entry may have published ----
//
// These set the `unconfirmed_tail` of a block, which the caller then stores. For one quarantine, it
// is the DeleteCondition of the block's tombstones.

// Returns whether the voters have restarted since the writer of `operation` last stored it.
bool MayHaveLostEntries(const Reader& state, const proto::OperationRecord& operation);

// Returns whether deletes are frozen, or were until less than a quarantine ago.
bool IsRecoveryRecent(const Transaction& state);

// For the seal of `open_block`, whose gateway may have acknowledged further appends.
void MarkUnconfirmedAppends(const Transaction& state, const proto::BlockRecord& open_block,
                            proto::BlockRecord& sealed);

// The gateway of `write` has acknowledged at most `length` bytes of its sealed `block`. Returns
// whether that has changed the record.
bool ConfirmBlockLength(const Reader& state, const proto::OperationRecord& write, uint64_t length,
                        proto::BlockRecord& block);

// The same for the tombstones of a block that was erased before its gateway sent `append`.
void ConfirmErasedBlockLength(Transaction& state, const proto::BlockAppend& append);

// Returns the argument of MarkUnconfirmedRelease if a lost completion may have published `part`.
std::optional<int64_t> GetUnconfirmedSince(const Transaction& state, const proto::PartRecord& part,
                                           bool is_expired);

// For the release of bytes of `block` that an entry lost after `since_unix_ms` may have published.
void MarkUnconfirmedRelease(const Transaction& state, int64_t since_unix_ms,
                            proto::BlockRecord& block);

// For the retirement of a stripe, whose other pieces are the redundancy of an unconfirmed release.
void MarkUnconfirmedPieces(const Transaction& state, std::span<proto::BlockRecord> pieces);

// For `shortened`, which replaces `source`. After a recovery it may be a file of another history,
// with bytes that `source` lacks or, if `lacks_live_bytes`, without some that are in use.
void MarkUnconfirmedReplacement(const Transaction& state, proto::BlockRecord& source,
                                proto::BlockRecord& shortened, bool lacks_live_bytes);

// ---- Carrying out tombstones ----

bool MayHandOutTombstones(const Reader& state);

// Moves the tombstones that the transaction has made since the last call to `output`, if they may
// be handed out.
void TakeTombstones(Transaction& state,
                    google::protobuf::RepeatedPtrField<proto::CopyRecord>& output);

// Returns FailedPrecondition unless a node may act on tombstones that the leader of `sender_epoch`
// has sent. A recovery revokes all tombstones, and changes the epoch.
absl::Status CheckTombstoneEpoch(uint64_t sender_epoch, uint64_t latest_epoch);

// Returns whether a node deletes a file of `file_length` payload bytes whose tombstone has
// `condition`. The file's owner has checked the node's history mark without a gap since
// `contact_start_unix_ms`, which is INT64_MAX if the node has no such contact with that group.
bool IsTombstoneCertain(const proto::DeleteCondition& condition, int64_t contact_start_unix_ms,
                        uint64_t file_length);

enum class DeleteOutcome : uint8_t {
  kDeleted,
  kUnconfirmed,  // The file's disk or node did not answer.
  kKept,         // The tombstone was not certain.
};

// Removes the tombstone of a copy, and returns it if there is one.
std::optional<proto::CopyRecord> FinishDelete(Transaction& state, NodeId node_id,
                                              const std::string& copy_id, DeleteOutcome outcome);

// Removes the tombstone, if any, of a file that a block adopts. Only while deletes are frozen can
// there be one, and then no node is acting on it.
void RevokeTombstone(Transaction& state, NodeId node_id, const std::string& copy_id);

}  // namespace stripeline::metadata
