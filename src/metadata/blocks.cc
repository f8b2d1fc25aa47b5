#include "metadata/blocks.h"

#include <algorithm>
#include <utility>

#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"
#include "metadata/colocated_blocks.h"
#include "metadata/compaction_index.h"
#include "metadata/deletion_rule.h"
#include "metadata/digest_index.h"
#include "metadata/holes.h"
#include "metadata/hot_replicas.h"
#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

using Space = proto::SpaceCounters;

// Returns whether `block` is due for archival without a job. See archiver/backlog_archiver.h.
bool IsInBacklog(const proto::BlockRecord& block) {
  return block.is_infrequent_access() && !block.is_open() && IsArchivable(block);
}

// Adds the block to the space counters (sign = 1) or removes it from them (sign = -1).
void CountBlock(Transaction& state, const proto::BlockRecord& block, int64_t sign) {
  const int64_t bytes = sign * static_cast<int64_t>(block.length());
  if (!IsStriped(block)) {
    state.AddSpace(Space::kReplicatedBlockCountFieldNumber, sign);
    state.AddSpace(Space::kReplicatedBytesFieldNumber, bytes);
  } else if (block.piece_index() < kDataPieceCount) {
    state.AddSpace(Space::kArchivedBytesFieldNumber, bytes);
    state.AddSpace(Space::kDeletedArchivedBytesFieldNumber,
                   sign * static_cast<int64_t>(GetDeletedBytes(block)));
  } else {
    state.AddSpace(Space::kParityBytesFieldNumber, bytes);
  }
  if (IsInBacklog(block)) {
    state.AddSpace(Space::kBacklogBlockCountFieldNumber, sign);
    state.AddSpace(Space::kBacklogBytesFieldNumber, bytes);
  }
  const int hot_count = CountHotReplicas(block);
  const int spare_count = CountBlockCopies(block, proto::COPY_SPARE) - hot_count;
  state.AddSpace(Space::kHotCopyCountFieldNumber, sign * hot_count);
  state.AddSpace(Space::kHotCopyBytesFieldNumber, bytes * hot_count);
  state.AddSpace(Space::kLiveCopyBytesFieldNumber,
                 bytes * CountBlockCopies(block, proto::COPY_LIVE));
  state.AddSpace(Space::kSpareCopyCountFieldNumber, sign * spare_count);
  state.AddSpace(Space::kSpareCopyBytesFieldNumber, bytes * spare_count);
  state.AddSpace(Space::kDamagedCopyCountFieldNumber,
                 sign * CountBlockCopies(block, proto::COPY_DAMAGED));
}

proto::CopyRecord MakeCopyRecord(const proto::BlockRecord& block, const proto::BlockCopy& copy) {
  proto::CopyRecord record;
  record.set_copy_id(copy.copy_id());
  record.set_node_id(copy.node_id());
  record.set_disk_index(copy.disk_index());
  record.set_state(copy.state());
  record.set_block_id(block.block_id());
  record.set_length(block.length());
  record.set_is_open(block.is_open());
  record.set_job_id(copy.job_id());
  return record;
}

// In the functions below, an empty record stands for a block that does not exist.

void UpdateCopyIndex(Transaction& state, const proto::BlockRecord& before,
                     proto::BlockRecord& after, proto::TombstoneCause cause) {
  for (const proto::BlockCopy& copy : before.copies()) {
    if (FindBlockCopy(after, copy.node_id(), copy.copy_id()) == nullptr) {
      DiscardBlockCopy(state, before, MakeCopyRecord(before, copy), cause);
    }
  }
  // Appends leave the index alone, so the seal brings its lengths up to date.
  const bool is_sealing = before.is_open() && !after.is_open();
  for (proto::BlockCopy& copy : *after.mutable_copies()) {
    const proto::BlockCopy* old_copy = FindBlockCopy(before, copy.node_id(), copy.copy_id());
    if (!is_sealing && old_copy != nullptr && old_copy->state() == copy.state() &&
        old_copy->disk_index() == copy.disk_index()) {
      continue;
    }
    if (copy.state() != proto::COPY_SPARE && !copy.job_id().empty()) {
      SubtractUnreclaimedCopy(state.GetJobCounters(copy.job_id()));
      copy.clear_job_id();
    }
    state.Put(MakeKey(Table::kCopy, copy.node_id(), copy.copy_id()), MakeCopyRecord(after, copy));
  }
}

