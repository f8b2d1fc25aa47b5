#pragma once

// The root's slot map names, for each slot, the group that has the latest claim in its most recent
// report (metadata/slot_state.h). It decides no move, so it is right again after any rollback as
// soon as every group has reported.

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns the root's map, without targets that precede a recovery. It is empty in any other group.
proto::SlotMap LoadSlotMap(const Reader& state);

// Recomputes the map from `root_claims` and the stored claims of the other groups. Returns the
// superseded slots of the root.
SlotSet UpdateSlotMap(Transaction& state, const proto::SlotClaims& root_claims);

// Stores the claims of `request`, and sets the fields of `response` that concern slots.
absl::Status SyncSlotClaims(Transaction& state, const proto::SyncGroupRequest& request,
                            proto::SyncGroupResponse& response);

// Returns InvalidArgument unless `slots` is the encoding of a SlotSet.
absl::Status CheckSlotSet(std::string_view slots);

}  // namespace stripeline::metadata
