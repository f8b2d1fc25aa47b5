#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/node_client.h"
#include "gateway/storage/cluster_monitor.h"
#include "proto/node.pb.h"

namespace stripeline::gateway {

// The connections of a gateway process to the nodes. Each belongs to one worker's event loop,
// which encrypts, decrypts and verifies for the others. Reads and writes use separate connections,
// so that a read never queues behind a write's payload. See journal/gateway-shared-state.md.
//
// A gateway without requests opens none. One with requests also connects to the other live nodes in
// the background, because a TLS handshake takes several times as long as a read.
//
// The methods are for the workers' loops, and the pool must outlive those.
class NodePool {
 public:
  NodePool(const ClusterMonitor& cluster, const std::vector<Executor>& workers,
           const TlsContext& tls);
  ~NodePool();

  // As ReadPieceRange, called by the worker `worker_index`. The timeout is extended while the
  // response is arriving. A long read with `should_spread` goes to the workers in turn. The task
  // must be awaited.
  Task<absl::StatusOr<PieceBytes>> Read(size_t worker_index, NodeId node, PieceRange range,
                                        Duration timeout, bool should_spread);

  // The calls of one loop to one node are sent in order. Fails before its timeout if `node` stops
  // sending heartbeats. With `worker_index`, the caller's, a small cluster saves the thread change.
  Task<absl::StatusOr<proto::AppendPieceResponse>> Append(NodeId node,
                                                          proto::AppendPieceRequest request,
                                                          ByteBuffer bytes,
                                                          std::optional<size_t> worker_index);

  // Returns when bytes of a read last arrived from `node`, up to 100 ms too early.
  TimePoint GetReceiveTime(NodeId node) const;

 private:
  class Shard;

  // Returns how many workers have a read connection to one node.
  size_t GetLaneCount(const ClusterState& cluster) const;
  // Returns the rank of a worker among those that may connect to `node`.
  size_t GetLane(size_t worker_index, NodeId node) const;
  void RecordUse();
  void RecordReceiveTime(NodeId node, TimePoint time);

  const ClusterMonitor& cluster_;
  std::vector<std::unique_ptr<Shard>> shards_;  // By worker index.
  std::atomic<size_t> next_lane_ = 0;
  std::atomic<TimePoint> next_extension_time_ = TimePoint::min();
  mutable std::mutex mutex_;  // Guards `receive_times_`.
  absl::flat_hash_map<NodeId, TimePoint> receive_times_;
};

}  // namespace stripeline::gateway
