#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "coding/reed_solomon.h"
#include "placement/placement.h"
#include "topology/topology.h"

namespace stripeline {

inline constexpr size_t kStripeBlockCount = kDataPieceCount;
inline constexpr size_t kStripeParityCount = kParityPieceCount;
inline constexpr int kMaxPiecesPerRack = 4;
// With at most this many pieces in a rack, a stripe survives one more loss after that of a rack.
inline constexpr int kPreferredPiecesPerRack = 3;

// What stripe policies and planners know of a block: 24 bytes. The caller keeps its own IDs in a
// parallel array.
struct Block {
  uint32_t length = 0;
  // Customer bytes per second read from this block; zero if unknown.
  float read_rate = 0;
  // Distinct nodes with a usable replica. kNoNode marks an unused entry, at any position.
  ReplicaNodes holders = {kNoNode, kNoNode, kNoNode};
  uint8_t group = 0;       // The metadata group. The members of a stripe have the same.
  bool is_packed = false;  // Compaction rewrites it when some of its objects are deleted.
  // A hash of the bucket. The blocks of one bucket in a batch tend to expire together.
  uint16_t bucket_hash = 0;
};

// Returns whether an entry of Block::holders can be read.
inline bool IsLiveHolder(const Topology& topology, NodeId holder) {
  return holder != kNoNode && topology.node_state(holder).alive;
}

// Returns how many pieces of one stripe the rack can hold.
inline int CountRackSlots(const Topology& topology, RackId rack, int max_pieces_per_rack) {
  return std::min(static_cast<int>(topology.nodes_in_rack(rack).size()), max_pieces_per_rack);
}

// A position in the caller's array of blocks.
using BlockIndex = uint32_t;

// The members of one stripe, in piece order, with their part of the batch assignment.
struct StripeGroup {
  std::array<BlockIndex, kStripeBlockCount> blocks{};
  // The rack whose outgoing uplink the assignment loads longest with this stripe. Giving each
  // rack's uplink its own stripes makes the uplinks finish together.
  RackId source_rack = kNoRack;
  // A second core rack that can send the parities instead at the same cost, or kNoRack.
  RackId alternate_rack = kNoRack;
};

enum class SkipReason : uint8_t {
  kRemainder,      // Fewer than ten blocks were left.
  kNoSpaceFreed,   // The stripe's parities would reach PaddingLimits::max_parity_ratio.
  kNoLiveReplica,  // Every holder is dead.
};

// Returns "remainder", "no-space-freed" or "no-live-replica".
const char* GetSkipReasonName(SkipReason reason);

struct SkippedBlock {
  BlockIndex block = 0;
  SkipReason reason = SkipReason::kRemainder;
};

}  // namespace stripeline
