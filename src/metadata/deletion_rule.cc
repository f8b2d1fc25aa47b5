#include "metadata/deletion_rule.h"

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "metadata/history.h"
#include "metadata/protection.h"
#include "metadata/quarantine.h"
#include "metadata/recovery.h"
#include "metadata/replacement_proposals.h"
#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

// A quarantine entry with this node is a tombstone for whichever node reports the file.
constexpr NodeId kAnyNodeId = std::numeric_limits<NodeId>::max();
// A disk or node may never return, so its unconfirmed deletes are forgotten after this time.
constexpr Duration kUnconfirmedDeleteRetention = 30 * 24h;
// Keeps a quarantine of zero length from restarting in every transaction.
constexpr Duration kProposalRecheckDelay = 1min;
constexpr size_t kMaxEndedQuarantines = 1000;
// Holds the last time at which a block with an unconfirmed release lost a copy.
constexpr std::string_view kUnconfirmedReleaseKey = "Munconfirmed_release";

// ---- Conditions ----

// Returns the start time before which quarantines are over, or 0 if none is. A freeze suspends all
// quarantines, and its end restarts them.
int64_t GetQuarantineCutoffUnixMs(const Transaction& state) {
  const int64_t cutoff_unix_ms =
      state.now_unix_ms() - ToMilliseconds(state.environment().quarantine_duration);
  const auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  return state.AreDeletesFrozen() || cutoff_unix_ms < cluster.unfrozen_at_unix_ms()
             ? 0
             : cutoff_unix_ms;
}

// The condition for a file of which the metadata knew `known_length` bytes when it last heard from
// the writer of `operation`, at `unix_ms`. No node can rule out a rollback across a restart of the
// voters.
proto::DeleteCondition MakeCondition(const Reader& state, const proto::OperationRecord& operation,
                                     int64_t unix_ms, uint64_t known_length) {
  proto::DeleteCondition condition;
  condition.set_max_length(known_length);
  condition.set_since_unix_ms(MayHaveLostEntries(state, operation) ? 0 : unix_ms);
  condition.set_is_attempt_output(operation.archiver_epoch() != 0);
  return condition;
}

std::optional<proto::DeleteCondition> FindTailCondition(const Transaction& state,
                                                        const proto::BlockRecord& block) {
  const proto::BlockRecord::UnconfirmedTail& tail = block.unconfirmed_tail();
  if (!tail.has_condition() || tail.start_unix_ms() <= GetQuarantineCutoffUnixMs(state)) {
    return std::nullopt;
  }
  return tail.condition();
}

// Returns the time of an unconfirmed release, whose condition covers the whole file.
std::optional<int64_t> FindUnconfirmedRelease(const Transaction& state,
                                              const proto::BlockRecord& block) {
  const std::optional<proto::DeleteCondition> condition = FindTailCondition(state, block);
  if (!condition || condition->max_length() > 0) return std::nullopt;
  return condition->since_unix_ms();
}

// From now on, `block` keeps every file that `condition` or its earlier tail keeps.
void AddTailCondition(const Transaction& state, proto::DeleteCondition condition,
                      proto::BlockRecord& block) {
  if (const auto earlier = FindTailCondition(state, block)) {
    condition.set_max_length(std::min(condition.max_length(), earlier->max_length()));
    condition.set_since_unix_ms(std::min(condition.since_unix_ms(), earlier->since_unix_ms()));
  }
  *block.mutable_unconfirmed_tail()->mutable_condition() = std::move(condition);
  block.mutable_unconfirmed_tail()->set_start_unix_ms(state.now_unix_ms());
}

// A block that an unconfirmed release has erased is needed for a quarantine, but no check sees it.
bool MayLackNeededBlock(const Transaction& state) {
  const std::optional<std::string> unix_ms = state.store().Get(kUnconfirmedReleaseKey);
  return unix_ms &&
         std::cmp_greater(DecodeKeyInteger<uint64_t>(*unix_ms), GetQuarantineCutoffUnixMs(state));
}

// ---- Tombstones ----

void StoreTombstone(Transaction& state, const proto::CopyRecord& tombstone) {
  state.Put(MakeKey(Table::kCopy, tombstone.node_id(), tombstone.copy_id()), tombstone);
  state.Put(MakeKey(Table::kTombstone, tombstone.node_id(), tombstone.copy_id()), tombstone);
}

