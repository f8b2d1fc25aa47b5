#pragma once

#include "proto/meta.pb.h"
#include "topology/topology.h"

namespace stripeline {

// Returns the serving disks of `load` but `excluded`. A disk that has not been measured yet counts
// as the mean of the others.
inline NodeDisks SumServingDisks(const proto::NodeLoad& load, const DiskMask& excluded) {
  double serving_count = 0;
  double known_count = 0;
  NodeDisks sum{.rate = 0};
  for (int index = 0; index < std::min<int>(load.disks_size(), kAnyDisk); ++index) {
    const proto::DiskLoad& disk = load.disks(index);
    if (disk.state() != proto::DISK_SERVING || excluded[index]) continue;
    ++serving_count;
    if (!(disk.bytes_per_second() > 0)) continue;
    ++known_count;
    sum.rate += disk.bytes_per_second();
    sum.access_bytes += double{disk.access_seconds()} * disk.bytes_per_second();
  }
  if (known_count == 0) return {};
  return {.rate = sum.rate * serving_count / known_count,
          .access_bytes = sum.access_bytes / known_count};
}

}  // namespace stripeline