void UpdateUnarchivedIndex(Transaction& state, const proto::BlockRecord& before,
                           const proto::BlockRecord& after) {
  const bool was_listed = !before.block_id().empty() && IsArchivable(before);
  const bool is_listed = !after.block_id().empty() && IsArchivable(after);
  const auto add_entry = [&](Table table) {
    proto::UnarchivedRecord entry;
    entry.set_block_id(after.block_id());
    entry.set_written_at_unix_ms(after.written_at_unix_ms());
    state.Put(MakeKey(table, after.write_sequence()), entry);
  };
  if (IsInBacklog(after) && !IsInBacklog(before)) {
    add_entry(Table::kBacklog);
  } else if (IsInBacklog(before) && !IsInBacklog(after)) {
    state.Delete(MakeKey(Table::kBacklog, before.write_sequence()));
  }
  if (is_listed && !was_listed) {
    add_entry(Table::kUnarchived);
  } else if (was_listed && !is_listed) {
    state.Delete(MakeKey(Table::kUnarchived, before.write_sequence()));
    // Most cold blocks have no such record, and a deletion costs every replica more than this read.
    std::string reads_key = MakeKey(Table::kBlockReads, before.block_id());
    if (state.Contains(reads_key)) state.Delete(std::move(reads_key));
  }
}

void UpdateSparseIndex(Transaction& state, const proto::BlockRecord& before,
                       const proto::BlockRecord& after) {
  const auto update_table = [&](Table table, bool (*is_listed)(const proto::BlockRecord&)) {
    if (is_listed(after) && !is_listed(before)) {
      state.PutBytes(MakeKey(table, after.block_id()));
    } else if (is_listed(before) && !is_listed(after)) {
      state.Delete(MakeKey(table, before.block_id()));
    }
  };
  update_table(Table::kSparseBlock, IsSparse);
  update_table(Table::kTailBlock, HasOnlyUncommittedTail);
  UpdateCompactionIndex(state, ListCompactionKeys(before), ListCompactionKeys(after));
}

// Moves the time of the first delete of a block or stripe back to `unix_ms`.
template <typename Record>
void NoteDeleteTime(Record& record, int64_t unix_ms) {
  // Version 0.1.0 did not record the time, which then counts as older.
  const bool is_first = record.first_deleted_at_unix_ms() == 0 && record.deleted_bytes() == 0;
  if (is_first || unix_ms < record.first_deleted_at_unix_ms()) {
    record.set_first_deleted_at_unix_ms(unix_ms);
  }
}

// A block that a restore has created from one file lacks replicas without having damaged ones. So
// does a piece whose damaged copy was adopted again, as a spare.
bool NeedsRepair(const proto::BlockRecord& block) {
  return CountBlockCopies(block, proto::COPY_DAMAGED) > 0 ||
         (!block.copies().empty() &&
          CountBlockCopies(block, proto::COPY_LIVE) < GetRequiredCopyCount(block));
}

void UpdateIndexes(Transaction& state, const proto::BlockRecord& before, proto::BlockRecord& after,
                   proto::TombstoneCause cause) {
  UpdateCopyIndex(state, before, after, cause);
  UpdateCopyDigests(state, before, after);
  UpdateUnarchivedIndex(state, before, after);
  UpdateColocatedIndex(state, before, after);
  UpdateSparseIndex(state, before, after);
  if (NeedsRepair(after)) {
    state.PutBytes(MakeKey(Table::kDamaged, after.block_id()));
  } else if (NeedsRepair(before)) {
    state.Delete(MakeKey(Table::kDamaged, before.block_id()));
  }
  if (CountHotReplicas(after) > 0 && CountHotReplicas(before) == 0) {
    state.PutBytes(MakeKey(Table::kHotBlock, after.block_id()));
  } else if (CountHotReplicas(before) > 0 && CountHotReplicas(after) == 0) {
    state.Delete(MakeKey(Table::kHotBlock, before.block_id()));
  }
  if (std::ranges::any_of(after.copies(), IsReclaimableSpare)) {
    state.PutBytes(MakeKey(Table::kSpareStripe, after.stripe_id()));
  }
  if (!before.block_id().empty()) CountBlock(state, before, -1);
  if (!after.block_id().empty()) CountBlock(state, after, 1);
}

