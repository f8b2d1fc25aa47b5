#pragma once

#include <vector>

#include "base/status.h"
#include "placement/random.h"
#include "scheduling/batch_engine.h"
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

  std::vector<double> SumCustomerRates() const;
};

// What the gateways put into one block.
struct BlockContents {
  uint32_t length = 0;
  // As many equal objects would make its deleted bytes vary as much as its real ones do.
  uint32_t object_count = 1;
  uint32_t object_index = 0;  // Equal for the blocks of one object; unique for a packed block.
  bool is_packed = false;
};

// Returns at least `block_count` blocks in write order. Block sizes depend on what the cluster
// stores, which is drawn for each object from [min_stored_bytes, max_stored_bytes).
std::vector<BlockContents> SampleBlockContents(const ScenarioData& data, size_t block_count,
                                               uint64_t min_stored_bytes, uint64_t max_stored_bytes,
                                               SeededRandom& random);

// Every node has unlimited space.
absl::StatusOr<Topology> BuildScenarioTopology(const Scenario& scenario);

// Sets the read rates of `workload.cold_blocks`, and the rates of the links. Hot and new blocks are
// placed like the cold ones, so those stand for them.
void EstimateCustomerLoad(const Scenario& scenario, Workload& workload);

absl::StatusOr<EngineOptions> GetEngineOptions(const Scenario& scenario, Strategy strategy);

absl::StatusOr<PlacementOptions> GetPlacementOptions(const Scenario& scenario);

// Places the scenario's cold blocks with the product's placement policy. Deterministic in the seed.
//
// Returns InvalidArgument if there are more blocks than a batch can index, or the errors of
// Topology and ReplicaPlacer.
absl::StatusOr<Workload> GenerateWorkload(const Scenario& scenario);

}  // namespace stripeline
