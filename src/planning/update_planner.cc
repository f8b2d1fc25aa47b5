#include "planning/update_planner.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "planning/stripe_problem.h"

namespace stripeline {
namespace {

// Returns the node that receives the differences and sends a row to each parity, for the least
// time on uplinks.
NodeId ChooseEncoder(const std::array<StoredBlock, kStripeParityCount>& parities,
                     std::span<const SlotChange> changes, const Topology& topology) {
  std::vector<NodeId> nodes;
  nodes.reserve(parities.size() + changes.size());
  for (const StoredBlock& parity : parities) nodes.push_back(parity.node);
  for (const SlotChange& change : changes) nodes.push_back(change.old_block.node);
  const auto get_uplink_time = [&](NodeId encoder) {
    const RackId rack = topology.rack_of(encoder);
    const auto crossing_count = nodes.size() - CountNodesInRack(topology, nodes, rack);
    double time = static_cast<double>(crossing_count) / topology.rack(rack).uplink_rate;
    for (const NodeId node : nodes) {
      const RackId other_rack = topology.rack_of(node);
      if (other_rack != rack) time += 1 / topology.rack(other_rack).uplink_rate;
    }
    return time;
  };
  return std::ranges::min(nodes, {}, get_uplink_time);
}

void AddInput(const Plan& plan, size_t input, PlanStep& step) {
  if (const NodeId holder = plan.inputs[input].holders[0]; holder == step.node) {
    step.local_inputs |= 1U << input;
  } else {
    step.feeds.push_back({.input = static_cast<uint8_t>(input), .source = holder});
  }
}

// Adds the inputs `old_input` and `old_input + 1` to `encoder`. Those of another rack cross as
// their difference.
void AddChange(size_t old_input, const Topology& topology, Plan& plan, PlanStep& encoder) {
  const NodeId node = plan.inputs[old_input].holders[0];
  if (topology.rack_of(node) == topology.rack_of(encoder.node)) {
    AddInput(plan, old_input, encoder);
    AddInput(plan, old_input + 1, encoder);
    return;
  }
  Partial partial{.step = static_cast<uint8_t>(plan.steps.size()), .matrix = {}};
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    partial.matrix[row][0] = encoder.coefficients[row][old_input];
  }
  encoder.partials.push_back(partial);
  PlanStep difference{.node = node, .rows = 1, .end = encoder.end};
  for (const size_t input : {old_input, old_input + 1}) {
    difference.coefficients[0][input] = 1;
    AddInput(plan, input, difference);
  }
  plan.steps.push_back(std::move(difference));
}

}  // namespace

Plan PlanStripeUpdate(const std::array<StoredBlock, kStripeParityCount>& parities,
                      std::span<const SlotChange> changes, uint64_t new_length,
                      const Topology& topology) {
  STRIPELINE_CHECK(kStripeParityCount + (2 * changes.size()) <= kStripeBlockCount);
  Plan plan{.kind = PlanKind::kUpdate};
  const auto declare_input = [&](uint8_t piece_index, const StoredBlock& block) {
    plan.inputs.push_back({.piece_index = piece_index,
                           .length = block.length,
                           .holders = {block.node, kNoNode, kNoNode}});
  };
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    const auto piece_index = static_cast<uint8_t>(kStripeBlockCount + row);
    declare_input(piece_index, parities[row]);
    plan.outputs.push_back(
        {.piece_index = piece_index, .length = new_length, .node = parities[row].node});
  }
  for (const SlotChange& change : changes) {
    declare_input(change.piece_index, change.old_block);
    declare_input(change.piece_index, change.new_block);
  }

  PlanStep encoder{.node = ChooseEncoder(parities, changes, topology),
                   .rows = kAllRows,
                   .end = new_length,
                   .coefficients = ComputeOutputCoefficients(plan)};
  for (size_t input = kStripeParityCount; input < plan.inputs.size(); input += 2) {
    AddChange(input, topology, plan, encoder);
  }
  const auto encoder_index = static_cast<uint8_t>(plan.steps.size());
  plan.steps.push_back(encoder);
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    const auto row_mask = static_cast<RowMask>(1U << row);
    if (parities[row].node != encoder.node) {
      plan.steps.push_back({.node = parities[row].node,
                            .rows = row_mask,
                            .end = new_length,
                            .coefficients = encoder.coefficients,
                            .partials = {Partial{.step = encoder_index}}});
    }
    PlanStep& step =
        parities[row].node == encoder.node ? plan.steps[encoder_index] : plan.steps.back();
    step.delivered_rows = row_mask;
    AddInput(plan, row, step);
  }
  return plan;
}

}  // namespace stripeline
