#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"

namespace stripeline::benchmarks {

inline constexpr const char* kColdBucket = "cold";
inline constexpr const char* kHotBucket = "hot";
inline constexpr uint64_t kBlockBytes = 64 * kMiB;
inline constexpr uint32_t kBlocksPerColdObject = 100;

std::string GetColdObjectKey(uint64_t object_index);

// Writes the stub nodes, both buckets and `block_count` cold blocks with their objects and indexes
// into the databases of the first metadata member and of the others on its machine. The rest catch
// up when they start. All members must have been started once and stopped. `block_count` is a
// multiple of kBlocksPerColdObject.
absl::Status LoadMetadata(const ClusterConfig& config, uint32_t node_count, uint32_t block_count);

}  // namespace stripeline::benchmarks
