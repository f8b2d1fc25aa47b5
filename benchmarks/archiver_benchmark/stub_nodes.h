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
  // lists its copies, as a restarted node does.
  bool is_restart = false;
};

// Every stub stores zeros, whose fingerprint is zero, so the commit's parity check passes.
std::string GetStubFingerprint();

// Each stub listens on its own address in 127.200.0.0/16.
proto::NodeDeclaration DeclareStub(const ClusterConfig& config, NodeId node);

// Forks processes that run the stubs until this process ends. A stub registers, sends the
// heartbeats of a node, and answers each task after the time that its flows take at their granted
// rates. It stores and transfers nothing.
absl::Status StartStubNodes(const ClusterConfig& config, const StubOptions& options);

// Returns once the stubs have reconciled.
Task<absl::Status> WaitForStubNodes(ClusterViewWatcher& watcher, StubOptions options);

// Exits without unwinding, because tasks are still pending.
[[noreturn]] void ExitWith(const absl::Status& status);

}  // namespace stripeline::benchmarks
