#pragma once

#include <prometheus/registry.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "net/async.h"
#include "net/tls.h"
#include "node/disk_set.h"
#include "node/heartbeat_history.h"
#include "node/node_metrics.h"
#include "node/node_options.h"
#include "node/read_backlog.h"
#include "pacing/grant_holder.h"

namespace stripeline {

// A node has separate event loops, so that no customer read waits for a handshake or a flow's
// encryption. None touches the disk. Tests may pass one loop as both of the first two.
struct NodeExecutors {
  Executor customer;  // The customer port, and the calls to `meta` and the archiver.
  Executor task;      // The archival and repair ports, tasks and flows.
  // Behind a fast link, these share the customer port's connections and serve their reads.
  std::vector<Executor> connections;
  // And these run tasks, while the flows need more than one core.
  std::vector<Executor> extra_tasks;
};

// What the parts of a node share. Thread-safe unless noted.
struct NodeContext {
  NodeContext(NodeExecutors node_executors, TlsContext tls_context, const NodeOptions& node_options,
              DiskSet& disk_set, prometheus::Registry& registry);

  const NodeExecutors executors;
  const TlsContext tls;
  const NodeOptions options;
  DiskSet& disks;
  const NodeMetrics metrics;

  // Assigned by `meta`.
  std::atomic<NodeId> node_id = 0;
  std::atomic<uint64_t> incarnation = 0;
  std::atomic<uint64_t> latest_epoch = 0;  // Of the archivers' lease, whether or not it is held.
  GrantHolder grants;
  ReadBacklog read_backlog;
  HeartbeatHistory heartbeats;
};

}  // namespace stripeline
