#pragma once

#include "proto/meta.pb.h"
#include "topology/topology.h"

namespace stripeline {

// Returns the serving disks of `load`. A disk that has not been measured yet counts as the mean of
// the others.
inline NodeDisks SumServingDisks(const proto::NodeLoad& load) {
  double serving_count = 0;
  double known_count = 0;
  NodeDisks sum{.rate = 0};
  for (const proto::DiskLoad& disk : load.disks()) {
    if (disk.state() != proto::DISK_SERVING) continue;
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
