#include "sim/batch_bounds.h"

#include "planning/bounds.h"

namespace stripeline {

absl::StatusOr<BatchBounds> ComputeBatchBounds(const Topology& topology,
                                               std::span<const Block> blocks,
                                               const StripingOptions& striping) {
  BatchBounds bounds;
  for (const Block& block : blocks) bounds.bytes += block.length;
  bounds.disk_s = ComputeDiskBound(topology, bounds.bytes);
  if (striping.policy == StripePolicy::kLocality) {
    bounds.uplink_s = ComputeLocalityUplinkBound(topology, blocks);
    return bounds;
  }
  ASSIGN_OR_RETURN(const Striping fixed,
                   BuildStripes(topology, topology.GetLinkCaps(), blocks, striping));
  bounds.uplink_s = ComputeFixedStripeUplinkBound(topology, blocks, fixed.stripes);
  bounds.node_link_s = ComputeNodeLinkBound(topology, blocks, fixed.stripes);
  return bounds;
}

void AddTimeEstimate(uint64_t bytes, double seconds, proto::TimeEstimate& estimate) {
  estimate.set_bytes(estimate.bytes() + bytes);
  estimate.set_seconds(estimate.seconds() + seconds);
}

void AddBounds(const BatchBounds& bounds, proto::JobProfile& profile) {
  AddTimeEstimate(bounds.bytes, bounds.uplink_s, *profile.mutable_bound());
  AddTimeEstimate(bounds.bytes, bounds.disk_s, *profile.mutable_disk_bound());
}

}  // namespace stripeline
