#pragma once

#include <cstddef>

#include "striping/block.h"
#include "striping/locality_input.h"

namespace stripeline {

// A rack below this fraction of another's read rate is slower for reads.
inline constexpr double kSimilarReadRateFraction = 0.6;

// The racks that hold every block of a stripe.
struct CoreRacks {
  RackId source = kNoRack;
  RackId partner = kNoRack;  // kNoRack if there is one core rack.

  bool Contains(RackId rack) const { return rack == source || rack == partner; }
  // Returns the rack in which FormColocatedStripes() shortens the chain.
  RackId GetColocationRack() const { return partner != kNoRack ? partner : source; }
};

// A block with replicas in some core racks.
struct CoreBlock {
  BlockIndex index = 0;
  bool is_core_bound = false;
  NodeId kept_node = kNoNode;  // The replica that is likely to be kept.
  RackId kept_rack = kNoRack;
  NodeId colocation_node = kNoNode;  // A replica in CoreRacks::GetColocationRack().
};

CoreBlock DescribeBlock(const LocalityInput& input, const CoreRacks& cores, BlockIndex index);

// Returns whether customers would notice reading from `rack` instead of `reference_rack`.
bool IsSlowerForReads(const LocalityInput& input, RackId rack, RackId reference_rack);

// A block is core-bound if its replica should be kept in a core rack, because its fastest other
// rack, `outside_rack`, is slower or is kNoRack.
bool IsCoreBound(const LocalityInput& input, const CoreRacks& cores, RackId outside_rack);

// Returns how many core-bound blocks one stripe can keep beside its parities, at least one.
size_t CountCoreSlots(const LocalityInput& input, const CoreRacks& cores);

// A necessary condition for keeping the ten blocks without a move. With copyset placement, two
// racks often share too few copysets to meet it.
bool HasEnoughNodes(const LocalityInput& input, const CoreRacks& cores, const StripeGroup& stripe);

}  // namespace stripeline
