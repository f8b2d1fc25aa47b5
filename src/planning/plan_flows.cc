#include "planning/plan_flows.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <bit>
#include <span>

#include "planning/flow_pace.h"

namespace stripeline {
namespace {

// Calls `visit(RowMask)` with the sender's rows in each flow of `partial`.
template <typename Visitor>
void VisitPartialRows(const PlanStep& sender, const Partial& partial, const PlanStep& receiver,
                      const Visitor& visit) {
  if (sender.rows == receiver.rows && partial.matrix == kIdentityMatrix) {
    visit(sender.rows);
    return;
  }
  for (size_t column = 0; column < kStripeParityCount; ++column) {
    bool is_used = false;
    for (size_t row = 0; row < kStripeParityCount; ++row) {
      is_used |= HasBit(receiver.rows, row) && partial.matrix[row][column] != 0;
    }
    if (is_used && HasBit(sender.rows, column)) visit(1U << column);
  }
}

// Calls `visit(Flow)` for each transfer of the steps, including empty ones and those to self.
template <typename Visitor>
void VisitStepTransfers(const Plan& plan, const Visitor& visit) {
  absl::FixedArray<uint64_t> row_lengths(plan.steps.size(), 0);
  for (size_t step_index = 0; step_index < plan.steps.size(); ++step_index) {
    const PlanStep& step = plan.steps[step_index];
    const auto emit = [&](FlowKind kind, size_t index, NodeId source, NodeId destination,
                          uint64_t row_length, RowMask rows = 1) {
      visit(Flow{.kind = kind,
                 .step = static_cast<uint8_t>(step_index),
                 .index = static_cast<uint8_t>(index),
                 .rows = rows,
                 .source = source,
                 .destination = destination,
                 .bytes = std::popcount(rows) * row_length});
    };
    uint64_t& length = row_lengths[step_index];
    for (const Partial& partial : step.partials) {
      const PlanStep& sender = plan.steps[partial.step];
      const uint64_t sent_length = row_lengths[partial.step];
      length = std::max(length, sent_length);
      VisitPartialRows(sender, partial, step, [&](RowMask rows) {
        emit(FlowKind::kPartial, partial.step, sender.node, step.node, sent_length, rows);
      });
    }
    for (uint32_t mask = step.GetFoldedInputs(); mask != 0; mask &= mask - 1) {
      length = std::max(length, step.ClipLength(plan.inputs[std::countr_zero(mask)].length));
    }
    for (const Feed& feed : step.feeds) {
      emit(FlowKind::kFeed, feed.input, feed.source, step.node,
           step.ClipLength(plan.inputs[feed.input].length));
    }
    for (size_t row = 0; row < plan.outputs.size(); ++row) {
      if (!HasBit(step.delivered_rows, row)) continue;
      const PlanOutput& output = plan.outputs[row];
      emit(FlowKind::kDelivery, row, step.node, output.node, step.ClipLength(output.length));
    }
  }
}

template <typename Visitor>
void VisitFlows(const Plan& plan, const Visitor& visit) {
  const auto visit_if_sent = [&](const Flow& flow) {
    if (flow.bytes > 0 && flow.source != flow.destination) visit(flow);
  };
  VisitStepTransfers(plan, visit_if_sent);
  for (size_t index = 0; index < plan.kept.size(); ++index) {
    if (!plan.kept[index].is_move()) continue;
    visit_if_sent({.kind = FlowKind::kMove,
                   .index = static_cast<uint8_t>(index),
                   .source = plan.kept[index].move_source,
                   .destination = plan.kept[index].node,
                   .bytes = plan.inputs[index].length});
  }
}

// Creating, syncing and renaming a file.
constexpr int kAccessesPerNewCopy = 3;
// Deleting a block's spare replicas. They are charged to the kept replica's node, which gives the
// right total and keeps their nodes out of the plan.
constexpr int kAccessesPerReclaim = kReplicaCount - 1;

// Calls `visit(NodeId, bytes, further accesses)` for each read and write.
template <typename Visitor>
void VisitDiskAccesses(const Plan& plan, const Visitor& visit) {
  for (const PlanStep& step : plan.steps) {
    for (uint32_t mask = step.local_inputs; mask != 0; mask &= mask - 1) {
      visit(step.node, step.ClipLength(plan.inputs[std::countr_zero(mask)].length), 0);
    }
    for (const Feed& feed : step.feeds) {
      visit(feed.source, step.ClipLength(plan.inputs[feed.input].length), 0);
    }
  }
  const auto visit_new_copy = [&](NodeId node, uint64_t length) {
    visit(node, length, kAccessesPerNewCopy);
    visit(node, length, 0);
  };
  for (const PlanOutput& output : plan.outputs) visit_new_copy(output.node, output.length);
  for (size_t index = 0; index < plan.kept.size(); ++index) {
    const KeptReplica& kept = plan.kept[index];
    const uint64_t length = plan.inputs[index].length;
    const NodeId reader = kept.is_move() ? kept.move_source : kept.node;
    const bool is_folded = !kept.is_move() && IsReadInFull(plan, index, reader);
    visit(reader, is_folded ? 0 : length, kAccessesPerReclaim);
    if (kept.is_move()) visit_new_copy(kept.node, length);
  }
}

// Enough for a usual plan without reallocation.
constexpr size_t kUsualFlowCount = 24;
constexpr size_t kUsualLinkUseCount = 96;

std::vector<LinkBytes> SumLinkBytes(const Plan& plan, std::span<const Flow> flows,
                                    const Topology& topology) {
  std::vector<LinkBytes> loads;
  loads.reserve(kUsualLinkUseCount);
  for (const Flow& flow : flows) {
    topology.VisitPath(flow.source, flow.destination,
                       [&](LinkId link) { loads.push_back({.link = link, .bytes = flow.bytes}); });
  }
  VisitDiskAccesses(plan, [&](NodeId node, uint64_t bytes, int access_count) {
    if (const uint64_t load = topology.GetDiskLoad(node, bytes, access_count); load > 0) {
      loads.push_back({.link = GetDiskLink(node), .bytes = load});
    }
  });
  std::ranges::sort(loads, {}, &LinkBytes::link);
  size_t count = 0;
  for (const LinkBytes& load : loads) {
    if (count > 0 && loads[count - 1].link == load.link) {
      loads[count - 1].bytes += load.bytes;
    } else {
      loads[count++] = load;
    }
  }
  loads.resize(count);
  return loads;
}

}  // namespace

std::vector<Flow> ListFlows(const Plan& plan) {
  std::vector<Flow> flows;
  flows.reserve(kUsualFlowCount);
  VisitFlows(plan, [&](const Flow& flow) { flows.push_back(flow); });
  return flows;
}

std::vector<LinkBytes> ComputeLinkBytes(const Plan& plan, const Topology& topology) {
  return SumLinkBytes(plan, ListFlows(plan), topology);
}

std::vector<LinkBytes> ComputeGrantedLinkBytes(const Plan& plan, const Topology& topology) {
  const std::vector<Flow> flows = ListFlows(plan);
  std::vector<Flow> granted_flows = flows;
  for (Flow& flow : granted_flows) {
    const double factor =
        GetFlowReleaseFraction(plan, flows, flow) / GetFlowTimeFraction(plan, flow);
    flow.bytes = static_cast<uint64_t>(factor * static_cast<double>(flow.bytes));
  }
  return SumLinkBytes(plan, granted_flows, topology);
}

uint64_t ComputeDiskReadBytes(const Plan& plan) {
  uint64_t read_bytes = 0;
  VisitDiskAccesses(plan, [&](NodeId, uint64_t bytes, int access_count) {
    if (access_count != kAccessesPerNewCopy) read_bytes += bytes;
  });
  return read_bytes;
}

uint64_t ComputeCrossRackBytes(const Plan& plan, const Topology& topology) {
  uint64_t bytes = 0;
  VisitFlows(plan, [&](const Flow& flow) {
    if (topology.rack_of(flow.source) != topology.rack_of(flow.destination)) bytes += flow.bytes;
  });
  return bytes;
}

}  // namespace stripeline
