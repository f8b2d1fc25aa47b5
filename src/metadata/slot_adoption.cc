#include "metadata/slot_adoption.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "metadata/handlers.h"
#include "metadata/name_tables.h"
#include "metadata/slot_map.h"
#include "metadata/slot_purges.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"

namespace stripeline::metadata {
namespace {

// The claim has the lowest generation and counts as superseded, so it has no effect unless the root
// knows no other.
void ClaimSlots(const SlotSet& added, proto::SlotState& slots) {
  added.ForEach([&](SlotIndex slot) {
    GetSlotValue(*slots.mutable_generations(), slot) = kFirstSlotGeneration;
    GetSlotValue(*slots.mutable_successor_groups(), slot) = kRootGroup;
  });
  slots.set_superseded_slots(SlotSet(slots.superseded_slots()).Unite(added).Encode());
  slots.set_adopted_slots(SlotSet(slots.adopted_slots()).Unite(added).Encode());
}

// Completions outlive their bucket in any group.
bool IsBucketDeleted(const Reader& state, std::string_view key) {
  return !key.starts_with(MakeKey(Table::kCompletion)) &&
         !state.Contains(MakeKey(Table::kBucket, key.substr(1, key.find(kSeparator) - 1)));
}

}  // namespace

void ContinueAdoption(Transaction& state, const PurgePage& page, proto::SlotState& slots) {
  proto::SlotPurge& adoption = *slots.mutable_adoptions(0);
  std::vector<std::pair<std::string, std::string>> kept_names;
  VisitPurgePage(state, page, adoption, [&](const std::string& key) {
    if (IsBucketDeleted(state, key)) return RemoveTransferredRecord(state, key);
    kept_names.emplace_back(key, state.store().Get(key).value_or(""));
    UpdateNameIndexes(state, key, kept_names.back().second, -1);
  });
  // Only the space counters lacked these names.
  state.TakeSpaceDeltas();
  for (const auto& [key, value] : kept_names) UpdateNameIndexes(state, key, value, 1);
  if (!adoption.cursor().is_finished()) return;
  ClaimSlots(SlotSet(adoption.slots()), slots);
  slots.mutable_adoptions()->DeleteSubrange(0, 1);
}

absl::StatusOr<proto::MetaAck> AdoptSlots(Transaction& state,
                                          const proto::AdoptSlotsRequest& request) {
  RETURN_IF_ERROR(CheckSlotSet(request.slots()));
  if (!state.AreDeletesFrozen() || !state.Contains(kOwnedSlotsKey)) {
    return absl::FailedPreconditionError(
        "slots can be adopted only after a recovery of a cluster with several metadata groups");
  }
  if (state.Contains(kOutgoingMoveKey)) {
    return absl::UnavailableError("the group has yet to end its move of slots");
  }
  proto::SlotState slots = LoadSlotState(state);
  CancelImports(state, slots, [](const proto::IncomingMove&) { return true; });
  SlotSet added = Subtract(SlotSet(request.slots()), GetClaimedSlots(slots));
  for (const proto::SlotPurge& adoption : slots.adoptions()) {
    added = Subtract(added, SlotSet(adoption.slots()));
  }
  bool has_names = false;
  for (proto::SlotPurge& purge : *slots.mutable_purges()) {
    if (purge.is_counted()) continue;
    has_names |= added.Overlaps(SlotSet(purge.slots()));
    purge.set_slots(Subtract(SlotSet(purge.slots()), added).Encode());
  }
  if (!AreSlotsUnused(slots, added)) {
    return absl::UnavailableError("the group has yet to purge superseded names of these slots");
  }
  if (has_names) {
    slots.add_adoptions()->set_slots(added.Encode());
  } else {
    ClaimSlots(added, slots);
  }
  StoreSlotState(state, slots);
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
