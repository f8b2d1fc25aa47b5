#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "planning/strategy.h"
#include "pricing/link_prices.h"
#include "striping/block.h"
#include "striping/stripe_policy.h"
#include "topology/topology.h"

namespace stripeline {

struct BatchOptions {
  Strategy strategy = Strategy::kAuto;
  // The strategy overrides the parts that it defines: `central` turns kLocality into kSequential.
  StripingOptions striping;
  // See PlanningContext. If absent, PrepareBatch() keeps the margin unless that has a cost.
  std::optional<bool> keeps_rack_margin;
};

// The assignment at which the bottleneck links finish together.
struct BatchSolution {
  LinkPrices prices;
  double peak_weight = 1.0;  // For PlanningContext.
  // The payload bytes that the assignment puts on each link, indexed by LinkId.
  std::vector<double> link_bytes;
  // The largest link_bytes / link_rates.
  double makespan_s = 0;
  // The mean of CountSlowedBlocks() over the stripes.
  double slowed_block_count = 0;
};

struct Batch {
  // Every stripe has a source_rack. Stripes that depend on the scarcest uplinks come first.
  std::vector<StripeGroup> stripes;
  std::vector<SkippedBlock> skipped;
  BatchSolution solution;
  bool keeps_rack_margin = false;
};

// Groups `blocks` into stripes and solves for the batch's prices. `link_rates` holds the payload
// bytes per second that archival can use, indexed by LinkId: Topology::GetLinkCaps(), less what
// customers and protocol overhead take. Deterministic; linear in the number of blocks.
//
// Returns the errors of CheckClusterFitsStripe() and BuildStripes().
absl::StatusOr<Batch> PrepareBatch(const Topology& topology, std::span<const double> link_rates,
                                   std::span<const Block> blocks, BatchOptions options);

// Solves again for the `stripes` that are left, after link rates or node states have changed.
// Plans a bounded sample of them, so the time does not grow with the batch.
BatchSolution SolveBatch(const Topology& topology, std::span<const double> link_rates,
                         std::span<const Block> blocks, std::span<const StripeGroup> stripes,
                         const BatchOptions& options);

}  // namespace stripeline
