#include "planning/plan_validator.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <utility>

namespace stripeline {
namespace {

constexpr size_t kPieceCount = kStripePieceCount;

template <typename... Arguments>
absl::Status MakeError(const absl::FormatSpec<Arguments...>& format,
                       const Arguments&... arguments) {
  return absl::InvalidArgumentError(absl::StrFormat(format, arguments...));
}

bool IsHolder(const PlanInput& input, NodeId node) {
  return node != kNoNode && std::ranges::count(input.holders, node) > 0;
}

absl::Status ValidateCounts(const Plan& plan) {
  const bool is_encode = plan.kind == PlanKind::kEncode;
  const size_t max_input_count = plan.kind == PlanKind::kCopy ? 1 : kStripeBlockCount;
  const size_t min_input_count = plan.kind == PlanKind::kUpdate ? 1 : max_input_count;
  if (plan.inputs.size() >= min_input_count && plan.inputs.size() <= max_input_count &&
      plan.outputs.size() >= (is_encode ? kStripeParityCount : 1) &&
      plan.outputs.size() <= kStripeParityCount &&
      plan.kept.size() == (is_encode ? kStripeBlockCount : 0) && !plan.steps.empty() &&
      plan.steps.size() <= kMaxPlanStepCount) {
    return absl::OkStatus();
  }
  return MakeError("counts do not fit the kind: kind=%d inputs=%d outputs=%d kept=%d steps=%d",
                   static_cast<int>(plan.kind), plan.inputs.size(), plan.outputs.size(),
                   plan.kept.size(), plan.steps.size());
}

absl::Status ValidatePieceIndexes(const Plan& plan) {
  if (plan.kind == PlanKind::kCopy || plan.kind == PlanKind::kUpdate) return absl::OkStatus();
  uint32_t seen = 0;
  for (size_t position = 0; position < plan.inputs.size() + plan.outputs.size(); ++position) {
    const size_t piece_index = position < plan.inputs.size()
                                   ? plan.inputs[position].piece_index
                                   : plan.outputs[position - plan.inputs.size()].piece_index;
    if (piece_index >= kPieceCount || HasBit(seen, piece_index) ||
        (plan.kind == PlanKind::kEncode && piece_index != position)) {
      return MakeError("piece_index is out of range, repeated or out of order: piece_index=%d",
                       piece_index);
    }
    seen |= 1U << piece_index;
  }
  return absl::OkStatus();
}

absl::Status ValidateNodesAndLengths(const Plan& plan, const Topology& topology) {
  uint64_t max_length = 0;
  for (const PlanInput& input : plan.inputs) {
    max_length = std::max(max_length, input.length);
    for (const NodeId holder : input.holders) {
      if (holder != kNoNode && holder >= topology.node_count()) {
        return MakeError("unknown holder: piece_index=%d node=%d", input.piece_index, holder);
      }
    }
  }
  for (const PlanOutput& output : plan.outputs) {
    if (output.node >= topology.node_count()) {
      return MakeError("unknown output node: piece_index=%d node=%d", output.piece_index,
                       output.node);
    }
    const bool may_be_shorter = plan.kind == PlanKind::kDecode || plan.kind == PlanKind::kUpdate;
    if (may_be_shorter ? output.length > max_length : output.length != max_length) {
      return MakeError("output length does not fit the inputs: length=%d max_input_length=%d",
                       output.length, max_length);
    }
  }
  return absl::OkStatus();
}

// Adds `input`, read on `node`, to the inputs that a step has folded.
absl::Status RecordFold(const Plan& plan, size_t input, NodeId node, uint32_t& folded) {
  if (input >= plan.inputs.size()) return MakeError("unknown input: input=%d", input);
  if (!IsHolder(plan.inputs[input], node)) {
    return MakeError("node does not hold the input: input=%d node=%d", input, node);
  }
  if (HasBit(folded, input)) return MakeError("input is folded twice: input=%d", input);
  folded |= 1U << input;
  return absl::OkStatus();
}

absl::Status ValidateStep(const Plan& plan, size_t index, const Topology& topology) {
  const PlanStep& step = plan.steps[index];
  if (step.node >= topology.node_count()) return MakeError("unknown node: node=%d", step.node);
  if (step.rows == 0 || (step.rows >> plan.outputs.size()) != 0 ||
      (step.delivered_rows & ~step.rows) != 0 || step.begin > step.end) {
    return MakeError("bad rows or range: rows=%#x delivered_rows=%#x begin=%d end=%d", step.rows,
                     step.delivered_rows, step.begin, step.end);
  }
  uint32_t folded = 0;
  for (uint32_t mask = step.local_inputs; mask != 0; mask &= mask - 1) {
    RETURN_IF_ERROR(RecordFold(plan, std::countr_zero(mask), step.node, folded));
  }
  for (const Feed& feed : step.feeds) {
    if (feed.source == step.node) return MakeError("step feeds itself: node=%d", step.node);
    RETURN_IF_ERROR(RecordFold(plan, feed.input, feed.source, folded));
  }
  for (const Partial& partial : step.partials) {
    const PlanStep& sender = plan.steps[std::min<size_t>(partial.step, index)];
    if (sender.node == step.node || sender.begin != step.begin || sender.end != step.end) {
      return MakeError(
          "a partial needs an earlier step with the same range on another node: step=%d",
          partial.step);
    }
    if (std::ranges::count(step.partials, partial.step, &Partial::step) > 1) {
      return MakeError("two partials come from one step: step=%d", partial.step);
    }
  }
  return absl::OkStatus();
}

// Returns the coefficient of each input in each row of a valid step, given the same for the earlier
// steps in `results`. Rows that the step does not compute are zero.
InputMatrix EvaluateStep(const PlanStep& step, std::span<const InputMatrix> results) {
  InputMatrix result{};
  const InputMask folded = step.GetFoldedInputs();
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    if (!HasBit(step.rows, row)) continue;
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      if (HasBit(folded, input)) result[row][input] = step.coefficients[row][input];
    }
    for (const Partial& partial : step.partials) {
      for (size_t column = 0; column < kStripeParityCount; ++column) {
        AddScaledRow(partial.matrix[row][column], results[partial.step][column], result[row]);
      }
    }
  }
  return result;
}

