#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/cluster_view.h"
#include "client/meta_client.h"
#include "client/node_client.h"
#include "gateway/metrics.h"
#include "gateway/options.h"
#include "gateway/storage/decode_limiter.h"
#include "gateway/storage/in_flight_limiter.h"
#include "gateway/storage/packer.h"
#include "gateway/storage/read_cost_model.h"
#include "gateway/storage/read_reporter.h"
#include "gateway/storage/slice_cache.h"
#include "gateway/storage/write_pool.h"
#include "net/async.h"
#include "net/rpc.h"
#include "packing/block_sizes.h"
#include "placement/placement.h"
#include "proto/node.pb.h"

namespace stripeline::gateway {

// What all event loops of a gateway share. Every member is thread-safe or constant.
struct SharedResources {
  const ClusterConfig& config;
  TlsContext cluster_tls;
  PlacementOptions placement;
  ReadOptions reads;
  GatewayMetrics metrics;
  ReadCostModel read_costs;
  DecodeLimiter decode_limiter;
  InFlightLimiter read_ahead_limiter{16 * kMiB, 500ms};
  InFlightLimiter hedge_limiter{8 * kMiB, 100ms};  // Also for decodes around a slow holder.
  SliceCache slice_cache;
  BlockingPool digest_pool;
  std::vector<Packer*> packers;  // One for each event loop. Constant once requests are served.
};

// Returns a location on `node` with a fresh copy ID.
proto::CopyLocation GenerateCopyLocation(NodeId node);

// One event loop's access to the cluster: `meta`, the nodes, and the memory budgets for transfers.
// It must outlive the event loop.
class Backend {
 public:
  Backend(const Executor& executor, SharedResources& shared, uint64_t buffer_memory_bytes);

  // Returns once the cluster view is loaded. Call it before anything else.
  Task<void> Start();

  const Executor& executor() const { return executor_; }
  const ClusterConfig& config() const { return shared_.config; }
  const ReadOptions& read_options() const { return shared_.reads; }
  GatewayMetrics& metrics() { return shared_.metrics; }
  BlockingPool& digest_pool() { return shared_.digest_pool; }
  SliceCache& slice_cache() { return shared_.slice_cache; }
  DecodeLimiter& decode_limiter() { return shared_.decode_limiter; }
  InFlightLimiter& read_ahead_limiter() { return shared_.read_ahead_limiter; }
  InFlightLimiter& hedge_limiter() { return shared_.hedge_limiter; }
  MetaClient& meta() { return meta_; }
  ReadReporter& reporter() { return reporter_; }
  Packer& packer() { return packer_; }
  WritePool& write_pool() { return write_pool_; }
  Semaphore& transfer_budget() { return transfer_budget_; }
  Semaphore& decode_budget() { return decode_budget_; }
  // Admits one decode at a time that needs a piece which is believed to be unreadable.
  Semaphore& speculative_decode_lock() { return speculative_decode_lock_; }

  // False for a node that registered after the last poll of the cluster view.
  bool IsNodeKnown(NodeId node) const { return node < cluster_.topology().node_count(); }

  bool CanRead(const proto::BlockCopy& copy) const;
  RackId GetRack(NodeId node) const { return cluster_.topology().rack_of(node); }
  ReadEstimate EstimateRead(const proto::BlockCopy& copy, uint64_t byte_count, TimePoint now);
  // Returns when this event loop last received bytes of a read from `node`.
  TimePoint GetReceiveTime(NodeId node) const;

  // Reads and verifies a range of one copy, and reports the copy if it is bad. The read counts as
  // load from this call on, so the task must be awaited. Its timeout exceeds `expected_time`,
  // and is extended while the response is arriving. `max_wait` is that of PieceRange.
  Task<absl::StatusOr<PieceBytes>> StartCopyRead(const std::string& block_id,
                                                 const proto::BlockCopy& copy, uint64_t offset,
                                                 uint64_t length, Duration expected_time,
                                                 Duration max_wait = {});

  // As Topology and ReplicaPlacer, but avoiding nodes on which a write has recently failed.
  // `failed_nodes` have failed earlier attempts of this write; see placement/failure_avoidance.h.
  bool CanStore(NodeId node, uint64_t length) const;
  Task<absl::StatusOr<ReplicaNodes>> ChooseReplicas(uint64_t seed, uint64_t length,
                                                    std::set<NodeId> failed_nodes);
  // Counts as such a failure.
  void AvoidNode(NodeId node) { write_failure_times_[node] = Clock::now(); }

  // Refreshes the cluster view first.
  Task<absl::StatusOr<bool>> AreDeletesFrozen();

  // Returns whether `meta` may refuse a copy of `block`, as of the last poll of the cluster view.
  bool HasStaleCopy(const proto::WrittenBlock& block) const;
  // Returns whether a copy of `block` is unavailable, or all are in maintenance.
  bool NeedsOtherHolders(const proto::WrittenBlock& block) const;
  // Returns how many copies of `block` are on dead nodes or failed disks, as of the same poll.
  int CountUnavailableCopies(const proto::WrittenBlock& block) const;
  Task<absl::Status> RefreshClusterView() { return cluster_.Refresh(); }

  // Returns how long `byte_count` bytes take to reach `node` over its idle links.
  Duration GetTransferTime(NodeId node, uint64_t byte_count) const;

  // For a cluster that holds `added_bytes` more than it does now.
  BlockSizes ChooseBlockSizes(uint64_t added_bytes) const;

  // Returns the packer that collects the parts of an upload. It may run on another event loop.
  Packer& GetUploadPacker(const std::string& upload_id);

  // Lists `copies` in the write `write_id`, which it opens or renews.
  Task<absl::Status> OpenCopies(WriteId write_id, std::vector<proto::CopyLocation> copies);

  // Fails before its timeout if `node` stops sending heartbeats.
  Task<absl::StatusOr<proto::AppendPieceResponse>> AppendToCopy(NodeId node,
                                                                proto::AppendPieceRequest request,
                                                                SharedBytes bytes);

 private:
  size_t CountAliveNodes() const;
  const ReplicaPlacer& GetPlacer();
  Task<absl::Status> WaitForEligibleNodes(uint64_t seed, uint64_t length);
  std::vector<NodeId> ListRecentlyFailedNodes();
  ReadTarget GetReadTarget(const proto::BlockCopy& copy) const;
  Task<absl::StatusOr<PieceBytes>> ReadCopy(ReadCostModel::Ticket ticket, proto::BlockCopy copy,
                                            PieceRange range, Duration timeout);
  Task<void> MaintainConnections();

  const Executor executor_;
  SharedResources& shared_;
  MetaClient meta_;
  ClusterViewWatcher cluster_;
  ReadReporter reporter_;
  WritePool write_pool_{*this};
  Packer packer_{*this};
  // Separate connections, so that a read never queues behind a write's payload.
  RpcClient read_client_;
  RpcClient write_client_;
  Semaphore transfer_budget_;
  Semaphore decode_budget_;
  Semaphore speculative_decode_lock_{1};
  std::optional<ReplicaPlacer> placer_;
  uint64_t placer_topology_version_ = 0;
  absl::flat_hash_map<NodeId, TimePoint> write_failure_times_;
};

}  // namespace stripeline::gateway
