#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "archiver/block_table.h"
#include "scheduling/batch_types.h"
#include "striping/stripe_policy.h"

namespace stripeline {

// Consecutive blocks of a selection. Those of one metadata group are in write order.
struct Segment {
  BlockTable table;
  std::vector<Block> blocks;
  std::vector<std::array<BlockIndex, kStripeBlockCount>> listed_stripes;
  PaddingLimits padding;
  // Blocks that are old enough and yet not among `blocks`.
  std::vector<SkipSummary> skipped;
  // Of `blocks` and `skipped`.
  uint64_t selected_blocks = 0;
  uint64_t selected_bytes = 0;
  // If this is below 1, the counts above are estimates, and only the blocks whose key is below it
  // are a uniform sample.
  double sample_fraction = 1;
  std::vector<double> sample_keys;  // By BlockIndex. Only from LoadSample.
};

}  // namespace stripeline
