// Open, commit and abort of customer writes.

#include <set>

#include "protocol/metadata/block_copies.h"
#include "protocol/metadata/blocks.h"
#include "protocol/metadata/handlers.h"
#include "protocol/metadata/limits.h"
#include "protocol/metadata/objects.h"
#include "protocol/metadata/operations.h"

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

// A node that restarted after syncing a copy may have come back without it.
absl::Status CheckSyncedCopy(Transaction& state, const std::string& write_id,
                             const proto::SyncedCopy& synced) {
  const std::optional<proto::CopyRecord> copy = state.FindCopy(synced.node_id(), synced.copy_id());
  if (!copy || copy->state() != proto::COPY_PENDING || copy->operation_id() != write_id) {
    return absl::FailedPreconditionError(absl::StrCat("copy_id=", EncodeHex(synced.copy_id()),
                                                      " on node_id=", synced.node_id(),
                                                      " is not a pending copy of this write"));
  }
  ASSIGN_OR_RETURN(const proto::NodeRecord* node, state.GetCachedNode(synced.node_id()));
  const std::string& name = node->declaration().name();
  if (node->mode() == proto::NODE_DRAINED) {
    return absl::AbortedError(absl::StrCat("node ", name, " is drained"));
  }
  if (node->incarnation() != synced.incarnation() &&
      node->incarnation() != copy->confirmed_incarnation()) {
    return absl::AbortedError(absl::StrCat(
        "node ", name, " restarted after syncing copy_id=", EncodeHex(synced.copy_id()),
        ": reported_incarnation=", synced.incarnation(), " incarnation=", node->incarnation()));
  }
  return absl::OkStatus();
}

absl::Status CheckWrittenBlock(Transaction& state, const std::string& write_id,
                               const proto::WrittenBlock& block) {
  RETURN_IF_ERROR(CheckId("block_id", block.block_id()));
  std::set<NodeId> node_ids;
  for (const proto::SyncedCopy& copy : block.copies()) {
    RETURN_IF_ERROR(CheckSyncedCopy(state, write_id, copy));
    node_ids.insert(copy.node_id());
  }
  if (block.copies_size() != kLiveReplicaCount || node_ids.size() != kLiveReplicaCount) {
    return absl::InvalidArgumentError(absl::StrFormat("has %d copies on %d nodes, expected %d",
                                                      block.copies_size(), node_ids.size(),
                                                      kLiveReplicaCount));
  }
  if (block.length() == 0) return absl::InvalidArgumentError("length is 0");
  if (state.FindBlock(block.block_id())) return absl::InvalidArgumentError("is already in use");
  return absl::OkStatus();
}

// Stores the request's blocks, appends their extents and returns their total length.
absl::StatusOr<uint64_t> InsertWrittenBlocks(Transaction& state,
                                             const proto::CommitWriteRequest& request,
                                             Extents& extents) {
  uint64_t total_length = 0;
  proto::CursorRecord& cursors = state.GetCursors();
  for (const proto::WrittenBlock& written : request.blocks()) {
    if (const auto status = CheckWrittenBlock(state, request.write_id(), written); !status.ok()) {
      return AddContext(status, "block_id=" + EncodeHex(written.block_id()));
    }
    cursors.set_last_write_sequence(cursors.last_write_sequence() + 1);
    proto::BlockRecord block;
    block.set_block_id(written.block_id());
    block.set_length(written.length());
    block.set_crc32c(written.crc32c());
    block.set_fingerprint(written.fingerprint());
    block.set_write_sequence(cursors.last_write_sequence());
    block.set_written_at_unix_ms(state.now_unix_ms());
    block.set_bucket(request.bucket());
    block.set_key(request.key());
    for (const proto::SyncedCopy& copy : written.copies()) {
      SetBlockCopy(block, copy, proto::COPY_LIVE);
    }
    InsertBlock(state, block);

    proto::Extent& extent = *extents.Add();
    extent.set_block_id(block.block_id());
    extent.set_length(block.length());
    total_length += block.length();
  }
  return total_length;
}

