#include "metadata/slot_purges.h"

#include <algorithm>
#include <vector>

#include "metadata/name_tables.h"
#include "metadata/recovery.h"
#include "metadata/root_changes.h"
#include "metadata/slot_adoption.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxReadCount = 50'000;
// The writer's event loop runs each step, so these bound the delay of customers' transactions.
constexpr uint64_t kMaxTrimmedCount = 2000;
constexpr size_t kMaxPurgedCount = 2000;
constexpr size_t kMaxPurgedBytes = kMiB;

constexpr std::string_view kChangeLogStartKey = "Mslot_change_start";
// Holds a random ID, which changes whenever a purge or an adoption ends.
constexpr std::string_view kFinishedScanKey = "Mslot_finished_scan";

// Returns the first logged change that is still needed.
uint64_t GetNeededSequence(const Reader& state, const proto::CursorRecord& cursors) {
  const auto move = state.Find<proto::OutgoingMove>(kOutgoingMoveKey);
  return move ? move->first_change_sequence() : cursors.next_name_change_sequence();
}

uint64_t GetChangeLogStart(const Reader& state) {
  return state.GetOrDefault<proto::QueuePosition>(kChangeLogStartKey).first_sequence();
}

bool PrecedesRecovery(const Reader& state, const proto::IncomingMove& move) {
  return move.recovery_number() != ReadRecoveryNumber(state);
}

// Until the freeze ends, a restore of the other group may make these names the only ones.
bool MayDropSupersededSlots(const Reader& state, const proto::SlotState& slots) {
  return !slots.superseded_slots().empty() && !state.AreDeletesFrozen() &&
         !state.Contains(kOutgoingMoveKey);
}

void DropSupersededSlots(proto::SlotState& slots) {
  proto::SlotPurge& purge = *slots.add_purges();
  purge.set_slots(slots.superseded_slots());
  purge.set_is_counted(true);
  SlotSet(purge.slots()).ForEach([&](SlotIndex slot) {
    GetSlotValue(*slots.mutable_generations(), slot) = 0;
    GetSlotValue(*slots.mutable_successor_groups(), slot) = kRootGroup;
  });
  slots.clear_superseded_slots();
}

auto FindRunnablePurge(const Reader& state, const proto::SlotState& slots) {
  return std::ranges::find_if(slots.purges(), [&](const proto::SlotPurge& purge) {
    return purge.is_counted() || !state.AreDeletesFrozen();
  });
}

}  // namespace

void StoreImportResult(Transaction& state, std::string_view move_id,
                       const proto::ImportNamesResponse& result) {
  state.Put(MakeKey(Table::kFinishedImport, move_id), result);
  // If this is the root, the source applies the change, and so becomes a witness of the result.
  RecordRootChange(state, /*shared_keys=*/{});
}

void CancelImports(Transaction& state, proto::SlotState& slots,
                   absl::FunctionRef<bool(const proto::IncomingMove&)> is_selected) {
  for (int index = slots.incoming_moves_size() - 1; index >= 0; --index) {
    const proto::IncomingMove& move = slots.incoming_moves(index);
    if (!is_selected(move)) continue;
    proto::ImportNamesResponse cancelled;
    cancelled.set_state(proto::ImportNamesResponse::CANCELLED);
    StoreImportResult(state, move.move_id(), cancelled);
    slots.add_purges()->set_slots(move.slots());
    slots.mutable_incoming_moves()->DeleteSubrange(index, 1);
  }
}

void TrimNameChanges(Transaction& state) {
  const uint64_t begin = GetChangeLogStart(state);
  const uint64_t end =
      std::min(GetNeededSequence(state, state.GetCursors()), begin + kMaxTrimmedCount);
  if (begin == end) return;
  for (uint64_t sequence = begin; sequence < end; ++sequence) {
    state.Delete(MakeKey(Table::kNameChange, sequence));
  }
  proto::QueuePosition position;
  position.set_first_sequence(end);
  state.Put(kChangeLogStartKey, position);
}

PurgePage ReadPurgePage(const Reader& state) {
  const auto slots = state.GetOrDefault<proto::SlotState>(kSlotStateKey);
  const auto purge = FindRunnablePurge(state, slots);
  if (slots.adoptions().empty() && purge == slots.purges().end()) return {};
  PurgePage page{.scan = slots.adoptions().empty() ? *purge : slots.adoptions(0),
                 .finished_scan_id = state.store().Get(kFinishedScanKey).value_or("")};
  page.end = page.scan.cursor();
  size_t value_bytes = 0;
  ScanNames(state, SlotSet(page.scan.slots()), /*with_children=*/false, kMaxReadCount, page.end,
            [&](std::string_view key, std::string_view value) {
              if (page.keys.size() == kMaxPurgedCount || value_bytes >= kMaxPurgedBytes)
                return false;
              page.keys.emplace_back(key);
              value_bytes += value.size();
              return true;
            });
  return page;
}

void VisitPurgePage(Transaction& state, const PurgePage& page, proto::SlotPurge& scan,
                    absl::FunctionRef<void(const std::string& key)> visit) {
  if (scan.SerializeAsString() != page.scan.SerializeAsString() ||
      state.store().Get(kFinishedScanKey).value_or("") != page.finished_scan_id) {
    return;
  }
  for (const std::string& key : page.keys) {
    if (state.written_bytes() > kMaxPurgedBytes) {
      scan.clear_cursor();
      return scan.mutable_cursor()->set_key(key);
    }
    // A completion may have expired.
    if (state.Contains(key)) visit(key);
  }
  *scan.mutable_cursor() = page.end;
  if (page.end.is_finished()) state.PutBytes(std::string(kFinishedScanKey), state.request_id());
}

bool IsPurgeDue(const Reader& state) {
  const auto slots = state.GetOrDefault<proto::SlotState>(kSlotStateKey);
  return FindRunnablePurge(state, slots) != slots.purges().end() || !slots.adoptions().empty() ||
         MayDropSupersededSlots(state, slots) ||
         std::ranges::any_of(slots.incoming_moves(),
                             [&](const auto& move) { return PrecedesRecovery(state, move); }) ||
         GetChangeLogStart(state) <
             GetNeededSequence(state, state.GetOrDefault<proto::CursorRecord>(kCursorKey));
}

absl::Status PurgeNames(Transaction& state, const PurgePage& page) {
  TrimNameChanges(state);
  proto::SlotState slots = LoadSlotState(state);
  CancelImports(state, slots, [&](const auto& move) { return PrecedesRecovery(state, move); });
  if (MayDropSupersededSlots(state, slots)) DropSupersededSlots(slots);
  const auto index = static_cast<int>(FindRunnablePurge(state, slots) - slots.purges().begin());
  if (!slots.adoptions().empty()) {
    ContinueAdoption(state, page, slots);
  } else if (index < slots.purges_size()) {
    proto::SlotPurge& purge = *slots.mutable_purges(index);
    VisitPurgePage(state, page, purge,
                   [&](const std::string& key) { RemoveTransferredRecord(state, key); });
    if (!purge.is_counted()) state.TakeSpaceDeltas();
    if (purge.cursor().is_finished()) slots.mutable_purges()->DeleteSubrange(index, 1);
  }
  StoreSlotState(state, slots);
  return absl::OkStatus();
}

}  // namespace stripeline::metadata
