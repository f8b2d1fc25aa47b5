#pragma once

#include <cstdint>

#include "benchmarks/metalog_benchmark/records.h"
#include "config/cluster_config.h"

namespace stripeline {

// The clients of one operation, over all gateways. Each has one request in flight.
struct ClientOptions {
  uint64_t client_count = 0;
  double per_s = 0;  // If not 0, requests are due at this rate, and timed from then.
};

struct TrafficOptions {
  RecordCounts counts;  // Of the objects that LoadRecords or `is_fill` has stored.
  uint64_t gateway_count = 60;
  uint64_t thread_count = 4;
  double seconds = 10;
  double report_seconds = 60;
  double zipf_exponent = 0.8;
  bool is_fill = false;   // The PUTs store the objects of `counts`, and then end.
  ClientOptions gets;     // Of the stored objects with an even index.
  ClientOptions puts;     // Of new random keys. One in 100 is read back.
  ClientOptions deletes;  // Of 1,000 random stored objects with an odd index.
  ClientOptions lists;    // Of 1,000 keys.
};

// Sends the metadata calls of S3 traffic from stub gateways to a cluster with at least three nodes
// and no archiver, and checks every answer. Prints the rates and latencies as a JSON line every
// `report_seconds` and at the end.
absl::Status MeasureTraffic(const ClusterConfig& config, const TrafficOptions& options);

}  // namespace stripeline
