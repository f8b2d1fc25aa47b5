#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "placement/placement.h"
#include "planning/repair_planner.h"

namespace stripeline {

// The part of each link that a rebuild may use in the model.
inline constexpr double kRebuildShare = 0.5;

// What permanently lost nodes held.
struct RebuildRequest {
  Topology topology;  // The lost nodes, and only those, are not alive.
  std::vector<StripePieces> stripes;
  std::vector<Block> replicated_blocks;
  double replicated_block_weight = 1;  // How many blocks each of those stands for.
  std::vector<double> customer_rates;  // By LinkId; may be empty.
  PlacementOptions placement;
  int max_pieces_per_rack = kMaxPiecesPerRack;
  uint64_t seed = 0;
};

struct RebuildResult {
  Duration elapsed{};
  double bound_s = 0;
  double piece_bytes = 0;
  double replica_bytes = 0;
  double cross_rack_bytes = 0;
  double unrepaired_bytes = 0;  // Too few sources or destinations are left.
};

// Runs the repair planner and a TransferScheduler on the lost pieces and replicas, with nothing
// else but customers on the links. A large loss is extrapolated from a sample. Deterministic.
//
// Returns FailedPrecondition if a link's budget is too low for any repair.
absl::StatusOr<RebuildResult> ModelRebuild(RebuildRequest request);

}  // namespace stripeline
