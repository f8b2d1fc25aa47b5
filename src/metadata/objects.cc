// Transactions on buckets and whole objects.

#include "metadata/objects.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>

#include "metadata/bucket_usage.h"
#include "metadata/closed_uploads.h"
#include "metadata/conflicts.h"
#include "metadata/expiration_clock.h"
#include "metadata/expiration_queue.h"
#include "metadata/handlers.h"
#include "metadata/limits.h"
#include "metadata/object_codec.h"
#include "metadata/object_version.h"
#include "metadata/retention.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxBucketNameBytes = 255;

void InsertModifiedObject(Transaction& state, std::string_view bucket, proto::ObjectRecord object) {
  object.set_modified_at_unix_ms(state.now_unix_ms());
  object.clear_removed_at_unix_ms();
  SetAgeOrigin(state, object);
  InsertObject(state, bucket, std::move(object));
}

}  // namespace

void CountObject(Transaction& state, std::string_view bucket, const proto::ObjectRecord& object,
                 int64_t sign) {
  const int64_t object_bytes = sign * static_cast<int64_t>(object.size());
  state.AddSpace(proto::SpaceCounters::kObjectCountFieldNumber, sign);
  state.AddSpace(proto::SpaceCounters::kObjectBytesFieldNumber, object_bytes);
  if (MakeObjectKey(bucket, object.key()) < state.GetCursors().counted_objects_end_key()) {
    state.AddBucketUsage(bucket, sign, object_bytes);
  }
}

proto::ObjectChangeResponse MakeChangeResponse(const Transaction& state,
                                               proto::ObjectOutcome outcome) {
  proto::ObjectChangeResponse response;
  response.set_outcome(outcome);
  response.set_modified_at_unix_ms(state.now_unix_ms());
  return response;
}

proto::ObjectChangeResponse MakePublishResponse(Transaction& state, std::string_view bucket,
                                                proto::ObjectOutcome outcome) {
  proto::ObjectChangeResponse response = MakeChangeResponse(state, outcome);
  response.set_may_expire(!state.GetBucketRules(bucket).lifecycle.rules().empty());
  return response;
}

absl::Status CheckObjectKey(std::string_view key) {
  if (key.empty()) return absl::InvalidArgumentError("key is empty");
  return CheckCount("key", key.size(), kMaxKeyBytes);
}

std::optional<std::string> FindEncodedObject(const Reader& state, std::string_view bucket,
                                             std::string_view key) {
  // Such a name would alias a key of another bucket.
  if (bucket.find(kSeparator) != std::string_view::npos) return std::nullopt;
  return state.store().Get(MakeObjectKey(bucket, key));
}

std::optional<proto::ObjectRecord> FindObject(const Reader& state, std::string_view bucket,
                                              std::string_view key) {
  const std::optional<std::string> value = FindEncodedObject(state, bucket, key);
  if (!value) return std::nullopt;
  state.AddDecodedObjectBytes(value->size());
  return DecodeObject(MakeObjectKey(bucket, key), *value);
}

proto::ObjectOutcome CheckPrecondition(const proto::ObjectPrecondition& precondition,
                                       const std::optional<proto::ObjectRecord>& object) {
  if (precondition.if_absent() && object) return proto::OBJECT_PRECONDITION_FAILED;
  if (precondition.if_match().empty()) return proto::OBJECT_OK;
  if (!object) return proto::OBJECT_NO_SUCH_KEY;
  const bool matches =
      precondition.if_match() == "*" ||
      absl::c_linear_search(absl::StrSplit(precondition.if_match(), ','), object->etag());
  return matches ? proto::OBJECT_OK : proto::OBJECT_PRECONDITION_FAILED;
}

void InsertObject(Transaction& state, std::string_view bucket, proto::ObjectRecord object) {
  CountObject(state, bucket, object, 1);
  std::string key = MakeObjectKey(bucket, object.key());
  AddQueueEntry(state, key, FindDeadline(state, bucket, object));
  state.PutBytes(std::move(key), EncodeObject(std::move(object)));
}

void EraseObject(Transaction& state, std::string_view bucket, const proto::ObjectRecord& object) {
  CountObject(state, bucket, object, -1);
  std::string key = MakeObjectKey(bucket, object.key());
  RemoveQueueEntry(state, key, FindDeadline(state, bucket, object));
  state.Delete(std::move(key));
}

void RemoveObject(Transaction& state, std::string_view bucket, const proto::ObjectRecord& object,
                  proto::RemovalCause cause, Extents& released) {
  EraseObject(state, bucket, object);
  if (const int64_t retention_ms = state.GetBucketRules(bucket).retention_ms; retention_ms > 0) {
    RetainObject(state, bucket, object, cause, retention_ms);
  } else {
    released.MergeFrom(object.extents());
  }
}

void ReplaceObject(Transaction& state, std::string_view bucket,
                   const std::optional<proto::ObjectRecord>& old_object, proto::ObjectRecord object,
                   Extents& released) {
  if (old_object) RemoveObject(state, bucket, *old_object, proto::REMOVAL_OVERWRITTEN, released);
  InsertModifiedObject(state, bucket, std::move(object));
}

