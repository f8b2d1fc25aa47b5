#pragma once

#include <vector>

#include "base/status.h"
#include "sim/scenario.h"
#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

// The cluster of a scenario at the start of archival. The hot blocks appear only as customer load
// and used disk space.
struct Workload {
  Topology topology;
  std::vector<Block> cold_blocks;   // In write order.
  std::vector<double> read_rates;   // Customer bytes per second by LinkId, outside bursts.
  std::vector<double> write_rates;  // The same for new blocks.
};

absl::StatusOr<PlacementOptions> GetPlacementOptions(const Scenario& scenario);

// Places the scenario's cold blocks with the product's placement policy. Deterministic in the seed.
//
// Returns InvalidArgument if there are more blocks than a batch can index, or the errors of
// Topology and ReplicaPlacer.
absl::StatusOr<Workload> GenerateWorkload(const Scenario& scenario);

}  // namespace stripeline
