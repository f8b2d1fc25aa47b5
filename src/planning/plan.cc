#include "planning/plan.h"

#include <absl/strings/str_format.h>

namespace stripeline {
namespace {

std::string FormatMask(uint32_t mask) {
  std::string text;
  for (size_t index = 0; index < kStripeBlockCount; ++index) {
    if (HasBit(mask, index)) absl::StrAppend(&text, text.empty() ? "" : ",", index);
  }
  return text;
}

std::string FormatStep(const PlanStep& step, const Topology& topology) {
  std::string text =
      absl::StrFormat("%s rows=%s bytes=[%d,%d) inputs=[%s", topology.node(step.node).name,
                      FormatMask(step.rows), step.begin, step.end, FormatMask(step.local_inputs));
  for (const Feed& feed : step.feeds) {
    absl::StrAppendFormat(&text, " +%d@%s", feed.input, topology.node(feed.source).name);
  }
  text += "]";
  for (const Partial& partial : step.partials) {
    absl::StrAppendFormat(&text, " %s=%d", partial.matrix == kIdentityMatrix ? "adds" : "mixes",
                          partial.step);
  }
  if (step.delivered_rows != 0) text += " delivers=" + FormatMask(step.delivered_rows);
  return text;
}

}  // namespace

bool IsReadInFull(const Plan& plan, size_t input, NodeId node) {
  const auto is_its_feed = [&](const Feed& feed) {
    return feed.input == input && feed.source == node;
  };
  const uint64_t length = plan.inputs[input].length;
  return std::ranges::any_of(plan.steps, [&](const PlanStep& step) {
    return step.ClipLength(length) == length &&
           ((step.node == node && HasBit(step.local_inputs, input)) ||
            std::ranges::any_of(step.feeds, is_its_feed));
  });
}

InputMatrix ComputeOutputCoefficients(const Plan& plan) {
  absl::InlinedVector<int, kStripeBlockCount> source_indexes;
  for (const PlanInput& input : plan.inputs) source_indexes.push_back(input.piece_index);
  InputMatrix matrix{};
  for (size_t row = 0; row < std::min(plan.outputs.size(), matrix.size()); ++row) {
    const int piece_index = plan.outputs[row].piece_index;
    switch (plan.kind) {
      case PlanKind::kEncode:
        matrix[row] = GetParityCoefficients(piece_index - kDataPieceCount);
        break;
      case PlanKind::kDecode:
        matrix[row] = GetDecodeCoefficients(source_indexes, piece_index).value();
        break;
      case PlanKind::kCopy:
        matrix[row] = {1};
        break;
      case PlanKind::kUpdate:
        std::ranges::transform(source_indexes, matrix[row].begin(), [&](int index) {
          return index < kDataPieceCount ? GetParityCoefficients(static_cast<int>(row))[index]
                                         : static_cast<uint8_t>(index == piece_index);
        });
        break;
    }
  }
  return matrix;
}

PlanShape GetPlanShape(const Plan& plan) {
  PlanShape shape{.hop_count = static_cast<int>(plan.steps.size())};
  for (const PlanStep& step : plan.steps) {
    if (step.partials.empty()) ++shape.chain_count;
    shape.feed_count += static_cast<int>(step.feeds.size());
    for (const Partial& partial : step.partials) {
      shape.is_recombined |= partial.matrix != kIdentityMatrix;
    }
  }
  return shape;
}

std::string FormatPlan(const Plan& plan, const Topology& topology) {
  std::string text;
  for (size_t index = 0; index < plan.steps.size(); ++index) {
    absl::StrAppendFormat(&text, "step %d: %s\n", index, FormatStep(plan.steps[index], topology));
  }
  text += "outputs:";
  for (const PlanOutput& output : plan.outputs) text += " " + topology.node(output.node).name;
  if (!plan.kept.empty()) text += "\nkept:";
  for (const KeptReplica& kept : plan.kept) {
    text += " " + topology.node(kept.node).name;
    if (kept.is_move()) text += "<-" + topology.node(kept.move_source).name;
  }
  return text + "\n";
}

}  // namespace stripeline
