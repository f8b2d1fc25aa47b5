#pragma once

// Each group's own log decides which slots it *claims*, each in a generation that every move
// raises. It owns a claimed slot unless that is *superseded*: the root knows a later claim, which
// happens only after this group was rolled back. The root's map follows the claims
// (metadata/slot_map.h).

#include "metadata/transaction.h"
#include "proto/slot_records.pb.h"

namespace stripeline::metadata {

inline constexpr uint32_t kFirstSlotGeneration = 1;

// Its generations and successors have an entry for each slot.
proto::SlotState LoadSlotState(const Reader& state);

// Also updates the owned slots and, in the root, the slot map.
void StoreSlotState(Transaction& state, proto::SlotState& slots);

inline SlotSet Subtract(const SlotSet& slots, const SlotSet& excluded) {
  return SlotSet::Select(
      [&](SlotIndex slot) { return slots.Contains(slot) && !excluded.Contains(slot); });
}

SlotSet GetClaimedSlots(const proto::SlotState& slots);
proto::SlotClaims MakeSlotClaims(const proto::SlotState& slots);

// Returns a generation at least 2 above `generation`. It follows the time, so that a claim of a
// history that a rollback has lost is below every later one.
uint32_t GetNextGeneration(const Transaction& state, uint32_t generation);

// Takes over the root's verdict on the claims in `slots`, which the caller then stores.
void SetSupersededSlots(Transaction& state, const SlotSet& superseded, proto::SlotState& slots);

// Returns whether `slots` are free of claims, of incoming moves and of names that await a purge.
bool AreSlotsUnused(const proto::SlotState& state, const SlotSet& slots);

// Applies what the root has answered about the slots.
void ApplySlotResponse(Transaction& state, const proto::SyncGroupRequest& request,
                       const proto::SyncGroupResponse& response);

proto::SlotMoveStatus GetSlotMoveStatus(const Reader& state);

}  // namespace stripeline::metadata
