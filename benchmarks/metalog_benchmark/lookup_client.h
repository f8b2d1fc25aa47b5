#pragma once

#include <cstdint>

#include "config/cluster_config.h"

namespace stripeline {

struct LookupOptions {
  uint64_t record_count = 0;
  uint64_t blocks_per_request = 1;
  uint64_t client_count = 512;
  uint64_t seconds = 5;
};

// Sends linearizable LookupBlocks requests for uniformly chosen records to the replica at
// `address`, checks every answer and prints the request rate and latency as JSON.
absl::Status MeasureLookups(const ClusterConfig& config, const Address& address,
                            const LookupOptions& options);

}  // namespace stripeline
