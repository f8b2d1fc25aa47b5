#pragma once

#include <optional>
#include <span>

#include "base/status.h"
#include "proto/job_profile.pb.h"
#include "striping/stripe_policy.h"

namespace stripeline {

// See planning/bounds.h.
struct BatchBounds {
  uint64_t bytes = 0;
  double uplink_s = 0;
  double disk_s = 0;
  std::optional<double> node_link_s;  // If the stripes are fixed.
};

// The bounds follow the stripe policy, whatever a strategy makes of it. Returns the errors of
// BuildStripes().
absl::StatusOr<BatchBounds> ComputeBatchBounds(const Topology& topology,
                                               std::span<const Block> blocks,
                                               const StripingOptions& striping);

void AddTimeEstimate(uint64_t bytes, double seconds, proto::TimeEstimate& estimate);
void AddBounds(const BatchBounds& bounds, proto::JobProfile& profile);

}  // namespace stripeline