void CountTombstone(Transaction& state, const proto::CopyRecord& tombstone, int64_t sign) {
  state.AddSpace(proto::SpaceCounters::kTombstonedCopyCountFieldNumber, sign);
  state.AddSpace(proto::SpaceCounters::kTombstonedCopyBytesFieldNumber,
                 sign * static_cast<int64_t>(tombstone.length()));
}

void AddTombstone(Transaction& state, proto::CopyRecord copy, proto::TombstoneCause cause) {
  copy.set_state(proto::COPY_TOMBSTONED);
  copy.set_tombstone_cause(cause);
  if (copy.deleted_at_unix_ms() == 0) copy.set_deleted_at_unix_ms(state.now_unix_ms());
  StoreTombstone(state, copy);
  CountTombstone(state, copy, 1);
  state.new_tombstones().push_back(std::move(copy));
}

std::optional<proto::CopyRecord> EraseTombstone(Transaction& state, NodeId node_id,
                                                const std::string& copy_id) {
  std::string key = MakeKey(Table::kTombstone, node_id, copy_id);
  std::optional<proto::CopyRecord> tombstone = state.Find<proto::CopyRecord>(key);
  if (!tombstone) return std::nullopt;
  state.Delete(std::move(key));
  state.Delete(MakeKey(Table::kCopy, node_id, copy_id));
  CountTombstone(state, *tombstone, -1);
  return tombstone;
}

// Keeps the tombstone of `copy` for a quarantine plus `extra_retention`, in case its file appears.
void DeferTombstone(Transaction& state, const proto::CopyRecord& copy, Duration extra_retention) {
  proto::CopyRecord entry = MakeUnownedCopy(kAnyNodeId, copy.copy_id());
  if (copy.has_delete_condition()) *entry.mutable_delete_condition() = copy.delete_condition();
  AddQuarantineEntry(state, entry, extra_retention);
}

// For a file that was outside the copy index, and that a block may have adopted since.
void TombstoneIfUnused(Transaction& state, proto::CopyRecord file, proto::TombstoneCause cause) {
  if (file.node_id() == kAnyNodeId || state.FindCopy(file.node_id(), file.copy_id())) return;
  if (RevalidateProposal(state, file.node_id(), file.copy_id())) {
    // It may hold the last bytes of an unreadable block, so it stays until fsck has decided.
    AddQuarantineEntry(state, MakeUnownedCopy(file.node_id(), file.copy_id()),
                       kProposalRecheckDelay);
  } else {
    AddTombstone(state, std::move(file), cause);
  }
}

}  // namespace

// ---- Giving up files ----

void DiscardBlockCopy(Transaction& state, const proto::BlockRecord& block, proto::CopyRecord copy,
                      proto::TombstoneCause cause) {
  copy.set_deleted_at_unix_ms(std::min(block.first_deleted_at_unix_ms(), state.now_unix_ms()));
  proto::BlockRecord sealed;
  if (block.is_open()) MarkUnconfirmedAppends(state, block, sealed);
  if (auto condition = FindTailCondition(state, block.is_open() ? sealed : block)) {
    if (condition->max_length() == 0) {
      std::string unix_ms;
      AppendKeyPart(unix_ms, state.now_unix_ms());
      state.PutBytes(std::string(kUnconfirmedReleaseKey), std::move(unix_ms));
    }
    *copy.mutable_delete_condition() = *std::move(condition);
  }
  AddTombstone(state, std::move(copy), cause);
}

void DiscardOperationCopy(Transaction& state, const proto::OperationRecord& operation,
                          std::optional<NodeId> node_id, const std::string& copy_id,
                          bool is_orphaned) {
  proto::CopyRecord copy = MakeUnownedCopy(node_id.value_or(kAnyNodeId), copy_id);
  if (is_orphaned) {
    *copy.mutable_delete_condition() =
        MakeCondition(state, operation, operation.stored_at_unix_ms(), /*known_length=*/0);
  }
  if (node_id) {
    AddTombstone(state, std::move(copy), proto::TOMBSTONE_NEVER_COMMITTED);
  } else {
    DeferTombstone(state, copy, /*extra_retention=*/{});
  }
}

