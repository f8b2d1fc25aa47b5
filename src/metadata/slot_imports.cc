// The destination's side of a move of hash slots. See metadata/slot_moves.h.

#include <algorithm>

#include "metadata/expiration_clock.h"
#include "metadata/expiration_queue.h"
#include "metadata/handlers.h"
#include "metadata/name_tables.h"
#include "metadata/recovery.h"
#include "metadata/root_changes.h"
#include "metadata/slot_map.h"
#include "metadata/slot_purges.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"

namespace stripeline::metadata {
namespace {

using Response = proto::ImportNamesResponse;

constexpr size_t kMaxRemovedChildBytes = kMiB;

absl::Status CheckImportRequest(const Reader& state, const proto::ImportNamesRequest& request) {
  RETURN_IF_ERROR(CheckId("move_id", request.move_id()));
  RETURN_IF_ERROR(CheckId("batch_id", request.batch_id()));
  RETURN_IF_ERROR(CheckSlotSet(request.slots()));
  if (request.root_cluster_id() != GetRootClusterId(state)) {
    return absl::FailedPreconditionError(
        absl::StrCat("the source belongs to another cluster: cluster_id=",
                     EncodeHex(request.root_cluster_id())));
  }
  const uint32_t slot_count = SlotSet(request.slots()).size();
  if (request.generations().empty() || std::cmp_equal(request.generations_size(), slot_count)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat("generations has size %d, expected %d",
                                                    request.generations_size(), slot_count));
}

// A change that the source has applied must not reach its names a second time here.
bool LagsBehindSource(const Reader& state, const proto::RootPosition& source) {
  return GetAppliedRootPosition(state).change_number() < source.change_number();
}

// A new group's clock starts at cluster time, whose step the source may not have followed.
void LimitExpirationClock(Transaction& state, int64_t source_clock_unix_ms) {
  StartExpirationClock(state);
  const int64_t lead_ms = state.GetCursors().expiration_clock_unix_ms() - source_clock_unix_ms;
  if (lead_ms <= ToMilliseconds(kExpirationClockTolerance)) return;
  state.GetCursors().set_expiration_clock_unix_ms(source_clock_unix_ms);
  SetQueueStart(state, MakeKey(Table::kExpirationQueue));
}

// Returns false if the children of the deleted names need more than one transaction.
bool ApplyRecords(Transaction& state, const proto::ImportNamesRequest& request) {
  for (const auto& record : request.records()) {
    if (state.written_bytes() > kMaxRemovedChildBytes) return false;
    if (!record.has_value()) RemoveChildren(state, record.key());
    if (record.key() != kCursorKey) continue;
    LimitExpirationClock(
        state, ParseRecord<proto::CursorRecord>(record.value()).expiration_clock_unix_ms());
  }
  for (const auto& record : request.records()) {
    if (record.key() == kCursorKey) continue;
    if (record.has_value()) {
      PutTransferredRecord(state, record.key(), record.value());
    } else {
      RemoveTransferredRecord(state, record.key());
    }
  }
  return true;
}

// Returns the move's new progress.
Response ApplyBatch(Transaction& state, const proto::ImportNamesRequest& request, int move_index,
                    proto::SlotState& slots) {
  Response progress = slots.incoming_moves(move_index).progress();
  if (!ApplyRecords(state, request)) return progress;
  progress.set_batch_id(request.batch_id());
  // The source counts the objects until the move is complete.
  AddSpaceCounters(*progress.mutable_space(), state.TakeSpaceDeltas());
  if (request.generations().empty()) {
    return *slots.mutable_incoming_moves(move_index)->mutable_progress() = progress;
  }
  int index = 0;
  SlotSet(request.slots()).ForEach([&](SlotIndex slot) {
    GetSlotValue(*slots.mutable_generations(), slot) = request.generations(index++);
  });
  slots.mutable_incoming_moves()->DeleteSubrange(move_index, 1);
  state.AddSpaceDeltas(progress.space(), 1);
  progress.set_state(Response::COMPLETE);
  StoreImportResult(state, request.move_id(), progress);
  return progress;
}

// Returns false if names of the slots must be purged first.
bool BeginImport(Transaction& state, const proto::ImportNamesRequest& request,
                 proto::SlotState& slots) {
  const SlotSet new_slots(request.slots());
  // A rollback has made their sources forget them.
  CancelImports(state, slots, [&](const proto::IncomingMove& move) {
    return move.source_group() == request.source_group() ||
           new_slots.Overlaps(SlotSet(move.slots()));
  });
  // The slots can return before this group has ended their move, and so has queued their purge.
  const auto outgoing = state.GetOrDefault<proto::OutgoingMove>(kOutgoingMoveKey);
  if (!AreSlotsUnused(slots, new_slots) || new_slots.Overlaps(SlotSet(outgoing.slots()))) {
    return false;
  }
  proto::IncomingMove& move = *slots.add_incoming_moves();
  move.set_move_id(request.move_id());
  move.set_source_group(request.source_group());
  move.set_slots(request.slots());
  move.set_recovery_number(ReadRecoveryNumber(state));
  return true;
}

}  // namespace

// Any answer that can end the move needs the root: it knows whether this group was rolled back, and
// learns its claims.
absl::StatusOr<Response> ImportNames(Transaction& state, const proto::ImportNamesRequest& request) {
  RETURN_IF_ERROR(CheckImportRequest(state, request));
  const std::string finished_key = MakeKey(Table::kFinishedImport, request.move_id());
  if (auto finished = state.Find<Response>(finished_key)) {
    // The source repeats its request for this: the root becomes a witness of the result.
    state.RequireCurrentRoot();
    return *std::move(finished);
  }
  proto::SlotState slots = LoadSlotState(state);
  const auto is_this_move = [&](const auto& move) { return move.move_id() == request.move_id(); };
  const auto move = std::ranges::find_if(slots.incoming_moves(), is_this_move);
  const bool is_known = move != slots.incoming_moves().end();
  Response response = is_known ? move->progress() : Response();
  if (!is_known || LagsBehindSource(state, request.root_position())) state.RequireCurrentRoot();

  if (request.is_cancellation() || state.AreDeletesFrozen() ||
      request.root_position().recovery_number() !=
          GetAppliedRootPosition(state).recovery_number() ||
      (is_known && move->recovery_number() != ReadRecoveryNumber(state))) {
    state.RequireCurrentRoot();
    CancelImports(state, slots, is_this_move);
    response.Clear();
    response.set_state(Response::CANCELLED);
    StoreImportResult(state, request.move_id(), response);
  } else if (response.batch_id() != request.previous_batch_id()) {
    if (response.batch_id() != request.batch_id()) state.RequireCurrentRoot();
    return response;
  } else if (is_known) {
    const auto move_index = static_cast<int>(move - slots.incoming_moves().begin());
    response = ApplyBatch(state, request, move_index, slots);
  } else if (BeginImport(state, request, slots)) {
    response = ApplyBatch(state, request, slots.incoming_moves_size() - 1, slots);
  }
  StoreSlotState(state, slots);
  return response;
}

}  // namespace stripeline::metadata