void StoreBlock(Transaction& state, const proto::BlockRecord& before, proto::BlockRecord& after,
                proto::TombstoneCause cause = proto::TOMBSTONE_CAUSE_UNSPECIFIED) {
  for (proto::BlockCopy& copy : *after.mutable_copies()) {
    if (copy.state() != proto::COPY_SPARE || after.deleted()) copy.clear_is_hot();
  }
  UpdateIndexes(state, before, after, cause);
  if (before.is_open() && !after.is_open()) MarkUnconfirmedAppends(state, before, after);
  if (after.has_origin()) *after.mutable_origin() = StripRanges(after.origin());
  state.Put(MakeKey(Table::kBlock, after.block_id()), after);
}

std::vector<std::string> ListStoredCompactionKeys(const Reader& state, std::string_view stripe_id) {
  return ListCompactionKeys(
      state.GetOrDefault<proto::StripeRecord>(MakeKey(Table::kStripe, stripe_id)));
}

// Deletes `length` more bytes of the stripe's `block`, which is given as it was before.
void ReleaseStripeBytes(Transaction& state, const proto::BlockRecord& block, uint64_t length) {
  auto stripe = state.Get<proto::StripeRecord>(MakeKey(Table::kStripe, block.stripe_id()));
  if (block.deleted_bytes() + length == block.length()) CountDeletedBlock(stripe, block);
  NoteDeleteTime(stripe, state.now_unix_ms());
  stripe.set_deleted_bytes(stripe.deleted_bytes() + length);
  // Blocks are never empty, so equal byte counts mean that all ten are deleted.
  if (stripe.deleted_bytes() < stripe.data_bytes()) {
    PutStripe(state, stripe);
    return;
  }
  for (const proto::BlockRecord& piece : ListRetiringPieces(state, stripe)) {
    EraseBlock(state, piece, proto::TOMBSTONE_STRIPE_RETIRED);
  }
  EraseStripe(state, stripe);
}

}  // namespace

void InsertBlock(Transaction& state, proto::BlockRecord& block) {
  GrowBlock(state, proto::BlockRecord::default_instance(), block);
}

void UpdateBlock(Transaction& state, const proto::BlockRecord& before, proto::BlockRecord& after,
                 proto::TombstoneCause cause) {
  after.set_is_open(false);
  after.set_version(before.version() + 1);
  StoreBlock(state, before, after, cause);
}

void GrowBlock(Transaction& state, const proto::BlockRecord& before, proto::BlockRecord& after) {
  after.set_version(before.version() + 1);
  StoreBlock(state, before, after);
}

std::optional<proto::BlockRecord> SealBlock(Transaction& state, std::string_view block_id) {
  std::optional<proto::BlockRecord> block = state.FindBlock(block_id);
  if (block && block->is_open()) {
    const proto::BlockRecord before = *block;
    block->set_is_open(false);
    StoreBlock(state, before, *block);
  }
  return block;
}

void ConfirmBlock(Transaction& state, const proto::OperationRecord& write,
                  const proto::BlockRecord& block, uint64_t acknowledged_length) {
  proto::BlockRecord after = block;
  if (ConfirmBlockLength(state, write, acknowledged_length, after)) StoreBlock(state, block, after);
}

void MarkUncommittedTail(Transaction& state, const proto::OperationRecord& write) {
  const std::optional<proto::BlockRecord> block = state.FindBlock(write.operation_id());
  if (!block || !block->is_packed() || block->deleted()) return;
  const Duration delay =
      MayHaveLostEntries(state, write) ? state.environment().quarantine_duration : Duration();
  const int64_t unix_ms = state.now_unix_ms() + ToMilliseconds(delay);
  proto::BlockRecord after = *block;
  NoteDeleteTime(after, unix_ms);
  StoreBlock(state, *block, after);
  if (!IsStriped(after)) return;
  auto stripe = state.Get<proto::StripeRecord>(MakeKey(Table::kStripe, after.stripe_id()));
  NoteDeleteTime(stripe, unix_ms);
  PutStripe(state, stripe);
}

bool HasOnlyUncommittedTail(const proto::BlockRecord& block) {
  return block.first_deleted_at_unix_ms() != 0 && block.deleted_bytes() == 0 && !block.is_open() &&
         IsArchivable(block);
}

bool IsSparse(const proto::BlockRecord& block) {
  return block.deleted_bytes() > 0 && !block.is_open() && IsArchivable(block);
}

bool IsSparse(const proto::StripeRecord& stripe) {
  return stripe.deleted_bytes() > 0 || stripe.first_deleted_at_unix_ms() != 0;
}

