#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "striping/block.h"
#include "striping/locality_input.h"

namespace stripeline {

// The racks that hold every block of a stripe.
struct CoreRacks {
  RackId source = kNoRack;
  RackId partner = kNoRack;  // kNoRack if there is one core rack.

  bool Contains(RackId rack) const { return rack == source || rack == partner; }
};

// Returns whether customers would notice reading from `rack` instead of `reference_rack`.
bool IsSlowerForReads(const LocalityInput& input, RackId rack, RackId reference_rack);

// A block is core-bound if its replica should be kept in a core rack, because its fastest other
// rack, `outside_rack`, is slower or is kNoRack.
bool IsCoreBound(const LocalityInput& input, const CoreRacks& cores, RackId outside_rack);

// Returns how many core-bound blocks one stripe can keep beside its parities, at least one.
size_t CountCoreSlots(const LocalityInput& input, const CoreRacks& cores);

// Distributes `indexes`, which all have replicas in `cores`, over stripes so that blocks that would
// be kept on the same node or rack are in different stripes. Appends to `ungrouped` the last
// blocks beyond a multiple of ten, and the blocks of any stripe with two cores that has too few
// distinct nodes to keep.
void DealStripes(const LocalityInput& input, const CoreRacks& cores,
                 std::span<const BlockIndex> indexes, std::vector<StripeGroup>& stripes,
                 std::vector<BlockIndex>& ungrouped);

}  // namespace stripeline
