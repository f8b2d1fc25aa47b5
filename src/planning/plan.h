#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/saturating.h"
#include "striping/block.h"
#include "topology/topology.h"

namespace stripeline {

// Bit i stands for Plan::inputs[i] or Plan::outputs[i].
using InputMask = uint16_t;
using RowMask = uint8_t;

constexpr bool HasBit(uint32_t mask, size_t index) { return ((mask >> index) & 1U) != 0; }

// Matrices over GF(2^8), indexed by [row][input] and by [row][row of another step].
using InputMatrix = std::array<CoefficientRow, kStripeParityCount>;
using RowMatrix = std::array<std::array<uint8_t, kStripeParityCount>, kStripeParityCount>;

inline constexpr RowMatrix kIdentityMatrix = {{{1}, {0, 1}, {0, 0, 1}, {0, 0, 0, 1}}};

enum class PlanKind : uint8_t {
  kEncode,  // Inputs are pieces 0 to 9 and outputs pieces 10 to 13, in order.
  kDecode,  // Any ten pieces give one to four others.
  kCopy,    // One input; each of one to four outputs is a copy of it.
  kUpdate,  // Pieces 10 to 13, and the old and new block of each changed slot, give new parities.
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

// The raw bytes of one input in a step's range, sent to the step by another holder.
struct Feed {
  uint8_t input = 0;
  NodeId source = kNoNode;
};

using Feeds = absl::InlinedVector<Feed, kStripeBlockCount>;

// The rows of an earlier step, which has the same range and another node, times `matrix`.
struct Partial {
  uint8_t step = 0;
  RowMatrix matrix = kIdentityMatrix;
};

// Computes bytes [begin, end) of `rows` on one node: the sum of its partials and of its local
// inputs and feeds times `coefficients`. Matrix entries of other rows and inputs are ignored.
struct PlanStep {
  NodeId node = kNoNode;
  RowMask rows = 0;
  // The rows that are complete. Row i goes to the node of output i, which may be `node`.
  RowMask delivered_rows = 0;
  InputMask local_inputs = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  Feeds feeds;
  InputMatrix coefficients{};
  absl::InlinedVector<Partial, 1> partials;

  // Returns how many of the first `length` bytes of a piece are in the range.
  uint64_t ClipLength(uint64_t length) const { return ClipRangeLength(begin, end - begin, length); }

  // Returns the local inputs and those of the feeds.
  InputMask GetFoldedInputs() const {
    InputMask inputs = local_inputs;
    for (const Feed& feed : feeds) inputs |= 1U << feed.input;
    return inputs;
  }
};

// Steps are indexed by one byte.
inline constexpr size_t kMaxPlanStepCount = 256;

// The replica of an input that becomes the stripe's data piece. If `move_source` is set, `node`
// holds no replica yet and receives a new copy from that holder.
struct KeptReplica {
  NodeId node = kNoNode;
  NodeId move_source = kNoNode;

  bool is_move() const { return move_source != kNoNode; }
};

// How to compute and store a linear combination of pieces: an acyclic graph of steps, which deliver
// each byte of each output exactly once. An empty output is delivered by one step with an empty
// range. See ValidatePlan().
struct Plan {
  PlanKind kind = PlanKind::kEncode;
  absl::InlinedVector<PlanInput, kStripeBlockCount> inputs;
  absl::InlinedVector<PlanOutput, kStripeParityCount> outputs;
  std::vector<PlanStep> steps;
  absl::InlinedVector<KeptReplica, kStripeBlockCount> kept;  // kEncode only: one per input.
};

// Returns whether `node` reads all of `input` for a fold or a feed. That read also verifies the
// replica, if it is kept.
bool IsReadInFull(const Plan& plan, size_t input, NodeId node);

// Returns the coefficients of the inputs in each output, which follow from the plan's kind and its
// piece indexes. Those must be valid.
InputMatrix ComputeOutputCoefficients(const Plan& plan);

struct PlanShape {
  int chain_count = 0;  // Steps that receive no partial.
  int hop_count = 0;    // All steps.
  int feed_count = 0;
  bool is_recombined = false;  // Whether a step mixes the rows of another.

  auto operator<=>(const PlanShape&) const = default;
};

PlanShape GetPlanShape(const Plan& plan);

// Returns a multi-line description with node names, for logs and tests.
std::string FormatPlan(const Plan& plan, const Topology& topology);

}  // namespace stripeline