absl::Status ValidateSteps(const Plan& plan, const Topology& topology) {
  const InputMatrix expected = ComputeOutputCoefficients(plan);
  absl::InlinedVector<InputMatrix, 2 * kStripeBlockCount> results;
  std::bitset<kMaxPlanStepCount> is_used;
  for (size_t index = 0; index < plan.steps.size(); ++index) {
    if (const absl::Status status = ValidateStep(plan, index, topology); !status.ok()) {
      return AddContext(status, absl::StrCat("step ", index));
    }
    const PlanStep& step = plan.steps[index];
    is_used[index] = step.delivered_rows != 0;
    for (const Partial& partial : step.partials) is_used[partial.step] = true;
    const InputMatrix& actual = results.emplace_back(EvaluateStep(step, results));
    for (size_t row = 0; row < kStripeParityCount; ++row) {
      if (!HasBit(step.delivered_rows, row) || actual[row] == expected[row]) continue;
      const size_t input =
          std::ranges::mismatch(actual[row], expected[row]).in1 - actual[row].begin();
      return MakeError("wrong coefficient: step=%d row=%d input=%d actual=%d expected=%d", index,
                       row, input, actual[row][input], expected[row][input]);
    }
  }
  if (is_used.count() == plan.steps.size()) return absl::OkStatus();
  return MakeError("a step neither delivers a row nor sends a partial: unused_step_count=%d",
                   plan.steps.size() - is_used.count());
}

// A row's ranges must tile [0, end). They may exceed a short output, up to the longest output.
absl::Status ValidateCoverage(const Plan& plan, size_t row) {
  absl::InlinedVector<std::pair<uint64_t, uint64_t>, kStripeParityCount> ranges;
  for (const PlanStep& step : plan.steps) {
    if (HasBit(step.delivered_rows, row)) ranges.emplace_back(step.begin, step.end);
  }
  std::ranges::sort(ranges);
  uint64_t covered_end = 0;
  for (const auto& [begin, end] : ranges) {
    if (begin != covered_end || (begin == end && ranges.size() > 1)) {
      return MakeError("ranges overlap, leave a gap or are empty: row=%d begin=%d expected=%d", row,
                       begin, covered_end);
    }
    covered_end = end;
  }
  const uint64_t max_length = std::ranges::max(plan.outputs, {}, &PlanOutput::length).length;
  if (ranges.empty() || covered_end < plan.outputs[row].length || covered_end > max_length) {
    return MakeError("steps do not cover the row exactly: row=%d covered_end=%d length=%d", row,
                     covered_end, plan.outputs[row].length);
  }
  return absl::OkStatus();
}

