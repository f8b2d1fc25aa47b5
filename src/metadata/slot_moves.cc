#include "metadata/slot_moves.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <utility>

#include "metadata/name_tables.h"
#include "metadata/recovery.h"
#include "metadata/root_changes.h"
#include "metadata/slot_map.h"
#include "metadata/slot_purges.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"

namespace stripeline::metadata {
namespace {

// Each batch is one transaction of the destination, which its customers' transactions wait for.
constexpr uint64_t kMaxBatchChangeCount = 2000;
constexpr int kMaxBatchScannedCount = 3000;
constexpr size_t kMaxBatchBytes = kMiB;  // One more record may have 4 MiB.
constexpr size_t kMaxBatchReadCount = 50'000;

// Returns the owned slots that are to move, by target.
std::map<GroupId, SlotSet> ListLeavingSlots(const Reader& state) {
  const auto targets = state.GetGroup() == kRootGroup
                           ? LoadSlotMap(state).target_groups()
                           : state.GetOrDefault<proto::SlotState>(kSlotStateKey).target_groups();
  std::map<GroupId, SlotSet> leaving;
  if (targets.empty() || state.AreDeletesFrozen()) return leaving;
  state.GetOwnedSlots().ForEach(
      [&](SlotIndex slot) { leaving[GetSlotValue(targets, slot)].Insert(slot); });
  leaving.erase(state.GetGroup());
  return leaving;
}

bool IsHandedOver(const proto::OutgoingMove& move) { return !move.generations().empty(); }

bool MayContinue(const Reader& state, const proto::OutgoingMove& move) {
  if (move.recovery_number() != ReadRecoveryNumber(state)) return false;
  const SlotSet slots(move.slots());
  const SlotSet leaving = ListLeavingSlots(state)[move.destination_group()];
  return IsHandedOver(move) || leaving.Unite(slots) == leaving;
}

absl::Status CheckMoveIsCurrent(const Reader& state, const proto::OutgoingMove& move) {
  const auto stored = state.GetOrDefault<proto::OutgoingMove>(kOutgoingMoveKey);
  if (stored.batch_id() == move.batch_id()) return absl::OkStatus();
  return absl::AbortedError("another writer has continued the move");
}

// The deadlines of the batch's records count on this group's clock, which travels as a
// CursorRecord.
void AddExpirationClock(Transaction& state, proto::ImportNamesRequest& request) {
  if (state.GetCursors().expiration_clock_unix_ms() == 0) return;
  proto::CursorRecord cursors;
  cursors.set_expiration_clock_unix_ms(state.GetCursors().expiration_clock_unix_ms());
  proto::ImportNamesRequest::Record& record = *request.add_records();
  record.set_key(std::string(kCursorKey));
  record.set_value(cursors.SerializeAsString());
}

void PutBatch(Transaction& state, proto::OutgoingMove move, const NameBatch& batch) {
  proto::ImportNamesRequest request;
  request.set_previous_batch_id(move.batch_id());
  *request.mutable_records() = batch.records;
  AddExpirationClock(state, request);
  for (const uint32_t generation : move.generations()) {
    request.add_generations(GetNextGeneration(state, generation));
  }
  state.Put(kOutgoingBatchKey, request);

  move.set_batch_id(state.request_id());
  *move.mutable_cursor() = batch.cursor;
  move.set_first_change_sequence(batch.end_change_sequence);
  move.set_copied_record_count(move.copied_record_count() + batch.records.size());
  // The destination has applied the previous batch, so it has no handover of a lost history, and
  // will get the deletions that were queued before it.
  move.set_first_held_sequence(move.next_first_held_sequence());
  move.set_next_first_held_sequence(state.GetCursors().next_release_sequence());
  state.Put(kOutgoingMoveKey, move);
  TrimNameChanges(state);
}

// Sets the generations of the slots of `move` to `generations`, or to 0 if that is empty.
void SetClaims(const proto::OutgoingMove& move, const SlotValues& generations,
               proto::SlotState& slots) {
  int index = 0;
  SlotSet(move.slots()).ForEach([&](SlotIndex slot) {
    GetSlotValue(*slots.mutable_generations(), slot) =
        generations.empty() ? 0 : generations[index++];
    GetSlotValue(*slots.mutable_successor_groups(), slot) = move.destination_group();
  });
}

}  // namespace

std::optional<GroupId> FindMoveDestination(const Reader& state) {
  const std::map<GroupId, SlotSet> leaving = ListLeavingSlots(state);
  return leaving.empty() ? std::nullopt : std::optional(leaving.begin()->first);
}

absl::Status StartMove(Transaction& state) {
  const std::map<GroupId, SlotSet> leaving = ListLeavingSlots(state);
  if (leaving.empty() || state.Contains(kOutgoingMoveKey)) return absl::OkStatus();
  proto::OutgoingMove move;
  move.set_move_id(state.request_id());
  move.set_destination_group(leaving.begin()->first);
  move.set_slots(leaving.begin()->second.Encode());
  move.set_recovery_number(ReadRecoveryNumber(state));
  move.set_next_first_held_sequence(state.GetCursors().next_release_sequence());
  state.PutBytes(std::string(kMovingSlotsKey), move.slots());
  PutBatch(state, move, {.end_change_sequence = state.GetCursors().next_name_change_sequence()});
  // Each group that applies this change is a durable witness of it.
  RecordRootChange(state, /*shared_keys=*/{});
  return absl::OkStatus();
}

proto::ImportNamesRequest MakeImportRequest(const Reader& state, const proto::OutgoingMove& move) {
  proto::ImportNamesRequest request;
  if (MayContinue(state, move)) {
    request = state.Get<proto::ImportNamesRequest>(kOutgoingBatchKey);
  } else {
    request.set_is_cancellation(true);
  }
  request.set_move_id(move.move_id());
  request.set_source_group(state.GetGroup());
  request.set_root_cluster_id(GetRootClusterId(state));
  request.set_slots(move.slots());
  request.set_batch_id(move.batch_id());
  *request.mutable_root_position() = GetAppliedRootPosition(state);
  return request;
}

absl::StatusOr<NameBatch> ReadNextBatch(const Reader& state, const proto::OutgoingMove& move) {
  RETURN_IF_ERROR(CheckMoveIsCurrent(state, move));
  NameBatch batch{.cursor = move.cursor(), .end_change_sequence = move.first_change_sequence()};
  size_t batch_bytes = 0;
  const auto add_record = [&](std::string_view key, std::optional<std::string_view> value) {
    proto::ImportNamesRequest::Record& record = *batch.records.Add();
    record.set_key(std::string(key));
    if (value) record.set_value(std::string(*value));
    batch_bytes += key.size() + record.value().size();
  };
  const uint64_t next_sequence =
      state.GetOrDefault<proto::CursorRecord>(kCursorKey).next_name_change_sequence();
  const uint64_t end_sequence =
      std::min(next_sequence, move.first_change_sequence() + kMaxBatchChangeCount);
  absl::flat_hash_set<std::string> changed_keys;
  while (batch.end_change_sequence < end_sequence && batch_bytes < kMaxBatchBytes) {
    const auto change =
        state.Get<proto::NameChange>(MakeKey(Table::kNameChange, batch.end_change_sequence++));
    const bool is_child = !change.child_key().empty();
    const std::string& key = is_child ? change.child_key() : change.key();
    // The children of a deleted name stay for a while, but the destination removes them with it.
    if (HasVisitedName(move.cursor(), change.key()) && changed_keys.insert(key).second &&
        (!is_child || state.Contains(change.key()))) {
      add_record(key, state.store().Get(key));
    }
  }
  const int max_record_count = batch.records.size() + kMaxBatchScannedCount;
  ScanNames(state, SlotSet(move.slots()), /*with_children=*/true, kMaxBatchReadCount, batch.cursor,
            [&](std::string_view key, std::string_view value) {
              if (batch.records.size() == max_record_count || batch_bytes >= kMaxBatchBytes) {
                return false;
              }
              add_record(key, value);
              return true;
            });
  batch.is_complete = batch.cursor.is_finished() && batch.end_change_sequence == next_sequence;
  return batch;
}

absl::Status StoreBatch(Transaction& state, const proto::OutgoingMove& move,
                        const NameBatch& batch) {
  RETURN_IF_ERROR(CheckMoveIsCurrent(state, move));
  PutBatch(state, move, batch);
  return absl::OkStatus();
}

absl::Status HandOverSlots(Transaction& state, const proto::OutgoingMove& move) {
  RETURN_IF_ERROR(CheckMoveIsCurrent(state, move));
  if (!move.cursor().is_finished() || !MayContinue(state, move)) return absl::OkStatus();
  const std::string deletions = MakeKey(Table::kDeletedBucket);
  if (!ListClosedBuckets(state).empty() ||
      !state.ListKeys(deletions, GetPrefixEnd(deletions), 1).empty()) {
    return absl::FailedPreconditionError("a bucket is being deleted");
  }
  ASSIGN_OR_RETURN(const NameBatch batch, ReadNextBatch(state, move));
  proto::OutgoingMove next = move;
  if (batch.is_complete) {
    proto::SlotState slots = LoadSlotState(state);
    SlotSet(move.slots()).ForEach([&](SlotIndex slot) {
      next.add_generations(GetSlotValue(slots.generations(), slot));
    });
    SetClaims(move, /*generations=*/{}, slots);
    StoreSlotState(state, slots);
    state.Delete(std::string(kMovingSlotsKey));
  }
  PutBatch(state, std::move(next), batch);
  return absl::OkStatus();
}

std::vector<proto::BucketRecord> ListClosedBuckets(const Reader& state) {
  std::vector<proto::BucketRecord> buckets;
  state.store().ScanPrefix(MakeKey(Table::kBucket), [&](std::string_view, std::string_view value) {
    auto bucket = ParseRecord<proto::BucketRecord>(value);
    if (!bucket.closing_id().empty()) buckets.push_back(std::move(bucket));
    return true;
  });
  return buckets;
}

absl::Status EndMove(Transaction& state, const proto::OutgoingMove& move,
                     const proto::ImportNamesResponse& response) {
  RETURN_IF_ERROR(CheckMoveIsCurrent(state, move));
  const bool is_complete = response.state() == proto::ImportNamesResponse::COMPLETE;
  const bool is_given = is_complete && response.batch_id() == move.batch_id();
  if (!is_given && response.state() != proto::ImportNamesResponse::CANCELLED &&
      move.recovery_number() == ReadRecoveryNumber(state)) {
    BeginRecovery(state.mutable_store(), state.request_id());
    return absl::OkStatus();
  }
  if (response.state() == proto::ImportNamesResponse::COPYING) return absl::OkStatus();

  proto::SlotState slots = LoadSlotState(state);
  if (is_given) {
    state.AddSpaceDeltas(response.space(), -1);
    slots.add_purges()->set_slots(move.slots());
  } else if (is_complete) {
    if (IsHandedOver(move)) SetClaims(move, move.generations(), slots);
    SetSupersededSlots(state, SlotSet(slots.superseded_slots()).Unite(SlotSet(move.slots())),
                       slots);
  } else if (IsHandedOver(move)) {
    // This outranks the last batch, which may yet reach a destination that was rolled back, but no
    // move after that.
    SlotValues generations = state.Get<proto::ImportNamesRequest>(kOutgoingBatchKey).generations();
    for (uint32_t& generation : generations) ++generation;
    SetClaims(move, generations, slots);
  }
  for (const std::string_view key : {kOutgoingMoveKey, kOutgoingBatchKey, kMovingSlotsKey}) {
    state.Delete(std::string(key));
  }
  StoreSlotState(state, slots);
  return absl::OkStatus();
}

void SetDelayCause(Transaction& state, const std::string& cause) {
  auto move = state.Find<proto::OutgoingMove>(kOutgoingMoveKey);
  if (!move) return;
  move->set_delay_cause(cause);
  state.Put(kOutgoingMoveKey, *move);
}

}  // namespace stripeline::metadata