absl::StatusOr<proto::ObjectChangeResponse> CreateBucket(
    Transaction& state, const proto::CreateBucketRequest& request) {
  const std::string& name = request.bucket();
  if (name.empty() || name.find(kSeparator) != std::string::npos) {
    return absl::InvalidArgumentError("bucket is empty or contains a NUL byte");
  }
  RETURN_IF_ERROR(CheckCount("bucket", name.size(), kMaxBucketNameBytes));
  if (state.HasBucket(name)) return MakeChangeResponse(state, proto::OBJECT_BUCKET_EXISTS);
  // Waiting clients retry often, so this neither scans nor removes the uploads.
  if (state.Contains(MakeKey(Table::kDeletedBucket, name))) {
    return absl::UnavailableError(
        absl::StrCat("the uploads of the deleted bucket=", name, " are still being removed"));
  }
  proto::BucketRecord bucket;
  bucket.set_name(name);
  bucket.set_created_at_unix_ms(state.now_unix_ms());
  state.Put(MakeKey(Table::kBucket, name), bucket);
  return MakeChangeResponse(state, proto::OBJECT_OK);
}

absl::StatusOr<proto::ObjectChangeResponse> DeleteBucket(
    Transaction& state, const proto::DeleteBucketRequest& request) {
  const std::string& bucket = request.bucket();
  // Its client has yet to learn of the other groups.
  if (state.is_partitioned() && request.closing_id().empty()) {
    return MakeChangeResponse(state, proto::OBJECT_CONFLICT);
  }
  const proto::ObjectOutcome outcome = CheckBucketDeletable(state, bucket, request.closing_id());
  if (outcome != proto::OBJECT_OK) return MakeChangeResponse(state, outcome);
  CloseUploadsOfBucket(state, bucket);
  RemoveBucketUsage(state, bucket);
  state.Delete(MakeKey(Table::kBucket, bucket));
  return MakeChangeResponse(state, proto::OBJECT_OK);
}

absl::StatusOr<proto::ObjectChangeResponse> UpdateObject(
    Transaction& state, const proto::UpdateObjectRequest& request) {
  if (IsSourceChanged(state, request)) {
    return MakeChangeResponse(state, proto::OBJECT_SOURCE_CHANGED);
  }
  if (!state.HasBucket(request.bucket())) {
    return MakeChangeResponse(state, proto::OBJECT_NO_SUCH_BUCKET);
  }
  std::optional<proto::ObjectRecord> object = FindObject(state, request.bucket(), request.key());
  if (!object) return MakeChangeResponse(state, proto::OBJECT_NO_SUCH_KEY);
  const proto::ObjectOutcome outcome = CheckPrecondition(request.precondition(), object);
  if (outcome == proto::OBJECT_OK) {
    if (auto conflict = FindObjectConflict(state, request.bucket(), request.key()))
      return *conflict;
    if (request.has_is_public()) {
      object->mutable_attributes()->set_is_public(request.is_public());
      state.PutBytes(MakeObjectKey(request.bucket(), request.key()),
                     EncodeObject(*std::move(object)));
    } else {
      EraseObject(state, request.bucket(), *object);
      *object->mutable_attributes() = request.attributes();
      InsertModifiedObject(state, request.bucket(), *std::move(object));
    }
  }
  return MakeChangeResponse(state, outcome);
}

absl::StatusOr<proto::ObjectChangeResponse> DeleteObjects(
    Transaction& state, const proto::DeleteObjectsRequest& request) {
  RETURN_IF_ERROR(CheckCount("keys", request.keys_size(), kMaxDeleteKeyCount));
  if (!state.HasBucket(request.bucket())) {
    return MakeChangeResponse(state, proto::OBJECT_NO_SUCH_BUCKET);
  }
  std::map<std::string, proto::ObjectRecord> objects;
  proto::ObjectChangeResponse response = MakeChangeResponse(state, proto::OBJECT_OK);
  for (int index = 0; index < request.keys_size(); ++index) {
    const std::string& key = request.keys(index);
    if (objects.contains(key)) continue;
    std::optional<proto::ObjectRecord> object = FindObject(state, request.bucket(), key);
    if (request.allows_partial() && !objects.empty() && state.IsOverObjectBudget()) {
      response.set_remaining_key_count(request.keys_size() - index);
      break;
    }
    const proto::ObjectOutcome outcome = CheckPrecondition(request.precondition(), object);
    if (outcome != proto::OBJECT_OK) return MakeChangeResponse(state, outcome);
    if (!object) continue;
    if (auto conflict = FindObjectConflict(state, request.bucket(), key)) {
      if (!request.allows_partial() || objects.empty()) return *conflict;
      response.set_remaining_key_count(request.keys_size() - index);
      break;
    }
    objects.emplace(key, *std::move(object));
  }
  Extents released;
  for (const auto& [key, object] : objects) {
    RemoveObject(state, request.bucket(), object, proto::REMOVAL_DELETED, released);
  }
  ReleaseExtents(state, released, std::nullopt, objects.size());
  return response;
}

}  // namespace stripeline::metadata
