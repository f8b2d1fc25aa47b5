#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "planning/chain.h"
#include "planning/cost_model.h"

namespace stripeline {

// A piece that a decode may read.
struct DecodeSource {
  uint8_t piece_index = 0;
  NodeId node = kNoNode;
  uint64_t length = 0;
};

struct DecodeChain {
  std::array<DecodeSource, kStripeBlockCount> inputs;  // In piece order.
  Chain chain;
  double cost = 0;  // Price x bytes, without the deliveries.
};

// Returns the cheapest way to fold ten of `sources` into `row_count` rows of `length` bytes, such
// that the chain ends in `last_rack`. Each other rack sends its raw pieces or their partial sums,
// whichever is less, and each byte between racks also costs `crossing_price`.
//
// `sources` must be in piece order and on distinct nodes: at least ten, and one in `last_rack`.
DecodeChain BuildDecodeChain(std::span<const DecodeSource> sources, size_t row_count,
                             uint64_t length, RackId last_rack, const CostModel& costs,
                             double crossing_price);

}  // namespace stripeline
