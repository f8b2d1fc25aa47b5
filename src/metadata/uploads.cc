// Transactions on multipart uploads. writes.cc stores their parts.

#include <algorithm>
#include <map>

#include "metadata/closed_uploads.h"
#include "metadata/completed_uploads.h"
#include "metadata/conflicts.h"
#include "metadata/deletion_rule.h"
#include "metadata/expiration_clock.h"
#include "metadata/expiration_queue.h"
#include "metadata/handlers.h"
#include "metadata/limits.h"
#include "metadata/objects.h"

namespace stripeline::metadata {
namespace {

// One transaction must hold an object's record and the release of the one that it replaces.
constexpr size_t kMaxObjectRecordBytes = 4 * kMiB;

// Concatenates the listed parts. Returns nullopt if one is absent, changed or out of order.
std::optional<proto::ObjectRecord> AssembleObject(const Reader& state,
                                                  const proto::CompleteUploadRequest& request) {
  proto::ObjectRecord object;
  uint32_t previous_part_number = 0;
  for (const auto& listed : request.parts()) {
    const auto part = state.Find<proto::PartRecord>(
        MakeKey(Table::kPart, request.upload_id(), listed.part_number()));
    if (!part || part->etag() != listed.etag() || listed.part_number() <= previous_part_number) {
      return std::nullopt;
    }
    previous_part_number = listed.part_number();
    object.set_size(object.size() + part->size());
    object.mutable_extents()->MergeFrom(part->extents());
    proto::ObjectPart& summary = *object.add_parts();
    summary.set_part_number(part->part_number());
    summary.set_size(part->size());
    *summary.mutable_checksums() = part->checksums();
  }
  const auto upload = state.Get<proto::UploadRecord>(
      MakeUploadKey(request.bucket(), request.key(), request.upload_id()));
  object.set_key(request.key());
  object.set_etag(request.etag());
  object.set_upload_id(request.upload_id());
  *object.mutable_attributes() = upload.attributes();
  *object.mutable_attributes()->mutable_checksums() = request.checksums();
  return object;
}

absl::StatusOr<proto::ObjectOutcome> PublishUpload(Transaction& state,
                                                   const proto::CompleteUploadRequest& request) {
  proto::ObjectOutcome outcome =
      CheckUploadExists(state, request.bucket(), request.key(), request.upload_id());
  if (outcome != proto::OBJECT_OK) return outcome;
  std::optional<proto::ObjectRecord> object = AssembleObject(state, request);
  if (!object || object->parts().empty()) return proto::OBJECT_INVALID_PART;
  const auto old_object = FindObject(state, request.bucket(), request.key());
  outcome = CheckPrecondition(request.precondition(), old_object);
  if (outcome != proto::OBJECT_OK) return outcome;

  RETURN_IF_ERROR(
      CheckCount("the object's record, in bytes,", object->ByteSizeLong(), kMaxObjectRecordBytes));

  for (const proto::ObjectPart& part : object->parts()) {
    state.Delete(MakeKey(Table::kPart, request.upload_id(), part.part_number()));
  }
  RecordCompletion(state, request.bucket(), *object);
  Extents released;
  ReplaceObject(state, request.bucket(), old_object, *std::move(object), released);
  ReleaseExtents(state, released);
  CloseUpload(state, request.bucket(), request.key(), request.upload_id());
  return proto::OBJECT_OK;
}

bool HasPartSince(const Reader& state, const std::string& upload_id, int64_t unix_ms) {
  return std::ranges::any_of(
      state.List<proto::PartRecord>(MakeKey(Table::kPart, upload_id)),
      [&](const proto::PartRecord& part) { return part.modified_at_unix_ms() >= unix_ms; });
}

}  // namespace

proto::ObjectOutcome CheckUploadExists(const Reader& state, std::string_view bucket,
                                       std::string_view key, std::string_view upload_id) {
  if (!state.HasBucket(bucket)) return proto::OBJECT_NO_SUCH_BUCKET;
  const bool exists =
      upload_id.size() == kIdSizeBytes && state.Contains(MakeUploadKey(bucket, key, upload_id));
  return exists ? proto::OBJECT_OK : proto::OBJECT_NO_SUCH_UPLOAD;
}

absl::StatusOr<proto::ObjectChangeResponse> CreateUpload(
    Transaction& state, const proto::CreateUploadRequest& request) {
  RETURN_IF_ERROR(CheckObjectKey(request.key()));
  RETURN_IF_ERROR(CheckId("upload_id", request.upload_id()));
  if (!state.HasBucket(request.bucket())) {
    return MakeChangeResponse(state, proto::OBJECT_NO_SUCH_BUCKET);
  }
  if (auto conflict = FindBucketConflict(state, request.bucket())) return *conflict;
  proto::UploadRecord upload;
  upload.set_upload_id(request.upload_id());
  upload.set_key(request.key());
  upload.set_created_at_unix_ms(state.now_unix_ms());
  *upload.mutable_attributes() = request.attributes();
  SetAgeOrigin(state, upload);
  const std::string key = MakeUploadKey(request.bucket(), request.key(), request.upload_id());
  AddQueueEntry(state, key, FindDeadline(state, request.bucket(), upload));
  state.Put(key, upload);
  return MakeChangeResponse(state, proto::OBJECT_OK);
}

absl::StatusOr<proto::ObjectChangeResponse> CompleteUpload(
    Transaction& state, const proto::CompleteUploadRequest& request) {
  RETURN_IF_ERROR(CheckCount("parts", request.parts_size(), kMaxPartCount));
  if (auto conflict = FindBucketConflict(state, request.bucket())) return *conflict;
  if (auto conflict = FindObjectConflict(state, request.bucket(), request.key())) return *conflict;
  ASSIGN_OR_RETURN(const proto::ObjectOutcome outcome, PublishUpload(state, request));
  return MakePublishResponse(state, request.bucket(), outcome);
}

absl::StatusOr<proto::ObjectChangeResponse> AbortUpload(Transaction& state,
                                                        const proto::AbortUploadRequest& request) {
  const proto::ObjectOutcome outcome =
      CheckUploadExists(state, request.bucket(), request.key(), request.upload_id());
  const bool is_expiry = request.if_idle_since_unix_ms() != 0;
  // A recovery may have lost the completion, so expiry waits as long as a quarantine would.
  if (outcome == proto::OBJECT_OK && is_expiry &&
      (IsRecoveryRecent(state) ||
       HasPartSince(state, request.upload_id(), request.if_idle_since_unix_ms()))) {
    return MakeChangeResponse(state, proto::OBJECT_PRECONDITION_FAILED);
  }
  if (outcome == proto::OBJECT_OK) {
    CloseUpload(state, request.bucket(), request.key(), request.upload_id(), is_expiry);
  }
  return MakeChangeResponse(state, outcome);
}

}  // namespace stripeline::metadata