void EraseBlock(Transaction& state, const proto::BlockRecord& block, proto::TombstoneCause cause) {
  proto::BlockRecord absent;
  UpdateIndexes(state, block, absent, cause);
  state.Delete(MakeKey(Table::kBlock, block.block_id()));
}

void PutStripe(Transaction& state, const proto::StripeRecord& stripe) {
  if (IsSparse(stripe)) {
    const std::vector<std::string> old_keys = ListStoredCompactionKeys(state, stripe.stripe_id());
    if (old_keys.empty()) state.PutBytes(MakeKey(Table::kSparseStripe, stripe.stripe_id()));
    UpdateCompactionIndex(state, old_keys, ListCompactionKeys(stripe));
  }
  state.Put(MakeKey(Table::kStripe, stripe.stripe_id()), stripe);
}

std::vector<proto::BlockRecord> ListRetiringPieces(const Transaction& state,
                                                   const proto::StripeRecord& stripe) {
  std::vector<proto::BlockRecord> pieces;
  pieces.reserve(stripe.block_ids_size());
  for (const std::string& block_id : stripe.block_ids()) pieces.push_back(state.GetBlock(block_id));
  MarkUnconfirmedPieces(state, pieces);
  return pieces;
}

void EraseStripe(Transaction& state, const proto::StripeRecord& stripe) {
  UpdateCompactionIndex(state, ListStoredCompactionKeys(state, stripe.stripe_id()), {});
  for (const Table table : {Table::kStripe, Table::kSpareStripe, Table::kSparseStripe}) {
    state.Delete(MakeKey(table, stripe.stripe_id()));
  }
  state.AddSpace(Space::kStripeCountFieldNumber, -1);
}

void MarkCopyDamaged(Transaction& state, NodeId node_id, std::string_view copy_id) {
  const std::optional<proto::CopyRecord> copy = state.FindCopy(node_id, copy_id);
  if (!copy || (copy->state() != proto::COPY_LIVE && copy->state() != proto::COPY_SPARE)) return;
  const proto::BlockRecord before = state.GetBlock(copy->block_id());
  proto::BlockRecord after = before;
  SetBlockCopy(after, *copy, proto::COPY_DAMAGED);
  UpdateBlock(state, before, after, proto::TOMBSTONE_CAUSE_UNSPECIFIED);
}

void ReleaseBlock(Transaction& state, const proto::BlockRecord& block,
                  proto::TombstoneCause cause) {
  if (block.deleted()) return;
  EraseHoles(state, block);
  if (block.has_origin()) {
    for (const proto::BlockOrigin& origin : ListOrigins(block)) {
      state.Delete(MakeKey(Table::kForward, origin.block_id()));
    }
  }
  if (IsStriped(block) || state.Contains(MakeKey(Table::kPin, block.block_id()))) {
    proto::BlockRecord after = block;
    NoteDeleteTime(after, state.now_unix_ms());
    after.set_deleted(true);
    after.set_deleted_bytes(block.length());
    after.clear_bucket();
    after.clear_key();
    after.clear_origin();
    UpdateBlock(state, block, after, cause);
  } else {
    EraseBlock(state, block, cause);
  }
  if (IsStriped(block)) {
    ReleaseStripeBytes(state, block, block.length() - block.deleted_bytes());
  }
}

void ReleaseRange(Transaction& state, const proto::BlockRecord& block, uint64_t offset,
                  uint64_t length) {
  // After a restore, an object may name bytes that compaction has already removed.
  const ByteRanges holes = SubtractHoles(
      state, block,
      OriginMap::FromBlock(block).MapToStored({{.begin = offset, .end = offset + length}}));
  if (holes.empty()) return;
  proto::BlockRecord after = block;
  NoteDeleteTime(after, state.now_unix_ms());
  after.set_deleted_bytes(GetDeletedBytes(block) + SumLengths(holes));
  if (after.deleted_bytes() >= GetDataLength(block)) {
    ReleaseBlock(state, block, proto::TOMBSTONE_OBJECT_DELETED);
    return;
  }
  AddHoles(state, block.block_id(), holes);
  // The version stays, so that a stream of deletes does not abort every repair of the block.
  StoreBlock(state, block, after);
  if (IsStriped(block)) ReleaseStripeBytes(state, block, SumLengths(holes));
}

}  // namespace stripeline::metadata