absl::Status CheckFileOwner(const Transaction& state, uint32_t owner_group_id) {
  if (owner_group_id == state.environment().group_id) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("files of group_id=", owner_group_id,
                   " were reported to group_id=", state.environment().group_id));
}

void DiscardUnknownFile(Transaction& state, NodeId node_id, const std::string& copy_id) {
  // The nodes report such files again after the freeze.
  if (state.AreDeletesFrozen()) return;
  proto::CopyRecord file = MakeUnownedCopy(node_id, copy_id);
  std::optional<proto::DeleteCondition> condition = FindQuarantineEntry(state, kAnyNodeId, copy_id);
  if (!condition && state.environment().quarantine_duration == Duration::zero()) {
    return TombstoneIfUnused(state, std::move(file), proto::TOMBSTONE_UNKNOWN_FILE);
  }
  if (!condition) return AddQuarantineEntry(state, file);
  // Version 0.2.1 stored this condition in the index of outputs.
  if (IsAttemptOutput(state, kAnyNodeId, copy_id)) {
    condition->set_since_unix_ms(0);
    condition->set_is_attempt_output(true);
  }
  if (condition->has_since_unix_ms()) *file.mutable_delete_condition() = *std::move(condition);
  // A node that has kept the file is not asked again.
  if (file.has_delete_condition() && FindQuarantineEntry(state, node_id, copy_id)) return;
  TombstoneIfUnused(state, std::move(file), proto::TOMBSTONE_NEVER_COMMITTED);
}

bool EndQuarantines(Transaction& state) {
  // The destination of a move may have names from entries that a rollback has lost.
  if (state.AreDeletesFrozen() || state.Contains(kOutgoingMoveKey)) return false;
  std::vector<proto::CopyRecord> files =
      PopQuarantineEntries(state, GetQuarantineCutoffUnixMs(state), kMaxEndedQuarantines);
  for (const proto::CopyRecord& file : files) {
    TombstoneIfUnused(state, file, proto::TOMBSTONE_UNKNOWN_FILE);
  }
  if (files.size() == kMaxEndedQuarantines) return true;
  files = ListAttemptOutputs(state, kMaxEndedQuarantines);
  if (files.empty() || MayLackNeededBlock(state) || !AreAllBlocksIntact(state)) return false;
  for (const proto::CopyRecord& file : files) {
    SetAttemptOutput(state, file, false);
    TombstoneIfUnused(state, file, proto::TOMBSTONE_NEVER_COMMITTED);
  }
  return files.size() == kMaxEndedQuarantines;
}

absl::Status CheckCopyListsAreCurrent(const Reader& state) {
  return state.AreDeletesFrozen() ? absl::FailedPreconditionError("deletes are frozen")
                                  : absl::OkStatus();
}

// ---- Bytes that a lost entry may have published ----

bool MayHaveLostEntries(const Reader& state, const proto::OperationRecord& operation) {
  return operation.branch_id() != GetBranchId(state.store());
}

bool IsRecoveryRecent(const Transaction& state) { return GetQuarantineCutoffUnixMs(state) == 0; }

void MarkUnconfirmedAppends(const Transaction& state, const proto::BlockRecord& open_block,
                            proto::BlockRecord& sealed) {
  // A packed block has the ID of the write that created it.
  const auto write =
      state.GetOrDefault<proto::OperationRecord>(MakeKey(Table::kOperation, open_block.block_id()));
  *sealed.mutable_unconfirmed_tail() = open_block.unconfirmed_tail();
  AddTailCondition(
      state, MakeCondition(state, write, open_block.written_at_unix_ms(), open_block.length()),
      sealed);
}

bool ConfirmBlockLength(const Reader& state, const proto::OperationRecord& write, uint64_t length,
                        proto::BlockRecord& block) {
  const uint64_t known_length = block.unconfirmed_tail().condition().max_length();
  // The gateway cannot confirm a condition on the whole file.
  if (known_length == 0 || known_length < length || MayHaveLostEntries(state, write)) return false;
  block.clear_unconfirmed_tail();
  return true;
}

void ConfirmErasedBlockLength(Transaction& state, const proto::BlockAppend& append) {
  for (const proto::SyncedCopy& synced : append.block().copies()) {
    std::optional<proto::CopyRecord> copy = state.FindCopy(synced.node_id(), synced.copy_id());
    if (!copy || !copy->has_delete_condition() || copy->block_id() != append.block().block_id() ||
        copy->delete_condition().max_length() < append.previous_length()) {
      continue;
    }
    copy->clear_delete_condition();
    StoreTombstone(state, *copy);
  }
}

