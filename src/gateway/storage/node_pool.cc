#include "gateway/storage/node_pool.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <map>
#include <utility>

#include "net/run_on_executor.h"

namespace stripeline::gateway {
namespace {

// A cluster with fewer nodes gets several read connections to each, up to one for each worker. One
// thread then does not limit a node, and fewer reads change threads.
constexpr size_t kMinReadConnectionCount = 128;
// A read of this size goes to another worker if that has under half as many bytes pending, so that
// one stream uses several cores.
constexpr uint64_t kMinSpreadReadBytes = 512 * kKiB;
// Covers a full transfer window on a slow link and the sync of a large block.
constexpr Duration kAppendTimeout = 30s;
// After this time without a call, a write connection closes and background connecting stops.
constexpr Duration kIdleTimeout = 1min;
constexpr Duration kMaintenanceInterval = 100ms;
// For the whole process. Their handshakes take about a quarter of a core.
constexpr size_t kPreconnectsPerInterval = 32;
// Limits the attempts to connect to a live node that this gateway cannot reach.
constexpr Duration kMinPreconnectPassInterval = 500ms;

absl::Status MakeUnknownNodeError(NodeId node) {
  return absl::UnavailableError(absl::StrCat("the cluster view lacks node_id=", node));
}

}  // namespace

// The connections of one worker. Used only from its event loop.
class NodePool::Shard {
 public:
  Shard(NodePool& pool, size_t index, const Executor& executor, const TlsContext& tls)
      : pool_(pool),
        index_(index),
        executor_(executor),
        read_client_(executor, tls),
        write_client_(executor, tls) {}

  const Executor& executor() const { return executor_; }

  Task<absl::StatusOr<PieceBytes>> Read(NodeId node, Address address, PieceRange range,
                                        Duration timeout) {
    pool_.RecordUse();
    Peer& peer = read_peers_[node];
    peer.address = address;
    ++peer.pending_count;
    absl::StatusOr<PieceBytes> bytes = co_await ReadPieceRange(
        read_client_, std::move(address), range, {.timeout = timeout, .extends_timeout = true});
    --peer.pending_count;
    pending_read_bytes -= range.length;
    if (bytes.ok()) pool_.RecordReceiveTime(node, Clock::now());
    co_return bytes;
  }

  Task<absl::StatusOr<proto::AppendPieceResponse>> Append(NodeId node,
                                                          proto::AppendPieceRequest request,
                                                          ByteBuffer bytes) {
    if (!GetCluster().IsNodeKnown(node)) co_return MakeUnknownNodeError(node);
    pool_.RecordUse();
    Peer& peer = write_peers_[node];
    if (Address address = GetCluster().GetAddress(node); address != peer.address) {
      write_client_.Disconnect(std::exchange(peer.address, std::move(address)));
    }
    ++peer.pending_count;
    auto response = co_await write_client_.Call<proto::AppendPieceResponse>(
        peer.address, std::move(request), {.timeout = kAppendTimeout, .payload = bytes});
    --peer.pending_count;
    peer.last_use_time = Clock::now();
    co_return response;
  }

  void ExtendMaintenance() {
    maintenance_end_time_ = Clock::now() + kIdleTimeout;
    if (!std::exchange(is_maintaining_, true)) Spawn(executor_, MaintainConnections());
  }

  std::atomic<uint64_t> pending_read_bytes = 0;  // For any thread.

 private:
  // A node with recent calls. It stays in its map while a call is pending.
  struct Peer {
    Address address;
    int pending_count = 0;
    TimePoint last_use_time;
  };

  const ClusterState& GetCluster() const { return pool_.cluster_.GetState(index_); }

  Task<void> MaintainConnections() {
    while (Clock::now() < maintenance_end_time_ || !read_peers_.empty() || !write_peers_.empty()) {
      PublishReceiveTimes();
      CloseWriteConnections();
      PreconnectNextNodes();
      co_await Sleep(kMaintenanceInterval);
    }
    is_maintaining_ = false;
  }

  void PublishReceiveTimes() {
    std::erase_if(read_peers_, [&](const auto& entry) {
      const auto& [node, peer] = entry;
      pool_.RecordReceiveTime(node, read_client_.GetReceiveTime(peer.address));
      return peer.pending_count == 0;
    });
  }

  // Also fails the appends that are pending on dead nodes.
  void CloseWriteConnections() {
    const TimePoint idle_cutoff = Clock::now() - kIdleTimeout;
    std::erase_if(write_peers_, [&](const auto& entry) {
      const auto& [node, peer] = entry;
      const bool is_idle = peer.pending_count == 0 && peer.last_use_time < idle_cutoff;
      if (is_idle || !GetCluster().IsNodeAlive(node)) write_client_.Disconnect(peer.address);
      return is_idle;
    });
  }

