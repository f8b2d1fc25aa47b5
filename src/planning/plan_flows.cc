#include "planning/plan_flows.h"

#include <algorithm>
#include <bit>
#include <span>

#include "planning/flow_pace.h"

namespace stripeline {
namespace {

// Calls `visit(Flow)` for each transfer of one chain, including empty ones and those to self.
template <typename Visitor>
void VisitChainTransfers(const Plan& plan, size_t chain_index, const Visitor& visit) {
  const Chain& chain = plan.chains[chain_index];
  uint64_t folded_length = 0;
  for (size_t hop_index = 0; hop_index < chain.hops.size(); ++hop_index) {
    const Hop& hop = chain.hops[hop_index];
    const auto emit = [&](FlowKind kind, size_t index, NodeId source, NodeId destination,
                          uint64_t bytes) {
      visit(Flow{.kind = kind,
                 .chain = static_cast<uint8_t>(chain_index),
                 .hop = static_cast<uint8_t>(hop_index),
                 .index = static_cast<uint8_t>(index),
                 .source = source,
                 .destination = destination,
                 .bytes = bytes});
    };
    for (uint32_t mask = hop.local_inputs; mask != 0; mask &= mask - 1) {
      folded_length = std::max(folded_length, plan.inputs[std::countr_zero(mask)].length);
    }
    for (const Feed& feed : hop.feeds) {
      const uint64_t length = plan.inputs[feed.input].length;
      folded_length = std::max(folded_length, length);
      emit(FlowKind::kFeed, feed.input, feed.source, hop.node, chain.ClipLength(length));
    }
    if (hop_index + 1 < chain.hops.size()) {
      emit(FlowKind::kPartial, 0, hop.node, chain.hops[hop_index + 1].node,
           std::popcount(chain.rows) * chain.ClipLength(folded_length));
      continue;
    }
    for (size_t row = 0; row < plan.outputs.size(); ++row) {
      if (!HasBit(chain.rows, row)) continue;
      const PlanOutput& output = plan.outputs[row];
      emit(FlowKind::kDelivery, row, hop.node, output.node, chain.ClipLength(output.length));
    }
  }
}

template <typename Visitor>
void VisitFlows(const Plan& plan, const Visitor& visit) {
  const auto visit_if_sent = [&](const Flow& flow) {
    if (flow.bytes > 0 && flow.source != flow.destination) visit(flow);
  };
  for (size_t index = 0; index < plan.chains.size(); ++index) {
    VisitChainTransfers(plan, index, visit_if_sent);
  }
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
  for (const Chain& chain : plan.chains) {
    for (const Hop& hop : chain.hops) {
      for (uint32_t mask = hop.local_inputs; mask != 0; mask &= mask - 1) {
        visit(hop.node, chain.ClipLength(plan.inputs[std::countr_zero(mask)].length), 0);
      }
      for (const Feed& feed : hop.feeds) {
        visit(feed.source, chain.ClipLength(plan.inputs[feed.input].length), 0);
      }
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
