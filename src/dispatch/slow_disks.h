#pragma once

#include <vector>

#include "proto/meta.pb.h"
#include "topology/topology.h"

namespace stripeline {

struct SlowDisks {
  DiskMask disks;
  bool is_whole_node = false;  // It has no other serving disk.
};

// Returns, by NodeId, the serving disks that are several times slower than nine in ten of the
// cluster's. Returns none if stripes might not fit without them. See journal/disk-health.md.
std::vector<SlowDisks> FindSlowDisks(const proto::ClusterView& view, const Topology& topology);

}  // namespace stripeline