std::optional<int64_t> GetUnconfirmedSince(const Transaction& state, const proto::PartRecord& part,
                                           bool is_expired) {
  // After a restore, a client's cleanup may abort the upload as abandoned.
  if (part.recovery_number() != ReadRecoveryNumber(state) && IsRecoveryRecent(state)) return 0;
  return is_expired ? std::optional(part.modified_at_unix_ms()) : std::nullopt;
}

void MarkUnconfirmedRelease(const Transaction& state, int64_t since_unix_ms,
                            proto::BlockRecord& block) {
  proto::DeleteCondition condition;
  condition.set_since_unix_ms(since_unix_ms);
  AddTailCondition(state, std::move(condition), block);
}

void MarkUnconfirmedPieces(const Transaction& state, std::span<proto::BlockRecord> pieces) {
  int64_t since_unix_ms = INT64_MAX;
  for (const proto::BlockRecord& piece : pieces) {
    since_unix_ms =
        std::min(since_unix_ms, FindUnconfirmedRelease(state, piece).value_or(INT64_MAX));
  }
  if (since_unix_ms == INT64_MAX) return;
  for (proto::BlockRecord& piece : pieces) MarkUnconfirmedRelease(state, since_unix_ms, piece);
}

void MarkUnconfirmedReplacement(const Transaction& state, proto::BlockRecord& source,
                                proto::BlockRecord& shortened, bool lacks_live_bytes) {
  for (const proto::BlockOrigin& origin : ListOrigins(shortened)) {
    if (origin.block_id() == source.block_id() &&
        OriginMap::FromOrigin(origin).kept.back().end > source.length()) {
      MarkUnconfirmedRelease(state, 0, shortened);
    }
  }
  if (const auto since_unix_ms = FindUnconfirmedRelease(state, source);
      since_unix_ms && shortened.deleted_bytes() > 0) {
    MarkUnconfirmedRelease(state, *since_unix_ms, shortened);
  }
  if (lacks_live_bytes) MarkUnconfirmedRelease(state, 0, source);
}

// ---- Carrying out tombstones ----

bool MayHandOutTombstones(const Reader& state) { return !state.AreDeletesFrozen(); }

void TakeTombstones(Transaction& state,
                    google::protobuf::RepeatedPtrField<proto::CopyRecord>& output) {
  std::vector<proto::CopyRecord> tombstones = std::exchange(state.new_tombstones(), {});
  if (tombstones.empty() || !MayHandOutTombstones(state)) return;
  for (proto::CopyRecord& tombstone : tombstones) output.Add(std::move(tombstone));
}

absl::Status CheckTombstoneEpoch(uint64_t sender_epoch, uint64_t latest_epoch) {
  if (sender_epoch == latest_epoch) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("DeleteCopies: epoch=", sender_epoch, " is not the latest, ", latest_epoch));
}

bool IsTombstoneCertain(const proto::DeleteCondition& condition, int64_t contact_start_unix_ms,
                        uint64_t file_length) {
  return file_length <= condition.max_length() || contact_start_unix_ms < condition.since_unix_ms();
}

std::optional<proto::CopyRecord> FinishDelete(Transaction& state, NodeId node_id,
                                              const std::string& copy_id, DeleteOutcome outcome) {
  std::optional<proto::CopyRecord> tombstone = EraseTombstone(state, node_id, copy_id);
  if (tombstone && outcome == DeleteOutcome::kUnconfirmed) {
    DeferTombstone(state, *tombstone, kUnconfirmedDeleteRetention);
  } else if (tombstone && outcome == DeleteOutcome::kKept) {
    const proto::CopyRecord file = MakeUnownedCopy(node_id, copy_id);
    AddQuarantineEntry(state, file);
    SetAttemptOutput(state, file, tombstone->delete_condition().is_attempt_output());
  }
  return tombstone;
}

void RevokeTombstone(Transaction& state, NodeId node_id, const std::string& copy_id) {
  EraseTombstone(state, node_id, copy_id);
}

}  // namespace stripeline::metadata
