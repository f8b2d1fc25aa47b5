#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "benchmarks/archiver_benchmark/stub_nodes.h"
#include "config/cluster_config.h"

namespace stripeline::benchmarks {

inline constexpr const char* kColdBucket = "cold";
inline constexpr const char* kHotBucket = "hot";
inline constexpr uint64_t kBlockBytes = 64 * kMiB;
inline constexpr uint32_t kBlocksPerColdObject = 100;

std::string GetColdObjectKey(uint64_t object_index);

struct LoadOptions {
  StubRacks racks;
  uint32_t block_count = 1'500'000;  // Cold and replicated. A multiple of kBlocksPerColdObject.
  // They have no objects. Each has its first rack's pieces in r1, so that a small load makes a
  // large loss.
  uint32_t stripe_count = 0;
  // The pieces in each rack of a stripe. A last single piece is in a slow rack, if there are any.
  std::vector<uint32_t> layout = {3, 3, 3, 3, 2};
  bool fills_first_node = false;  // Gives r0n0 as many pieces as a node of r1.
  // They share the bytes of the other objects, so such a load suits only fsck.
  uint64_t small_object_count = 0;
  bool has_digests = true;  // Otherwise the metas migrate the load, as one of version 0.2.1.
};

// Writes the stub nodes, both buckets, the blocks and the stripes with their indexes into the
// databases of each group's first member and of the others on its machine. The rest catch up when
// they start. All members must have been started once and stopped.
absl::Status LoadMetadata(const ClusterConfig& config, const LoadOptions& options);

}  // namespace stripeline::benchmarks