absl::StatusOr<proto::ObjectOutcome> PublishObject(Transaction& state,
                                                   const proto::CommitWriteRequest& request) {
  if (!state.HasBucket(request.bucket())) return proto::OBJECT_NO_SUCH_BUCKET;
  const auto old_object = FindObject(state, request.bucket(), request.key());
  const proto::ObjectOutcome outcome = CheckPrecondition(request.precondition(), old_object);
  if (outcome != proto::OBJECT_OK) return outcome;

  proto::ObjectRecord object;
  ASSIGN_OR_RETURN(const uint64_t size,
                   InsertWrittenBlocks(state, request, *object.mutable_extents()));
  object.set_key(request.key());
  object.set_size(size);
  object.set_etag(request.etag());
  *object.mutable_attributes() = request.attributes();
  std::vector<std::string> released_block_ids;
  ReplaceObject(state, request.bucket(), old_object, object, released_block_ids);
  ReleaseBlocks(state, released_block_ids);
  return proto::OBJECT_OK;
}

absl::StatusOr<proto::ObjectOutcome> PublishPart(Transaction& state,
                                                 const proto::CommitWriteRequest& request) {
  if (request.part_number() == 0 || request.part_number() > kMaxPartCount) {
    return absl::InvalidArgumentError(
        absl::StrCat("part_number=", request.part_number(), " is not in 1..", kMaxPartCount));
  }
  const proto::ObjectOutcome outcome =
      CheckUploadExists(state, request.bucket(), request.key(), request.upload_id());
  if (outcome != proto::OBJECT_OK) return outcome;

  proto::PartRecord part;
  ASSIGN_OR_RETURN(const uint64_t size,
                   InsertWrittenBlocks(state, request, *part.mutable_extents()));
  part.set_part_number(request.part_number());
  part.set_size(size);
  part.set_etag(request.etag());
  part.set_modified_at_unix_ms(state.now_unix_ms());
  *part.mutable_checksums() = request.attributes().checksums();
  const std::string key = MakeKey(Table::kPart, request.upload_id(), request.part_number());
  std::vector<std::string> released_block_ids;
  AppendBlockIds(state.GetOrDefault<proto::PartRecord>(key).extents(), released_block_ids);
  ReleaseBlocks(state, released_block_ids);
  state.Put(key, part);
  return proto::OBJECT_OK;
}

}  // namespace

absl::StatusOr<proto::MetaAck> OpenWrite(Transaction& state,
                                         const proto::OpenWriteRequest& request) {
  ASSIGN_OR_RETURN(proto::OperationRecord write, LoadUnfinishedWrite(state, request.write_id()));
  for (const proto::CopyLocation& copy : request.copies()) {
    RETURN_IF_ERROR(ListCopy(state, write, copy.node_id(), copy.copy_id()));
  }
  StoreOpenOperation(state, write);
  return proto::MetaAck();
}

absl::StatusOr<proto::ObjectChangeResponse> CommitWrite(Transaction& state,
                                                        const proto::CommitWriteRequest& request) {
  RETURN_IF_ERROR(CheckObjectKey(request.key()));
  RETURN_IF_ERROR(CheckCount("blocks", request.blocks_size(), kMaxBlocksPerWrite));
  ASSIGN_OR_RETURN(proto::OperationRecord write, LoadUnfinishedWrite(state, request.write_id()));
  ASSIGN_OR_RETURN(const proto::ObjectOutcome outcome, request.upload_id().empty()
                                                           ? PublishObject(state, request)
                                                           : PublishPart(state, request));
  FinishOperation(
      state, write,
      outcome == proto::OBJECT_OK ? proto::OPERATION_COMMITTED : proto::OPERATION_ABORTED);
  return MakeChangeResponse(state, outcome);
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
