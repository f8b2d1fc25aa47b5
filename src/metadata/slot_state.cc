#include "metadata/slot_state.h"

#include <algorithm>

#include "metadata/handlers.h"
#include "metadata/recovery.h"
#include "metadata/release_outbox.h"
#include "metadata/slot_map.h"
#include "metadata/slots.h"

namespace stripeline::metadata {

proto::SlotState LoadSlotState(const Reader& state) {
  if (auto stored = state.Find<proto::SlotState>(kSlotStateKey)) return *std::move(stored);
  proto::SlotState slots;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    slots.add_generations(state.GetOwnedSlots().Contains(slot) ? kFirstSlotGeneration : 0);
    slots.add_successor_groups(kRootGroup);
  }
  slots.set_has_had_slots(!state.GetOwnedSlots().empty());
  return slots;
}

void StoreSlotState(Transaction& state, proto::SlotState& slots) {
  const SlotSet claimed = GetClaimedSlots(slots);
  if (!claimed.empty()) slots.set_has_had_slots(true);
  if (state.GetGroup() == kRootGroup) {
    SetSupersededSlots(state, UpdateSlotMap(state, MakeSlotClaims(slots)), slots);
  }
  const SlotSet owned = Subtract(claimed, SlotSet(slots.superseded_slots()));
  // Every lookup reads this key, and would run again after each write of it.
  if (owned != state.GetOwnedSlots()) state.PutBytes(std::string(kOwnedSlotsKey), owned.Encode());
  state.Put(kSlotStateKey, slots);
}

SlotSet GetClaimedSlots(const proto::SlotState& slots) {
  return SlotSet::Select(
      [&](SlotIndex slot) { return GetSlotValue(slots.generations(), slot) > 0; });
}

proto::SlotClaims MakeSlotClaims(const proto::SlotState& slots) {
  proto::SlotClaims claims;
  *claims.mutable_generations() = slots.generations();
  claims.set_has_had_slots(slots.has_had_slots());
  return claims;
}

uint32_t GetNextGeneration(const Transaction& state, uint32_t generation) {
  return std::max(generation + 2, static_cast<uint32_t>(state.now_unix_ms() / 1000));
}

void SetSupersededSlots(Transaction& state, const SlotSet& superseded, proto::SlotState& slots) {
  const SlotSet previous(slots.superseded_slots());
  const SlotSet adopted(slots.adopted_slots());
  bool has_served_stale_names = false;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    has_served_stale_names |= superseded.Contains(slot) && !previous.Contains(slot);
    uint32_t& generation = GetSlotValue(*slots.mutable_generations(), slot);
    if (adopted.Contains(slot) && !superseded.Contains(slot) && generation > 0) {
      generation = GetNextGeneration(state, generation);
    }
  }
  if (has_served_stale_names) {
    // Its deletions since the rollback may have hit names that their owner serves.
    DiscardQueuedReleases(state);
    if (!state.AreDeletesFrozen()) BeginRecovery(state.mutable_store(), state.request_id());
  }
  slots.clear_adopted_slots();
  slots.set_superseded_slots(superseded.empty() ? "" : superseded.Encode());
}

bool AreSlotsUnused(const proto::SlotState& state, const SlotSet& slots) {
  const auto overlaps = [&](const auto& record) { return slots.Overlaps(SlotSet(record.slots())); };
  return !slots.Overlaps(GetClaimedSlots(state)) &&
         std::ranges::none_of(state.purges(), overlaps) &&
         std::ranges::none_of(state.adoptions(), overlaps) &&
         std::ranges::none_of(state.incoming_moves(), overlaps);
}

void ApplySlotResponse(Transaction& state, const proto::SyncGroupRequest& request,
                       const proto::SyncGroupResponse& response) {
  if (!state.Contains(kOwnedSlotsKey)) {
    return state.PutBytes(std::string(kOwnedSlotsKey), SlotSet(response.owned_slots()).Encode());
  }
  proto::SlotState slots = LoadSlotState(state);
  const std::string previous_record = slots.SerializeAsString();
  if (!std::ranges::equal(slots.generations(), request.slot_claims().generations())) return;
  SetSupersededSlots(state, SlotSet(response.superseded_slots()), slots);
  *slots.mutable_target_groups() = response.target_groups();
  if (slots.SerializeAsString() != previous_record) StoreSlotState(state, slots);
}

proto::SlotMoveStatus GetSlotMoveStatus(const Reader& state) {
  proto::SlotMoveStatus status;
  if (const auto move = state.Find<proto::OutgoingMove>(kOutgoingMoveKey)) {
    proto::SlotMoveStatus::Outgoing& outgoing = *status.mutable_outgoing();
    outgoing.set_destination_group(move->destination_group());
    outgoing.set_slot_count(SlotSet(move->slots()).size());
    outgoing.set_copied_record_count(move->copied_record_count());
    outgoing.set_is_handed_over(!move->generations().empty());
    outgoing.set_delay_cause(move->delay_cause());
  }
  const auto slots = state.GetOrDefault<proto::SlotState>(kSlotStateKey);
  for (const proto::IncomingMove& move : slots.incoming_moves()) {
    status.set_incoming_slot_count(status.incoming_slot_count() + SlotSet(move.slots()).size());
  }
  for (const proto::SlotPurge& adoption : slots.adoptions()) {
    status.set_incoming_slot_count(status.incoming_slot_count() + SlotSet(adoption.slots()).size());
  }
  for (const proto::SlotPurge& purge : slots.purges()) {
    status.set_purged_slot_count(status.purged_slot_count() + SlotSet(purge.slots()).size());
  }
  status.set_superseded_slot_count(SlotSet(slots.superseded_slots()).size());
  status.set_has_queued_releases(!ListReleaseOwners(state).empty());
  return status;
}

absl::StatusOr<proto::SlotMap> GetSlotMap(const Reader& state,
                                          const proto::GetSlotMapRequest& /*request*/) {
  const GroupId group = state.GetGroup();
  proto::SlotMap map = LoadSlotMap(state);
  if (group == kRootGroup && !state.Contains(kSlotStateKey)) return map;
  const proto::SlotState slots = LoadSlotState(state);
  map.mutable_groups()->Resize(kSlotCount, group);
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    GroupId& owner = GetSlotValue(*map.mutable_groups(), slot);
    if (state.GetOwnedSlots().Contains(slot)) {
      owner = group;
    } else if (owner == group) {
      owner = GetSlotValue(slots.successor_groups(), slot);
    }
  }
  return map;
}

}  // namespace stripeline::metadata
