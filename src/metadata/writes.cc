// Open, commit and abort of customer writes.

#include "metadata/writes.h"

#include <set>
#include <utility>

#include "metadata/block_copies.h"
#include "metadata/blocks.h"
#include "metadata/conflicts.h"
#include "metadata/copy_holder.h"
#include "metadata/deletion_rule.h"
#include "metadata/handlers.h"
#include "metadata/limits.h"
#include "metadata/maintenance.h"
#include "metadata/name_changes.h"
#include "metadata/object_version.h"
#include "metadata/objects.h"
#include "metadata/operations.h"
#include "metadata/ownership.h"
#include "metadata/policy.h"
#include "metadata/recovery.h"
#include "metadata/root_changes.h"
#include "metadata/slots.h"
#include "proto/slot_records.pb.h"

namespace stripeline::metadata {
namespace {

absl::StatusOr<proto::OperationRecord> LoadUnfinishedWrite(const Reader& state,
                                                           const std::string& write_id) {
  ASSIGN_OR_RETURN(proto::OperationRecord write, LoadOperation(state, write_id));
  if (IsFinished(write) || write.archiver_epoch() != 0) {
    return absl::AbortedError(
        absl::StrCat("write_id=", EncodeHex(write_id),
                     " is not an open write: state=", proto::OperationState_Name(write.state())));
  }
  return write;
}

// fsck does not see the extents of a write that passes between groups. And a rollback may have lost
// its commit, whose name has moved, so that a repetition would release the extents that it names.
absl::Status CheckWriteMayPass(const Reader& state, const proto::OperationRecord& write) {
  if (!OverlapsFreeze(state, write)) return absl::OkStatus();
  return absl::AbortedError(
      absl::StrCat("write_id=", EncodeHex(write.operation_id()),
                   " is unknown, or has met both a moved slot and a recovery of the metadata"));
}

// Returns whether a reconcile has found `length` bytes of the pending `copy` on the disk since the
// disk was last opened. One that was rolled back may hold only the first appends.
bool IsCopyConfirmed(const proto::NodeRecord& node, const proto::CopyRecord& copy,
                     DiskIndex disk_index, uint64_t length) {
  const proto::DiskGeneration& disk = copy.confirmed_disk();
  return copy.confirmed_length() >= length &&
         (!copy.has_confirmed_disk() || disk.disk_index() == disk_index) &&
         CheckCopyHolder(node, {copy.confirmed_incarnation(), disk_index, disk.generation()}).ok();
}

absl::Status CheckSyncedCopy(Transaction& state, const std::string& write_id,
                             const proto::SyncedCopy& synced, uint64_t length) {
  const std::optional<proto::CopyRecord> copy = state.FindCopy(synced.node_id(), synced.copy_id());
  if (!copy || copy->state() != proto::COPY_PENDING || copy->operation_id() != write_id) {
    return absl::FailedPreconditionError(absl::StrCat("copy_id=", EncodeHex(synced.copy_id()),
                                                      " on node_id=", synced.node_id(),
                                                      " is not a pending copy of this write"));
  }
  ASSIGN_OR_RETURN(const proto::NodeRecord* node, state.GetCachedNode(synced.node_id()));
  const absl::Status status = CheckCopyHolder(*node, GetCopyHolder(synced));
  if (status.ok() || IsCopyConfirmed(*node, *copy, synced.disk_index(), length)) {
    return state.ConfirmNodeError(
        CheckHolderIsServing(state.environment().get_node_status(synced.node_id()), synced));
  }
  return state.ConfirmNodeError(AddContext(status, "copy_id=" + EncodeHex(synced.copy_id())));
}

template <typename Request>
absl::Status CheckWrittenBlocks(Transaction& state, const Request& request) {
  RETURN_IF_ERROR(CheckCount("blocks", request.blocks_size(), kMaxBlocksPerWrite));
  std::set<std::string_view> ids;
  for (const proto::WrittenBlock& block : request.blocks()) {
    absl::Status status = CheckWrittenBlock(state, request.write_id(), block);
    bool is_distinct = ids.insert(block.block_id()).second;
    for (const auto& copy : block.copies()) is_distinct &= ids.insert(copy.copy_id()).second;
    if (!is_distinct) status.Update(absl::InvalidArgumentError("it or a copy is named twice"));
    if (!status.ok()) return AddContext(status, "block_id=" + EncodeHex(block.block_id()));
  }
  return absl::OkStatus();
}

// Stores the request's dedicated blocks, and returns their extents.
template <typename Request>
Extents StoreBlocks(Transaction& state, const Request& request) {
  Extents extents;
  for (const proto::WrittenBlock& written : request.blocks()) {
    proto::BlockRecord block =
        MakeDataBlock(state, written, request.bucket(), request.is_infrequent_access());
    block.set_key(request.key());
    InsertBlock(state, block);
    proto::Extent& extent = *extents.Add();
    extent.set_block_id(block.block_id());
    extent.set_length(block.length());
  }
  return extents;
}

// Stores the request's blocks, and sets the extents, size and etag of an object or part.
template <typename Record>
Record StoreData(Transaction& state, const proto::CommitWriteRequest& request) {
  Record record;
  if (!request.write_id().empty()) {
    *record.mutable_extents() =
        state.GetOrDefault<proto::OperationRecord>(MakeKey(Table::kOperation, request.write_id()))
            .foreign_extents();
    // So this group becomes a witness of the root's CommitBlocks.
    if (!record.extents().empty()) state.PreferCurrentRoot();
  }
  record.mutable_extents()->MergeFrom(StoreBlocks(state, request));
  record.mutable_extents()->MergeFrom(request.frames());
  for (const auto& extent : record.extents()) record.set_size(record.size() + extent.length());
  record.set_etag(request.etag());
  return record;
}

proto::ObjectOutcome PublishObject(Transaction& state, const proto::CommitWriteRequest& request,
                                   Extents& released) {
  if (!state.HasBucket(request.bucket())) return proto::OBJECT_NO_SUCH_BUCKET;
  const auto old_object = FindObject(state, request.bucket(), request.key());
  const proto::ObjectOutcome outcome = CheckPrecondition(request.precondition(), old_object);
  if (outcome != proto::OBJECT_OK) return outcome;

  auto object = StoreData<proto::ObjectRecord>(state, request);
  object.set_key(request.key());
  *object.mutable_attributes() = request.attributes();
  ReplaceObject(state, request.bucket(), old_object, std::move(object), released);
  return proto::OBJECT_OK;
}

proto::ObjectOutcome PublishPart(Transaction& state, const proto::CommitWriteRequest& request,
                                 Extents& released) {
  const proto::ObjectOutcome outcome =
      CheckUploadExists(state, request.bucket(), request.key(), request.upload_id());
  if (outcome != proto::OBJECT_OK) return outcome;

  auto part = StoreData<proto::PartRecord>(state, request);
  part.set_part_number(request.part_number());
  part.set_modified_at_unix_ms(state.now_unix_ms());
  part.set_recovery_number(ReadRecoveryNumber(state));
  *part.mutable_checksums() = request.attributes().checksums();
  const std::string key = MakeKey(Table::kPart, request.upload_id(), request.part_number());
  if (const auto old_part = state.Find<proto::PartRecord>(key)) {
    if (const auto since_unix_ms = GetUnconfirmedSince(state, *old_part, /*is_expired=*/false)) {
      QueueUnconfirmedExtents(state, old_part->extents(), *since_unix_ms);
    } else {
      released.MergeFrom(old_part->extents());
    }
  }
  state.Put(key, part);
  RecordChildChange(state, MakeUploadKey(request.bucket(), request.key(), request.upload_id()),
                    key);
  return proto::OBJECT_OK;
}

proto::ObjectOutcome PublishObjectOrPart(Transaction& state,
                                         const proto::CommitWriteRequest& request,
                                         Extents& released) {
  const proto::ObjectOutcome outcome = CheckSigner(state, request.signer_access_key());
  if (outcome != proto::OBJECT_OK) return outcome;
  if (IsSourceChanged(state, request)) return proto::OBJECT_SOURCE_CHANGED;
  return request.upload_id().empty() ? PublishObject(state, request, released)
                                     : PublishPart(state, request, released);
}

}  // namespace

absl::Status CheckWrittenBlock(Transaction& state, const std::string& write_id,
                               const proto::WrittenBlock& block) {
  RETURN_IF_ERROR(CheckId("block_id", block.block_id()));
  std::set<NodeId> node_ids;
  for (const proto::SyncedCopy& copy : block.copies()) {
    RETURN_IF_ERROR(CheckSyncedCopy(state, write_id, copy, block.length()));
    node_ids.insert(copy.node_id());
  }
  if (block.copies_size() != kLiveReplicaCount || node_ids.size() != kLiveReplicaCount) {
    return absl::InvalidArgumentError(absl::StrFormat("has %d copies on %d nodes, expected %d",
                                                      block.copies_size(), node_ids.size(),
                                                      kLiveReplicaCount));
  }
  if (block.length() == 0) return absl::InvalidArgumentError("length is 0");
  if (state.FindBlock(block.block_id())) return absl::InvalidArgumentError("is already in use");
  return CheckCopyOutsideMaintenance(state, block);
}

void SetBlockContents(const Transaction& state, const proto::WrittenBlock& written,
                      proto::BlockRecord& block) {
  block.set_length(written.length());
  block.set_crc32c(written.crc32c());
  block.set_fingerprint(written.fingerprint());
  block.set_written_at_unix_ms(state.now_unix_ms());
}

proto::BlockRecord MakeDataBlock(Transaction& state, const proto::WrittenBlock& written,
                                 const std::string& bucket, bool is_infrequent_access) {
  proto::CursorRecord& cursors = state.GetCursors();
  cursors.set_last_write_sequence(cursors.last_write_sequence() + 1);
  proto::BlockRecord block;
  block.set_block_id(written.block_id());
  SetBlockContents(state, written, block);
  block.set_write_sequence(cursors.last_write_sequence());
  block.set_bucket(bucket);
  block.set_is_infrequent_access(is_infrequent_access);
  for (const proto::SyncedCopy& copy : written.copies())
    SetBlockCopy(block, copy, proto::COPY_LIVE);
  return block;
}

absl::StatusOr<proto::ObjectChangeResponse> PublishWrite(Transaction& state,
                                                         const proto::CommitWriteRequest& request,
                                                         Extents& released) {
  const bool is_part = !request.upload_id().empty();
  RETURN_IF_ERROR(CheckObjectKey(request.key()));
  if (!OwnsKeys(state, request)) return MakeChangeResponse(state, proto::OBJECT_MOVED);
  if (is_part && (request.part_number() == 0 || request.part_number() > kMaxPartCount)) {
    return absl::InvalidArgumentError(
        absl::StrCat("part_number=", request.part_number(), " is not in 1..", kMaxPartCount));
  }
  // Only dedicated blocks need an open write.
  std::optional<proto::OperationRecord> write;
  if (!request.write_id().empty() || !request.blocks().empty()) {
    ASSIGN_OR_RETURN(write, LoadUnfinishedWrite(state, request.write_id()));
    // Without its record, the object would lack the foreign extents.
    const bool is_unknown = write->state() != proto::OPERATION_OPEN && request.blocks().empty() &&
                            state.Contains(kOwnedSlotsKey);
    if (is_unknown || !write->foreign_extents().empty()) {
      RETURN_IF_ERROR(CheckWriteMayPass(state, *write));
    }
  }
  RETURN_IF_ERROR(CheckWrittenBlocks(state, request));
  if (auto conflict = FindWriteConflict(state, request)) return *conflict;

  const proto::ObjectOutcome outcome = PublishObjectOrPart(state, request, released);
  if (write) {
    FinishOperation(
        state, *write,
        outcome == proto::OBJECT_OK ? proto::OPERATION_COMMITTED : proto::OPERATION_ABORTED);
  }
  return MakePublishResponse(state, request.bucket(), outcome);
}

absl::StatusOr<proto::MetaAck> OpenWrite(Transaction& state,
                                         const proto::OpenWriteRequest& request) {
  ASSIGN_OR_RETURN(proto::OperationRecord write, LoadUnfinishedWrite(state, request.write_id()));
  for (const std::string& copy_id : request.dropped_copy_ids()) {
    DropListedCopy(state, write, copy_id);
  }
  for (const proto::CopyLocation& copy : request.copies()) {
    RETURN_IF_ERROR(ListCopy(state, write, copy.node_id(), copy.copy_id()));
  }
  RETURN_IF_ERROR(
      CheckCount("foreign_extents", request.foreign_extents_size(), kMaxBlocksPerWrite));
  for (const proto::Extent& extent : request.foreign_extents()) {
    RETURN_IF_ERROR(CheckId("the block_id of a foreign extent", extent.block_id()));
  }
  if (write.foreign_extents().empty()) *write.mutable_foreign_extents() = request.foreign_extents();
  StoreOpenOperation(state, write);
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> CommitBlocks(Transaction& state,
                                            const proto::CommitBlocksRequest& request) {
  ASSIGN_OR_RETURN(proto::OperationRecord write, LoadUnfinishedWrite(state, request.write_id()));
  RETURN_IF_ERROR(CheckWrittenBlocks(state, request));
  RETURN_IF_ERROR(CheckWriteMayPass(state, write));
  // If the destination has completed another handover, this group was rolled back.
  const auto move = state.GetOrDefault<proto::OutgoingMove>(kOutgoingMoveKey);
  if (!move.generations().empty() &&
      SlotSet(move.slots()).Contains(GetKeySlot(request.bucket(), request.key()))) {
    return absl::UnavailableError("the handover of the key's slot is not complete");
  }
  // See ApplyReleases.
  for (const proto::WrittenBlock& block : request.blocks()) {
    RETURN_IF_ERROR(LoadUnfinishedWrite(state, block.block_id()).status());
  }
  StoreBlocks(state, request);
  FinishOperation(state, write, proto::OPERATION_COMMITTED);
  // Each group that applies this change is a durable witness of it.
  RecordRootChange(state, /*shared_keys=*/{});
  return proto::MetaAck();
}

absl::StatusOr<proto::ObjectChangeResponse> CommitWrite(Transaction& state,
                                                        const proto::CommitWriteRequest& request) {
  RETURN_IF_ERROR(CheckCount("frames", request.frames_size(), 0));
  Extents released;
  ASSIGN_OR_RETURN(auto response, PublishWrite(state, request, released));
  ReleaseExtents(state, released);
  return response;
}

absl::StatusOr<proto::AbortWriteResponse> AbortWrite(Transaction& state,
                                                     const proto::AbortWriteRequest& request) {
  ASSIGN_OR_RETURN(proto::OperationRecord write, LoadOperation(state, request.write_id()));
  FinishOperation(state, write, proto::OPERATION_ABORTED);
  proto::AbortWriteResponse response;
  response.set_state(write.state());
  return response;
}

}  // namespace stripeline::metadata