  void PreconnectNextNodes() {
    const ClusterState& cluster = GetCluster();
    if (next_node_ >= cluster.topology().node_count()) {
      if (Clock::now() - pass_start_time_ < kMinPreconnectPassInterval) return;
      pass_start_time_ = Clock::now();
      next_node_ = 0;
    }
    const size_t lane_count = pool_.GetLaneCount(cluster);
    size_t remaining_count = std::max<size_t>(1, kPreconnectsPerInterval / pool_.shards_.size());
    for (; remaining_count > 0 && cluster.IsNodeKnown(next_node_); ++next_node_) {
      if (pool_.GetLane(index_, next_node_) >= lane_count || !cluster.IsNodeAlive(next_node_))
        continue;
      read_client_.Preconnect(cluster.GetAddress(next_node_));
      --remaining_count;
    }
  }

  NodePool& pool_;
  const size_t index_;
  const Executor executor_;
  RpcClient read_client_;
  RpcClient write_client_;
  std::map<NodeId, Peer> read_peers_;
  std::map<NodeId, Peer> write_peers_;
  TimePoint maintenance_end_time_;
  bool is_maintaining_ = false;
  NodeId next_node_ = 0;  // To preconnect.
  TimePoint pass_start_time_;
};

NodePool::NodePool(const ClusterMonitor& cluster, const std::vector<Executor>& workers,
                   const TlsContext& tls)
    : cluster_(cluster) {
  for (const Executor& executor : workers) {
    shards_.push_back(std::make_unique<Shard>(*this, shards_.size(), executor, tls));
  }
}

NodePool::~NodePool() = default;

Task<absl::StatusOr<PieceBytes>> NodePool::Read(size_t worker_index, NodeId node, PieceRange range,
                                                Duration timeout, bool should_spread) {
  const ClusterState& cluster = cluster_.GetState(worker_index);
  const size_t lane_count = GetLaneCount(cluster);
  size_t shard_index = (node + (GetLane(worker_index, node) % lane_count)) % shards_.size();
  if (range.length >= kMinSpreadReadBytes) {
    const size_t other_index = (node + (next_lane_++ % lane_count)) % shards_.size();
    if (should_spread ||
        shards_[shard_index]->pending_read_bytes > 2 * shards_[other_index]->pending_read_bytes) {
      shard_index = other_index;
    }
  }
  Shard& shard = *shards_[shard_index];
  shard.pending_read_bytes += range.length;
  auto read = shard.Read(node, cluster.GetAddress(node), range, timeout);
  if (shard_index == worker_index) return read;
  return RunOnExecutor(shard.executor(), std::move(read));
}

Task<absl::StatusOr<proto::AppendPieceResponse>> NodePool::Append(
    NodeId node, proto::AppendPieceRequest request, ByteBuffer bytes,
    std::optional<size_t> worker_index) {
  const bool is_local =
      worker_index && GetLaneCount(cluster_.GetState(*worker_index)) == shards_.size();
  Shard& shard = *shards_[is_local ? *worker_index : node % shards_.size()];
  return RunOnExecutor(shard.executor(), shard.Append(node, std::move(request), std::move(bytes)));
}

TimePoint NodePool::GetReceiveTime(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = receive_times_.find(node);
  return entry == receive_times_.end() ? TimePoint() : entry->second;
}

size_t NodePool::GetLaneCount(const ClusterState& cluster) const {
  const size_t node_count = std::max<size_t>(1, cluster.topology().node_count());
  return std::clamp<size_t>(kMinReadConnectionCount / node_count, 1, shards_.size());
}

size_t NodePool::GetLane(size_t worker_index, NodeId node) const {
  return (worker_index + shards_.size() - (node % shards_.size())) % shards_.size();
}

void NodePool::RecordUse() {
  const TimePoint now = Clock::now();
  if (now < next_extension_time_.load()) return;
  next_extension_time_ = now + (kIdleTimeout / 2);
  for (const auto& shard : shards_) {
    asio::post(shard->executor(), [&shard] { shard->ExtendMaintenance(); });
  }
}

void NodePool::RecordReceiveTime(NodeId node, TimePoint time) {
  const std::scoped_lock lock(mutex_);
  TimePoint& stored = receive_times_[node];
  stored = std::max(stored, time);
}

}  // namespace stripeline::gateway
