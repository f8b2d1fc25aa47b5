#include "metadata/retention.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "metadata/conflicts.h"
#include "metadata/expiration_clock.h"
#include "metadata/expiration_queue.h"
#include "metadata/handlers.h"
#include "metadata/object_codec.h"
#include "metadata/objects.h"

namespace stripeline::metadata {
namespace {

// A removal ID starts with the time, so a key's order survives its move to another group.
constexpr unsigned kRemovalCounterBits = 20;

std::string MakeRetainedKey(std::string_view bucket, std::string_view key, uint64_t removal_id) {
  return MakeKey(Table::kRetainedObject, bucket, kSeparator, key, kSeparator, removal_id);
}

uint64_t CreateRemovalId(Transaction& state) {
  proto::CursorRecord& cursors = state.GetCursors();
  cursors.set_last_removal_id(
      std::max(cursors.last_removal_id() + 1, static_cast<uint64_t>(state.now_unix_ms())
                                                  << kRemovalCounterBits));
  return cursors.last_removal_id();
}

// Calls `handle` with the store key and the record of each of `request.objects` that exists, for as
// long as the transaction has room.
template <typename Request, typename Handler>
absl::Status HandleRetainedObjects(Transaction& state, const Request& request,
                                   proto::RetainedObjectOutcomes& response, Handler handle) {
  RETURN_IF_ERROR(CheckCount("objects", request.objects_size(), kMaxRetainedObjectsPerRequest));
  if (!state.HasBucket(request.bucket())) {
    return absl::NotFoundError("no such bucket: bucket=" + request.bucket());
  }
  for (const proto::RetainedObjectId& id : request.objects()) {
    if (state.IsOverObjectBudget()) break;
    const std::string store_key = MakeRetainedKey(request.bucket(), id.key(), id.removal_id());
    const std::optional<std::string> value = state.store().Get(store_key);
    if (!state.OwnsKey(request.bucket(), id.key())) {
      response.add_outcomes(proto::RETAINED_KEY_BUSY);
    } else if (!value) {
      response.add_outcomes(proto::RETAINED_NOT_FOUND);
    } else {
      state.AddDecodedObjectBytes(value->size());
      response.add_outcomes(handle(store_key, ParseRecord<proto::RetainedObjectRecord>(*value)));
    }
  }
  return absl::OkStatus();
}

}  // namespace

void RetainObject(Transaction& state, std::string_view bucket, const proto::ObjectRecord& object,
                  proto::RemovalCause cause, int64_t retention_ms) {
  proto::RetainedObjectRecord retained;
  *retained.mutable_object() = object;
  retained.mutable_object()->set_removed_at_unix_ms(state.now_unix_ms());
  retained.set_cause(cause);
  retained.set_retention_ms(retention_ms);
  retained.set_age_origin_unix_ms(GetNewAgeOrigin(state));
  std::string store_key;
  // Another group may have used the ID before the key moved.
  do {
    store_key = MakeRetainedKey(bucket, object.key(), CreateRemovalId(state));
  } while (state.Contains(store_key));
  state.Put(store_key, retained);
  CountRetainedObject(state, retained, 1);
  AddQueueEntry(state, store_key, FindDeadline(state, bucket, retained));
}

void EraseRetainedObject(Transaction& state, const std::string& store_key,
                         const proto::RetainedObjectRecord& retained) {
  RemoveQueueEntry(state, store_key, FindDeadline(state, GetKeyBucket(store_key), retained));
  CountRetainedObject(state, retained, -1);
  state.Delete(store_key);
}

void CountRetainedObject(Transaction& state, const proto::RetainedObjectRecord& retained,
                         int64_t sign) {
  state.AddSpace(proto::SpaceCounters::kRetainedObjectCountFieldNumber, sign);
  state.AddSpace(proto::SpaceCounters::kRetainedObjectBytesFieldNumber,
                 sign * static_cast<int64_t>(retained.object().size()));
}

absl::StatusOr<proto::ListRetainedObjectsResponse> ListRetainedObjects(
    const Reader& state, const proto::ListRetainedObjectsRequest& request) {
  if (!state.HasBucket(request.bucket())) {
    return absl::NotFoundError("no such bucket: bucket=" + request.bucket());
  }
  proto::ListRetainedObjectsResponse response;
  response.set_owned_slots(state.EncodeOwnedSlots());
  std::optional<proto::ObjectRecord> current;
  const auto add_entry = [&](std::string_view store_key, std::string_view value) {
    const auto retained = ParseRecord<proto::RetainedObjectRecord>(value);
    const proto::ObjectRecord& object = retained.object();
    if (object.removed_at_unix_ms() < request.since_unix_ms() ||
        !state.OwnsKey(request.bucket(), object.key())) {
      return;
    }
    if (response.entries().empty() || response.entries().rbegin()->id().key() != object.key()) {
      current = FindObject(state, request.bucket(), object.key());
    }
    auto& entry = *response.add_entries();
    entry.mutable_id()->set_key(object.key());
    entry.mutable_id()->set_removal_id(
        DecodeKeyInteger<uint64_t>(store_key.substr(store_key.size() - sizeof(uint64_t))));
    entry.set_size(object.size());
    entry.set_cause(retained.cause());
    entry.set_removed_at_unix_ms(object.removed_at_unix_ms());
    if (current) {
      entry.set_has_current_object(true);
      entry.set_current_removed_at_unix_ms(current->removed_at_unix_ms());
    }
  };
  response.set_next_page_token(state.ScanPage(
      MakeKey(Table::kRetainedObject, request.bucket(), kSeparator, request.prefix()),
      request.page_token(), request.limit(), add_entry));
  return response;
}

absl::StatusOr<proto::RetainedObjectOutcomes> UndeleteObjects(
    Transaction& state, const proto::UndeleteObjectsRequest& request) {
  const std::string& bucket = request.bucket();
  proto::RetainedObjectOutcomes response;
  const auto undelete = [&](const std::string& store_key,
                            const proto::RetainedObjectRecord& retained) {
    proto::ObjectRecord object = retained.object();
    const auto current = FindObject(state, bucket, object.key());
    if (current && !request.replaces_current()) return proto::RETAINED_KEY_EXISTS;
    object.set_age_origin_unix_ms(GetNewAgeOrigin(state));
    const std::optional<Deadline> deadline = FindDeadline(state, bucket, object);
    if (deadline && deadline->due_unix_ms <= deadline->age_origin_unix_ms) {
      return proto::RETAINED_DUE_BY_RULE;
    }
    if (FindObjectConflict(state, bucket, object.key())) return proto::RETAINED_KEY_BUSY;
    if (current) {
      // Also if the bucket's retention has ended since.
      EraseObject(state, bucket, *current);
      RetainObject(state, bucket, *current, proto::REMOVAL_OVERWRITTEN, retained.retention_ms());
    }
    EraseRetainedObject(state, store_key, retained);
    InsertObject(state, bucket, std::move(object));
    return proto::RETAINED_OK;
  };
  RETURN_IF_ERROR(HandleRetainedObjects(state, request, response, undelete));
  return response;
}

absl::StatusOr<proto::RetainedObjectOutcomes> PurgeRetainedObjects(
    Transaction& state, const proto::PurgeRetainedObjectsRequest& request) {
  proto::RetainedObjectOutcomes response;
  Extents released;
  const auto purge = [&](const std::string& store_key,
                         const proto::RetainedObjectRecord& retained) {
    EraseRetainedObject(state, store_key, retained);
    released.MergeFrom(retained.object().extents());
    return proto::RETAINED_OK;
  };
  RETURN_IF_ERROR(HandleRetainedObjects(state, request, response, purge));
  ReleaseExtents(state, released, std::nullopt, response.outcomes_size());
  return response;
}

}  // namespace stripeline::metadata
