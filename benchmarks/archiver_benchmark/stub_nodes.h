#pragma once

#include <cstdint>
#include <string>

#include "config/cluster_config.h"
#include "net/task.h"

namespace stripeline::benchmarks {

struct StubOptions {
  int node_count = 10'000;
  int nodes_per_rack = 40;
  double node_rate = 25'000 * kBytesPerMegabit;
  double uplink_rate = 40'000 * kBytesPerMegabit;
  // Each stub listens on its own address in 127.<network>.0.0/16.
  int network = 200;
  int process_count = 6;
};

// Every stub stores zeros, whose fingerprint is zero, so the commit's parity check passes.
std::string GetStubFingerprint();

// Runs the stubs whose index modulo `process_count` is `process_index`. A stub registers, sends the
// heartbeats of a node, and answers each task after the time that its flows take at their granted
// rates. It stores and transfers nothing. Returns only on an error.
Task<absl::Status> RunStubNodes(const ClusterConfig& config, StubOptions options,
                                int process_index);

}  // namespace stripeline::benchmarks
