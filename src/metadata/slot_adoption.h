#pragma once

// A restore of a move's destination can leave slots that no group claims. AdoptSlots gives them to
// a group, with those of their names that it still has: a copy that was not complete, or not
// purged.

#include "metadata/slot_purges.h"

namespace stripeline::metadata {

// Counts one page of the names of the first adoption, and after the last claims its slots. The
// caller stores `slots`.
void ContinueAdoption(Transaction& state, const PurgePage& page, proto::SlotState& slots);

}  // namespace stripeline::metadata
