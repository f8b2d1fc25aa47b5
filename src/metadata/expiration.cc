// Carries out the due entries of metadata/expiration_queue.h.

#include <string>
#include <vector>

#include "metadata/closed_uploads.h"
#include "metadata/conflicts.h"
#include "metadata/deletion_rule.h"
#include "metadata/expiration_clock.h"
#include "metadata/expiration_queue.h"
#include "metadata/handlers.h"
#include "metadata/object_codec.h"
#include "metadata/objects.h"
#include "metadata/policy.h"
#include "metadata/retention.h"

namespace stripeline::metadata {
namespace {

// These bound the time for which a step holds up the writer.
constexpr size_t kMaxEntriesPerStep = 256;
constexpr size_t kMaxWrittenBytes = 512 * kKiB;

constexpr Duration kBusyKeyDelay = 10s;
constexpr Duration kRecoveryDelay = 1h;

class ExpirationStep {
 public:
  ExpirationStep(Transaction& state, proto::ExpireRecordsResponse& response)
      : state_(state), response_(response) {}

  // Returns whether no due entry is left.
  bool Run() {
    const std::vector<QueueEntry> entries =
        ListDueEntries(state_, time_unix_ms_, kMaxEntriesPerStep + 1);
    size_t index = 0;
    for (; index < entries.size() && index < kMaxEntriesPerStep && !state_.IsOverObjectBudget() &&
           state_.written_bytes() <= kMaxWrittenBytes;
         ++index) {
      state_.Delete(entries[index].queue_key);
      HandleRecord(entries[index].store_key);
    }
    // A recovery may have lost an update or an undelete that a later backup has.
    const bool is_unconfirmed = !released_.empty() && IsRecoveryRecent(state_);
    ReleaseExtents(state_, released_, is_unconfirmed ? std::optional<int64_t>(0) : std::nullopt,
                   index);
    if (index < entries.size()) {
      SetQueueStart(state_, entries[index].queue_key);
      return false;
    }
    SetQueueStart(state_, time_unix_ms_);
    return true;
  }

 private:
  void HandleRecord(const std::string& store_key) {
    const std::optional<std::string> value = state_.store().Get(store_key);
    if (!value) return;
    state_.AddDecodedObjectBytes(value->size());
    const auto table = static_cast<Table>(store_key.front());
    if (table == Table::kObject) return ExpireObject(store_key, DecodeObject(store_key, *value));
    if (table == Table::kUpload) {
      return AbortDueUpload(store_key, ParseRecord<proto::UploadRecord>(*value));
    }
    PurgeDueObject(store_key, ParseRecord<proto::RetainedObjectRecord>(*value));
  }

  void Postpone(const std::string& store_key, Duration delay) {
    AddQueueEntry(state_, store_key,
                  Deadline{.due_unix_ms = time_unix_ms_ + ToMilliseconds(delay)});
  }

  // Returns whether the record of `key` may be removed now. If it may be later, queues it again.
  template <typename Record>
  bool ConfirmDeadline(const std::string& store_key, std::string_view key, const Record& record) {
    const std::string_view bucket = GetKeyBucket(store_key);
    const std::optional<Deadline> deadline = FindDeadline(state_, bucket, record);
    if (!deadline || deadline->due_unix_ms > time_unix_ms_) {
      AddQueueEntry(state_, store_key, deadline);
      return false;
    }
    if (state_.OwnsKey(bucket, key)) return true;
    Postpone(store_key, kBusyKeyDelay);
    return false;
  }

  bool IsSuspended(std::string_view bucket) {
    return IsLifecycleSuspended(state_, state_.GetBucketRules(bucket).lifecycle);
  }

  void ExpireObject(const std::string& store_key, const proto::ObjectRecord& object) {
    const std::string_view bucket = GetKeyBucket(store_key);
    if (!ConfirmDeadline(store_key, object.key(), object) || IsSuspended(bucket)) return;
    if (FindObjectConflict(state_, bucket, object.key())) return Postpone(store_key, kBusyKeyDelay);
    RemoveObject(state_, bucket, object, proto::REMOVAL_EXPIRED, released_);
    response_.set_expired_object_count(response_.expired_object_count() + 1);
  }

  void AbortDueUpload(const std::string& store_key, const proto::UploadRecord& upload) {
    const std::string_view bucket = GetKeyBucket(store_key);
    if (!ConfirmDeadline(store_key, upload.key(), upload) || IsSuspended(bucket)) return;
    // As in AbortUpload: the recovery may have lost its completion.
    if (IsRecoveryRecent(state_)) return Postpone(store_key, kRecoveryDelay);
    CloseUpload(state_, bucket, upload.key(), upload.upload_id(), /*is_expired=*/true);
    response_.set_aborted_upload_count(response_.aborted_upload_count() + 1);
  }

  void PurgeDueObject(const std::string& store_key, const proto::RetainedObjectRecord& retained) {
    if (!ConfirmDeadline(store_key, retained.object().key(), retained)) return;
    EraseRetainedObject(state_, store_key, retained);
    released_.MergeFrom(retained.object().extents());
    response_.set_purged_object_count(response_.purged_object_count() + 1);
  }

  Transaction& state_;
  proto::ExpireRecordsResponse& response_;
  const int64_t time_unix_ms_ = GetCertainTime(state_);
  Extents released_;
};

}  // namespace

absl::StatusOr<proto::ExpireRecordsResponse> ExpireRecords(
    Transaction& state, const proto::ExpireRecordsRequest& request) {
  proto::ExpireRecordsResponse response;
  response.set_finished(true);
  if (!HasExpirationClock(state)) {
    // `elapsed_ms` predates the clock, and would put it in the future.
    if (MayStartExpirationClock(state)) StartExpirationClock(state);
    return response;
  }
  proto::CursorRecord& cursors = state.GetCursors();
  cursors.set_expiration_clock_unix_ms(AdvanceExpirationClock(
      cursors.expiration_clock_unix_ms(), request.elapsed_ms(), state.now_unix_ms()));
  // The operator may have yet to repeat a longer retention that the recovery has lost.
  if (IsPolicySuspended(state)) return response;
  const bool is_queue_finished = ExpirationStep(state, response).Run();
  // A backfill may add entries that are due, so it waits for those.
  const std::optional<uint32_t> count = is_queue_finished ? ContinueBackfill(state) : 0;
  response.set_backfilled_record_count(count.value_or(0));
  response.set_finished(!count);
  return response;
}

absl::StatusOr<proto::MetaAck> ResetExpirationClock(
    Transaction& state, const proto::ResetExpirationClockRequest& /*request*/) {
  if (!HasExpirationClock(state)) return proto::MetaAck();
  if (state.now_unix_ms() < state.GetCursors().expiration_clock_unix_ms()) {
    SetQueueStart(state, MakeKey(Table::kExpirationQueue));
  }
  state.GetCursors().set_expiration_clock_unix_ms(state.now_unix_ms());
  return proto::MetaAck();
}

absl::StatusOr<proto::GetExpirationStatusResponse> GetExpirationStatus(
    const Reader& state, const proto::GetExpirationStatusRequest& /*request*/) {
  proto::GetExpirationStatusResponse response;
  response.set_clock_unix_ms(
      state.GetOrDefault<proto::CursorRecord>(kCursorKey).expiration_clock_unix_ms());
  for (std::string& bucket : ListBackfillingBuckets(state)) {
    response.add_backfilling_buckets(std::move(bucket));
  }
  return response;
}

}  // namespace stripeline::metadata
