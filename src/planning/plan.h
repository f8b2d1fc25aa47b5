#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

// Bit i stands for Plan::inputs[i] or Plan::outputs[i].
using InputMask = uint16_t;
using RowMask = uint8_t;

constexpr bool HasBit(uint32_t mask, size_t index) { return ((mask >> index) & 1U) != 0; }

// The coefficients follow from the kind and the piece indexes, so a plan holds none.
enum class PlanKind : uint8_t {
  kEncode,  // Inputs are pieces 0 to 9 and outputs pieces 10 to 13, in order.
  kDecode,  // Any ten pieces give one to four others.
  kCopy,    // One input; each of one to four outputs is a copy of it.
};

struct PlanInput {
  uint8_t piece_index = 0;
  uint64_t length = 0;  // Shorter inputs count as zero-padded. Padding is never sent.
  ReplicaNodes holders = {kNoNode, kNoNode, kNoNode};
};

// One row of the linear combination, and the node that stores it.
struct PlanOutput {
  uint8_t piece_index = 0;
  uint64_t length = 0;
  NodeId node = kNoNode;
};

// The raw bytes of one input in the chain's range, sent by another holder to a hop.
struct Feed {
  uint8_t input = 0;
  NodeId source = kNoNode;
};

// A node that folds `local_inputs` (at least one) and its feeds into the chain's partial rows.
struct Hop {
  NodeId node = kNoNode;
  InputMask local_inputs = 0;
  absl::InlinedVector<Feed, kStripeBlockCount> feeds;
};

// Computes bytes [begin, end) of `rows`. Each input is folded exactly once, even if it has no bytes
// in the range. A node is at most one hop of a chain, but may also feed it and be in other chains.
// The last hop delivers each row to its output node, which may be itself.
struct Chain {
  RowMask rows = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  std::vector<Hop> hops;

  // Returns how many of the first `length` bytes of a piece are in the range.
  uint64_t ClipLength(uint64_t length) const { return std::clamp(length, begin, end) - begin; }
};

// The replica of an input that becomes the stripe's data piece. If `move_source` is set, `node`
// holds no replica yet and receives a new copy from that holder.
struct KeptReplica {
  NodeId node = kNoNode;
  NodeId move_source = kNoNode;

  bool is_move() const { return move_source != kNoNode; }
};

// How to compute and store a linear combination of pieces. The chains cover each byte of each
// output exactly once, so several chains may deliver disjoint ranges of one output. If every output
// is empty, one chain with an empty range covers all rows. See ValidatePlan().
struct Plan {
  PlanKind kind = PlanKind::kEncode;
  absl::InlinedVector<PlanInput, kStripeBlockCount> inputs;
  absl::InlinedVector<PlanOutput, kStripeParityCount> outputs;
  std::vector<Chain> chains;
  absl::InlinedVector<KeptReplica, kStripeBlockCount> kept;  // kEncode only: one per input.
};

// Returns whether `node` reads all of `input` for a fold or a feed. That read also verifies the
// replica, if it is kept.
bool IsReadInFull(const Plan& plan, size_t input, NodeId node);

// Counts over all chains of a plan.
struct PlanShape {
  int chain_count = 0;
  int hop_count = 0;
  int feed_count = 0;

  auto operator<=>(const PlanShape&) const = default;
};

PlanShape GetPlanShape(const Plan& plan);

// Returns a multi-line description with node names, for logs and tests.
std::string FormatPlan(const Plan& plan, const Topology& topology);

}  // namespace stripeline
