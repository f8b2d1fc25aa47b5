#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "gateway/storage/copy_reader.h"
#include "gateway/storage/shared_resources.h"
#include "gateway/storage/write_rate_table.h"
#include "packing/block_sizes.h"

namespace stripeline::gateway {

// What the requests of one worker use to reach the cluster: the worker's own clients and memory
// budgets, and the resources of the process. It must outlive the worker's event loop.
class Backend {
 public:
  // The index after the last worker's stands for the main loop, which cannot read copies.
  Backend(SharedResources& shared, size_t worker_index, bool is_for_packer = false);
  ~Backend();

  const Executor& executor() const { return executor_; }
  // Valid until the caller suspends.
  const ClusterState& cluster() const { return shared_.cluster.GetState(worker_index_); }
  MetaGroups& meta() { return meta_; }
  CopyReader& copy_reader() { return copy_reader_; }
  Semaphore& transfer_budget() { return transfer_budget_; }
  Semaphore& decode_budget() { return decode_budget_; }
  // Admits one decode at a time that needs a piece which is believed to be unreadable.
  Semaphore& speculative_decode_lock() { return speculative_decode_lock_; }

  const ClusterConfig& config() const { return shared_.config; }
  Duration lifecycle_day() const { return shared_.options.lifecycle_day; }
  const ReadOptions& read_options() const { return shared_.options.reads; }
  GatewayMetrics& metrics() { return shared_.metrics; }
  ClusterMonitor& cluster_monitor() { return shared_.cluster; }
  GroupMonitor& group_monitor() { return shared_.group_monitor; }
  WritePool& write_pool() { return shared_.write_pool; }
  BacklogThrottle& backlog_throttle() { return shared_.backlog_throttle; }
  BucketCounter& bucket_counter() { return shared_.bucket_counter; }
  ReadReporter& reporter() { return shared_.reporter; }
  std::atomic<uint64_t>& uploading_bytes() { return shared_.uploading_bytes; }
  NodePool& nodes() { return shared_.nodes; }
  ReplicaChooser& replica_chooser() { return shared_.replica_chooser; }
  BlockingPool& compute_pool() { return shared_.compute_pool; }
  PopularityTable& popularity() { return shared_.popularity; }
  ReadCoalescer& read_coalescer() { return shared_.read_coalescer; }
  SliceCache& slice_cache() { return shared_.slice_cache; }
  LocationCache& location_cache() { return shared_.location_cache; }
  ForeignBlockCache& foreign_block_cache() { return shared_.foreign_block_cache; }
  DecodeLimiter& decode_limiter() { return shared_.decode_limiter; }
  InFlightLimiter& read_ahead_limiter() { return shared_.read_ahead_limiter; }
  InFlightLimiter& hedge_limiter() { return shared_.hedge_limiter; }

  // As meta().Call(request), but it may share an RPC with other lookups of the process, and it
  // asks the owner of a moved object's blocks.
  Task<absl::StatusOr<proto::LookupObjectResponse>> LookUpObject(
      proto::LookupObjectRequest request);

  // Returns the packer of the process, which makes the fewest blocks and transactions. A bucket
  // that would keep its thread busy gets one on this worker's loop. See journal/worker-packers.md.
  Packer& ChoosePacker(const proto::CommitWriteRequest& commit, uint64_t byte_count);

  // As NodePool::Append. Other workers encrypt a stream's bytes, but not those of a worker's
  // packer.
  Task<absl::StatusOr<proto::AppendPieceResponse>> AppendPiece(NodeId node,
                                                               proto::AppendPieceRequest request,
                                                               ByteBuffer bytes);

  // As Topology::CanStore, but false if a write to `node` has recently failed.
  bool CanStore(NodeId node, uint64_t length) const;

  // For a cluster that holds `added_bytes` more than it does now.
  BlockSizes ChooseBlockSizes(uint64_t added_bytes) const;

 private:
  SharedResources& shared_;
  const size_t worker_index_;
  const bool is_worker_packer_;
  const Executor executor_;
  MetaGroups meta_;
  ForeignBlockResolver foreign_blocks_{executor_, meta_, shared_.foreign_block_cache};
  CopyReader copy_reader_{shared_, worker_index_};
  Semaphore transfer_budget_;
  Semaphore decode_budget_;
  Semaphore speculative_decode_lock_{1};
  WriteRateTable<std::string> packing_rates_;
  std::unique_ptr<Packer> own_packer_;
};

}  // namespace stripeline::gateway