absl::Status ValidateEncodePlacement(const Plan& plan, const Topology& topology,
                                     int max_pieces_per_rack) {
  absl::InlinedVector<NodeId, kPieceCount> piece_nodes;
  for (size_t index = 0; index < plan.kept.size(); ++index) {
    const KeptReplica& kept = plan.kept[index];
    const PlanInput& input = plan.inputs[index];
    const bool is_valid = kept.is_move()
                              ? IsHolder(input, kept.move_source) && !IsHolder(input, kept.node)
                              : IsHolder(input, kept.node);
    if (!is_valid) {
      return MakeError("kept replica is neither a holder nor a move from one: input=%d node=%d",
                       index, kept.node);
    }
    piece_nodes.push_back(kept.node);
  }
  for (const PlanOutput& output : plan.outputs) piece_nodes.push_back(output.node);
  return ValidateStripePlacement(piece_nodes, topology, max_pieces_per_rack);
}

absl::Status ValidateRepairPlacement(const Plan& plan) {
  for (const PlanOutput& output : plan.outputs) {
    if (std::ranges::count(plan.outputs, output.node, &PlanOutput::node) > 1 ||
        std::ranges::any_of(plan.inputs,
                            [&](const PlanInput& input) { return IsHolder(input, output.node); })) {
      return MakeError("output node holds an input or another output: node=%d", output.node);
    }
  }
  return absl::OkStatus();
}

absl::Status ValidateAllRules(const Plan& plan, const Topology& topology, int max_pieces_per_rack) {
  RETURN_IF_ERROR(ValidateCounts(plan));
  RETURN_IF_ERROR(ValidatePieceIndexes(plan));
  RETURN_IF_ERROR(ValidateNodesAndLengths(plan, topology));
  RETURN_IF_ERROR(ValidateSteps(plan, topology));
  for (size_t row = 0; row < plan.outputs.size(); ++row) {
    RETURN_IF_ERROR(ValidateCoverage(plan, row));
  }
  if (plan.kind == PlanKind::kUpdate) return absl::OkStatus();
  return plan.kind == PlanKind::kEncode
             ? ValidateEncodePlacement(plan, topology, max_pieces_per_rack)
             : ValidateRepairPlacement(plan);
}

}  // namespace

absl::Status ValidatePlan(const Plan& plan, const Topology& topology, int max_pieces_per_rack) {
  return AddContext(ValidateAllRules(plan, topology, max_pieces_per_rack), "ValidatePlan");
}

absl::Status ValidateStripePlacement(std::span<const NodeId> piece_nodes, const Topology& topology,
                                     int max_pieces_per_rack) {
  if (piece_nodes.size() != kPieceCount) {
    return MakeError("a stripe has %d pieces: piece_count=%d", kPieceCount, piece_nodes.size());
  }
  std::array<RackId, kPieceCount> racks{};
  for (size_t index = 0; index < kPieceCount; ++index) {
    const NodeId node = piece_nodes[index];
    if (node >= topology.node_count()) {
      return MakeError("unknown piece node: piece_index=%d node=%d", index, node);
    }
    if (std::ranges::count(piece_nodes.first(index), node) > 0) {
      return MakeError("two pieces on one node: node=%s", topology.node(node).name);
    }
    const RackId rack = racks[index] = topology.rack_of(node);
    const std::span earlier_racks = std::span(racks).first(index);
    if (std::ranges::count(earlier_racks, rack) >= max_pieces_per_rack) {
      return MakeError("too many pieces in one rack: rack=%s max_pieces_per_rack=%d",
                       topology.rack(rack).name, max_pieces_per_rack);
    }
    if (index > kStripeBlockCount &&
        std::ranges::count(earlier_racks.subspan(kStripeBlockCount), rack) > 0) {
      return MakeError("two parities in one rack: rack=%s", topology.rack(rack).name);
    }
  }
  return absl::OkStatus();
}

absl::Status CheckClusterFitsStripe(const Topology& topology, int max_pieces_per_rack) {
  if (max_pieces_per_rack < 1 || max_pieces_per_rack > kMaxPiecesPerRack) {
    return MakeError("max_pieces_per_rack must be in [1, %d]: max_pieces_per_rack=%d",
                     kMaxPiecesPerRack, max_pieces_per_rack);
  }
  size_t node_count = 0;
  size_t rack_count = 0;
  size_t piece_capacity = 0;
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    const size_t count = std::ranges::count_if(
        topology.nodes_in_rack(rack), [&](NodeId node) { return topology.CanStore(node, 0); });
    node_count += count;
    rack_count += count > 0 ? 1 : 0;
    piece_capacity += std::min<size_t>(count, max_pieces_per_rack);
  }
  if (rack_count >= kStripeParityCount && piece_capacity >= kPieceCount) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "cluster is too small for a stripe, which needs %d nodes, %d parity racks and at most %d "
      "pieces per rack: live_nodes=%d live_racks=%d placeable_pieces=%d",
      kPieceCount, kStripeParityCount, max_pieces_per_rack, node_count, rack_count,
      piece_capacity));
}

}  // namespace stripeline
