#include "metadata/conflicts.h"

#include <algorithm>

#include "metadata/handlers.h"
#include "metadata/name_tables.h"
#include "metadata/objects.h"
#include "metadata/operations.h"

namespace stripeline::metadata {
namespace {

// Covers a writer's round of aborts and its repetition. It affects only fairness.
constexpr Duration kIntentRefusalDuration = 1s;
// Beyond this, a new copy ends the others, whose gateways may have crashed.
constexpr int kMaxIntentCount = 1000;

std::string MakeIntentsKey(std::string_view bucket, std::string_view key) {
  return MakeKey(Table::kCopyIntents, bucket, kSeparator, key);
}

proto::ObjectChangeResponse MakeIntentConflict(const Transaction& state, std::string_view key,
                                               const proto::CopyIntentsRecord& intents) {
  proto::ObjectChangeResponse response = MakeChangeResponse(state, proto::OBJECT_CONFLICT);
  response.mutable_conflict()->set_key(std::string(key));
  *response.mutable_conflict()->mutable_intent_ids() = intents.intent_ids();
  return response;
}

}  // namespace

Conflict FindBucketConflict(Transaction& state, std::string_view bucket) {
  if (!state.is_partitioned()) return std::nullopt;
  const auto record = state.GetOrDefault<proto::BucketRecord>(MakeKey(Table::kBucket, bucket));
  if (record.closing_id().empty()) return std::nullopt;
  state.PreferCurrentRoot();
  proto::ObjectChangeResponse response = MakeChangeResponse(state, proto::OBJECT_CONFLICT);
  response.mutable_conflict()->set_closing_id(record.closing_id());
  return response;
}

Conflict FindObjectConflict(Transaction& state, std::string_view bucket, std::string_view key) {
  if (!state.is_partitioned()) return std::nullopt;
  const std::string intents_key = MakeIntentsKey(bucket, key);
  auto intents = state.Find<proto::CopyIntentsRecord>(intents_key);
  if (!intents) return std::nullopt;
  if (intents->intent_ids().empty()) {
    state.Delete(intents_key);
    return std::nullopt;
  }
  intents->set_refused_until_unix_ms(state.now_unix_ms() + ToMilliseconds(kIntentRefusalDuration));
  state.Put(intents_key, *intents);
  return MakeIntentConflict(state, key, *intents);
}

Conflict FindWriteConflict(Transaction& state, const proto::CommitWriteRequest& request) {
  if (const std::string& intent_id = request.source().intent_id(); !intent_id.empty()) {
    const auto write = state.Find<proto::OperationRecord>(MakeKey(Table::kOperation, intent_id));
    if (!write || IsFinished(*write)) return MakeChangeResponse(state, proto::OBJECT_CONFLICT);
  }
  if (Conflict conflict = FindBucketConflict(state, request.bucket())) return conflict;
  if (!request.upload_id().empty()) return std::nullopt;
  return FindObjectConflict(state, request.bucket(), request.key());
}

absl::StatusOr<proto::ObjectChangeResponse> AddCopyIntent(
    Transaction& state, const proto::AddCopyIntentRequest& request) {
  RETURN_IF_ERROR(CheckId("intent_id", request.intent_id()));
  if (request.version().empty()) return absl::InvalidArgumentError("version is empty");
  if (state.GetObjectVersion(request.bucket(), request.key()) != request.version()) {
    return MakeChangeResponse(state, proto::OBJECT_SOURCE_CHANGED);
  }
  const std::string intents_key = MakeIntentsKey(request.bucket(), request.key());
  auto intents = state.GetOrDefault<proto::CopyIntentsRecord>(intents_key);
  if (intents.intent_ids_size() >= kMaxIntentCount) {
    return MakeIntentConflict(state, request.key(), intents);
  }
  // The upper bound is for a cluster time that has gone back.
  const int64_t remaining_ms = intents.refused_until_unix_ms() - state.now_unix_ms();
  if (remaining_ms > 0 && remaining_ms <= ToMilliseconds(kIntentRefusalDuration)) {
    return MakeChangeResponse(state, proto::OBJECT_CONFLICT);
  }
  intents.clear_refused_until_unix_ms();
  intents.add_intent_ids(request.intent_id());
  state.Put(intents_key, intents);
  return MakeChangeResponse(state, proto::OBJECT_OK);
}

absl::StatusOr<proto::ObjectChangeResponse> RemoveCopyIntents(
    Transaction& state, const proto::RemoveCopyIntentsRequest& request) {
  RETURN_IF_ERROR(CheckCount("intent_ids", request.intent_ids_size(), kMaxIntentCount));
  const std::string intents_key = MakeIntentsKey(request.bucket(), request.key());
  auto intents = state.Find<proto::CopyIntentsRecord>(intents_key);
  if (!intents) return MakeChangeResponse(state, proto::OBJECT_OK);
  auto& ids = *intents->mutable_intent_ids();
  for (const std::string& intent_id : request.intent_ids()) {
    if (const auto id = std::find(ids.begin(), ids.end(), intent_id); id != ids.end())
      ids.erase(id);
  }
  if (ids.empty() && intents->refused_until_unix_ms() <= state.now_unix_ms()) {
    state.Delete(intents_key);
  } else {
    state.Put(intents_key, *intents);
  }
  return MakeChangeResponse(state, proto::OBJECT_OK);
}

absl::StatusOr<proto::ObjectChangeResponse> CloseBucket(Transaction& state,
                                                        const proto::CloseBucketRequest& request) {
  const std::string key = MakeKey(Table::kBucket, request.bucket());
  auto bucket = state.Find<proto::BucketRecord>(key);
  if (!bucket) return MakeChangeResponse(state, proto::OBJECT_NO_SUCH_BUCKET);
  // Concurrent deletions share a closing.
  if (bucket->closing_id().empty()) {
    bucket->set_closing_id(state.request_id());
    state.Put(key, *bucket);
  }
  proto::ObjectChangeResponse response = MakeChangeResponse(state, proto::OBJECT_OK);
  response.mutable_conflict()->set_closing_id(bucket->closing_id());
  return response;
}

absl::StatusOr<proto::MetaAck> ReopenBucket(Transaction& state,
                                            const proto::ReopenBucketRequest& request) {
  const std::string key = MakeKey(Table::kBucket, request.bucket());
  auto bucket = state.Find<proto::BucketRecord>(key);
  if (bucket && bucket->closing_id() == request.closing_id()) {
    bucket->clear_closing_id();
    state.Put(key, *bucket);
  }
  return proto::MetaAck();
}

proto::ObjectOutcome CheckBucketDeletable(const Reader& state, std::string_view bucket,
                                          std::string_view closing_id) {
  const auto record = state.Find<proto::BucketRecord>(MakeKey(Table::kBucket, bucket));
  if (!record || record->closing_id() != closing_id) {
    state.RequireCurrentRoot();
    return record ? proto::OBJECT_CONFLICT : proto::OBJECT_NO_SUCH_BUCKET;
  }
  for (const Table table : {Table::kObject, Table::kRetainedObject}) {
    if (!ListOwnedNames(state, MakeKey(table, bucket, kSeparator), 1).empty()) {
      return proto::OBJECT_BUCKET_NOT_EMPTY;
    }
  }
  return proto::OBJECT_OK;
}

absl::StatusOr<proto::ObjectChangeResponse> CheckBucketEmpty(
    Transaction& state, const proto::CheckBucketEmptyRequest& request) {
  RETURN_IF_ERROR(CheckId("closing_id", request.closing_id()));
  proto::ObjectChangeResponse response = MakeChangeResponse(
      state, CheckBucketDeletable(state, request.bucket(), request.closing_id()));
  response.set_owned_slots(state.EncodeOwnedSlots());
  return response;
}

}  // namespace stripeline::metadata
