#pragma once

// Gives the slots of deleted blocks to the live blocks of emptier stripes, the *donors*, which are
// retired once they are empty. See journal/slot-reuse.md.

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "repair/compaction_policy.h"

namespace stripeline {

struct SlotAssignment {
  uint8_t piece_index = 0;
  std::string source_block_id;  // Its shortened block takes the slot.
};

struct SlotReuse {
  const ProtectionGroup* stripe = nullptr;
  std::vector<SlotAssignment> slots;
};

// Returns the updates of some of `stripes`, those of the emptiest donor first. A new block is in
// the rack of the block that it replaces, so the stripe keeps its layout.
std::vector<SlotReuse> PlanSlotReuse(std::span<const ProtectionGroup> stripes,
                                     const CompactionPolicy& policy, const Topology& topology,
                                     int max_pieces_per_rack);

}  // namespace stripeline
