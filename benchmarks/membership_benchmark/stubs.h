#pragma once

#include <atomic>
#include <utility>

#include "base/ids.h"
#include "client/meta_client.h"
#include "config/cluster_config.h"
#include "net/async.h"
#include "net/certificates.h"

namespace stripeline::benchmarks {

struct StubOptions {
  int node_count = 2400;
  bool is_busy = false;
};

// Nodes that only register and send heartbeats, in child processes that end with this one.
class StubNodes {
 public:
  StubNodes(const ClusterConfig& config, StubOptions options)
      : config_(config), options_(options) {}

  // Returns once all have registered.
  Task<absl::Status> Start();

  // Returns the node's ID and the time of its last heartbeat.
  Task<std::pair<NodeId, TimePoint>> StopFirstNode();

  uint64_t heartbeat_count() const { return shared_->heartbeat_count; }

 private:
  // In memory that all the processes share.
  struct SharedState {
    std::atomic<int> registered_count = 0;
    std::atomic<bool> has_failed = false;
    std::atomic<uint64_t> heartbeat_count = 0;
    std::atomic<bool> must_first_node_stop = false;
    std::atomic<NodeId> first_node_id = 0;
    std::atomic<TimePoint> first_node_stop_time;
  };

  Task<void> StartNodes(int process_index);
  Task<absl::Status> RunNode(int index, Semaphore::Permit registration_permit);

  const ClusterConfig& config_;
  const StubOptions options_;
  KeyPair authority_;
  SharedState* shared_ = nullptr;
};

// Polls as `thread_count` gateway threads of version 0.2.1 do, until the process exits.
void StartPreviousReleasePolls(const ClusterConfig& config, const TlsContext& tls,
                               int thread_count);

}  // namespace stripeline::benchmarks
