#pragma once

#include <string>

#include "client/cluster_view.h"
#include "config/cluster_config.h"
#include "net/task.h"

namespace stripeline::benchmarks {

struct StubOptions {
  NodeId begin_node = 0;
  NodeId end_node = 0;
  // If set, all stubs start at once, and each opens its own connections to the metadata service and
  // lists the copies whose digests differ, as a restarted node does.
  bool is_restart = false;
  int differing_prefix_count = 0;
  double orphan_fraction = 0;  // See stub_files.h.
  int process_count = 6;       // Each stub needs up to ten file descriptors.
};

// Every stub stores zeros, whose fingerprint is zero, so the commit's parity check passes.
std::string GetStubFingerprint();

inline constexpr NodeId kStubsPerRack = 40;

// The racks of the stubs. Nodes have 25 Gb/s. The last racks may have 1 Gb/s on all links.
struct StubRacks {
  uint32_t node_count = 10'000;
  double uplink_mbit_s = 40'000;
  uint32_t slow_rack_count = 0;

  RackId GetFastRackCount() const { return (node_count / kStubsPerRack) - slow_rack_count; }
};

// Each stub listens on its own address in 127.200.0.0/16.
proto::NodeDeclaration DeclareStub(const ClusterConfig& config, const StubRacks& racks,
                                   NodeId node);

// Forks processes that run the stubs until this process ends. A stub registers, sends the
// heartbeats of a node, and answers each task after the time that its flows take at their granted
// rates. It stores and transfers nothing.
absl::Status StartStubNodes(const ClusterConfig& config, const StubOptions& options);

// Returns once the stubs have reconciled. They must not have been running before.
Task<absl::Status> WaitForStubNodes(ClusterViewWatcher& watcher, StubOptions options);

// Exits without unwinding, because tasks are still pending.
[[noreturn]] void ExitWith(const absl::Status& status);

}  // namespace stripeline::benchmarks
