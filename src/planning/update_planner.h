#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "planning/plan.h"

namespace stripeline {

struct StoredBlock {
  uint64_t length = 0;
  NodeId node = kNoNode;
};

// A data slot of a stripe that gets another block.
struct SlotChange {
  uint8_t piece_index = 0;
  StoredBlock old_block;
  StoredBlock new_block;
};

// Returns a kUpdate plan that writes four new parities of `new_length` bytes beside the old ones.
// Each is the old parity plus multiples of (new block - old block), so no other data block is read.
// The inputs are `parities`, and then the old and the new block of each of up to three `changes`.
//
// If both blocks of each of k changes share a rack, at most k + 3 blocks cross between racks.
Plan PlanStripeUpdate(const std::array<StoredBlock, kStripeParityCount>& parities,
                      std::span<const SlotChange> changes, uint64_t new_length,
                      const Topology& topology);

}  // namespace stripeline
