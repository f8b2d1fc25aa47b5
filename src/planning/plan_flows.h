#pragma once

#include <cstdint>
#include <vector>

#include "planning/plan.h"
#include "topology/topology.h"

namespace stripeline {

enum class FlowKind : uint8_t {
  kFeed,      // Input `index` to `step`.
  kPartial,   // `rows` of step `index` to `step`.
  kDelivery,  // Output `index` from `step` to its node.
  kMove,      // The whole of input `index` to its kept node. `step` is zero.
};

// One stream of payload between two different nodes.
//
// A partial that is added unchanged is one flow. Otherwise each row that the receiver uses is a
// flow, since a node multiplies only inputs of one row. A row ends with the longest input that was
// folded into its step; the rest is zero and is not sent.
struct Flow {
  FlowKind kind = FlowKind::kFeed;
  uint8_t step = 0;
  uint8_t index = 0;
  RowMask rows = 1;  // Has one bit unless the kind is kPartial.
  NodeId source = kNoNode;
  NodeId destination = kNoNode;
  uint64_t bytes = 0;
};

// Returns whether `flow` enters or leaves `rack`.
inline bool CrossesUplink(const Topology& topology, const Flow& flow, RackId rack) {
  return (topology.rack_of(flow.source) == rack) != (topology.rack_of(flow.destination) == rack);
}

// Returns the flows of a valid plan: for each step its partials, feeds and deliveries; then the
// moves. Omits transfers of zero bytes and deliveries of a step to its own node.
std::vector<Flow> ListFlows(const Plan& plan);

// Returns the payload bytes of a valid plan on each link that it uses, in LinkId order. Disks
// count in Topology::GetDiskLoad(): the reads of folds, feeds and moves, the writes, and the
// verification of new copies and of kept replicas that are not read anyway.
std::vector<LinkBytes> ComputeLinkBytes(const Plan& plan, const Topology& topology);

// The same for the bytes that its grants could carry until they are released, which is more for a
// short flow whose sender has a longer one. See flow_pace.h.
std::vector<LinkBytes> ComputeGrantedLinkBytes(const Plan& plan, const Topology& topology);

// Returns the payload bytes that a valid plan reads from disks.
uint64_t ComputeDiskReadBytes(const Plan& plan);

// Returns the payload bytes that a valid plan sends between racks.
uint64_t ComputeCrossRackBytes(const Plan& plan, const Topology& topology);

}  // namespace stripeline
