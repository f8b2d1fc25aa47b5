#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

enum class StripePolicy : uint8_t {
  kLocality,    // Two core racks, else one; similar sizes; uplinks finish together.
  kSequential,  // Ten consecutive blocks of the array, which is in write order.
  kRandom,      // Ten blocks drawn at random.
  kList,        // The operator's stripes.
};

// Convert from and to "locality", "sequential", "random" and "list".
absl::StatusOr<StripePolicy> ParseStripePolicy(std::string_view name);
const char* GetStripePolicyName(StripePolicy policy);

// A parity is as long as its stripe's longest block, so shorter blocks are *padded*. These are the
// bytes of parity for each of data at which a stripe has a tenth of padding, and frees no space.
inline constexpr double kPaddedParityRatio = 1.1 * kStripeParityCount / kStripeBlockCount;
inline constexpr double kUselessParityRatio = kReplicaCount - 1;

struct PaddingLimits {
  // The blocks of stripes that reach kPaddedParityRatio are grouped again, by length alone. That
  // costs up to three times the crossings.
  bool regroups_by_length = false;
  // A stripe that reaches this is skipped.
  double max_parity_ratio = kUselessParityRatio;
};

struct StripingOptions {
  StripePolicy policy = StripePolicy::kLocality;
  uint64_t seed = 0;
  int max_pieces_per_rack = kMaxPiecesPerRack;
  // kList: the members of each stripe.
  std::span<const std::array<BlockIndex, kStripeBlockCount>> listed_stripes;
  // kLocality: 1 or 2, and whether link rates influence the grouping.
  int max_core_racks = 2;
  bool link_aware = true;
  // kLocality: whether the planner can recombine stripes.
  bool recombines = true;
  // The mean number of a stripe's pieces that should stay in slow racks.
  double slow_piece_count = 0;
  PaddingLimits padding;
};

// Every block is in exactly one stripe or is skipped, except that kList omits unlisted blocks.
struct Striping {
  std::vector<StripeGroup> stripes;
  std::vector<SkippedBlock> skipped;
};

// Groups `blocks` into stripes, each within one Block::group. `link_rates` holds the bytes per
// second that archival can use, indexed by LinkId. Only kLocality sets the racks of a StripeGroup.
// Deterministic.
//
// Returns InvalidArgument if a listed stripe names an unknown block or a block twice.
absl::StatusOr<Striping> BuildStripes(const Topology& topology, std::span<const double> link_rates,
                                      std::span<const Block> blocks,
                                      const StripingOptions& options);

}  // namespace stripeline
