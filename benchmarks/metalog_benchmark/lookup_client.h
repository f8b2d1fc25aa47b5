#pragma once

#include <cstdint>
#include <string>

#include "benchmarks/metalog_benchmark/records.h"

namespace stripeline {

struct LookupOptions {
  RecordCounts counts;
  std::string query = "blocks";      // Or "object" or "listing".
  uint64_t records_per_request = 1;  // Of "blocks" and "listing".
  uint64_t client_count = 512;
  double seconds = 5;
};

// Sends linearizable queries for uniformly chosen records to the replica at `address`, checks every
// answer and prints the request rate and latency as JSON.
absl::Status MeasureLookups(const ClusterConfig& config, const Address& address,
                            const LookupOptions& options);

}  // namespace stripeline
