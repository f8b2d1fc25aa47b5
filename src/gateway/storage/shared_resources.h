#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "client/meta_groups.h"
#include "gateway/metrics.h"
#include "gateway/options.h"
#include "gateway/storage/backlog_throttle.h"
#include "gateway/storage/bucket_counter.h"
#include "gateway/storage/cluster_monitor.h"
#include "gateway/storage/decode_limiter.h"
#include "gateway/storage/foreign_blocks.h"
#include "gateway/storage/group_monitor.h"
#include "gateway/storage/in_flight_limiter.h"
#include "gateway/storage/location_cache.h"
#include "gateway/storage/lookup_batcher.h"
#include "gateway/storage/node_pool.h"
#include "gateway/storage/popularity_table.h"
#include "gateway/storage/read_coalescer.h"
#include "gateway/storage/read_cost_model.h"
#include "gateway/storage/read_reporter.h"
#include "gateway/storage/replica_chooser.h"
#include "gateway/storage/slice_cache.h"
#include "gateway/storage/write_pool.h"

namespace stripeline::gateway {

class Packer;

// What exists once in a gateway process. Set the members up to `metrics`, on the main event loop,
// and await cluster.Start() before the workers serve. It must outlive all event loops.
struct SharedResources {
  // An upload computes up to two slow digests at once. The threads also decode.
  static constexpr int kComputeThreadsPerWorker = 2;

  const ClusterConfig& config;
  const GatewayOptions options;
  const PlacementOptions placement;
  const TlsContext cluster_tls;
  const Executor main_executor;
  const std::vector<Executor> worker_executors;
  GatewayMetrics metrics;

  MetaGroups meta{main_executor, cluster_tls, config};  // Only for the main loop.
  ClusterMonitor cluster{main_executor, meta.root(), worker_executors};
  NodePool nodes{cluster, worker_executors, cluster_tls};
  ReplicaChooser replica_chooser{cluster, placement};
  GroupMonitor group_monitor{main_executor, meta, cluster.watcher()};
  ReadReporter reporter{main_executor, meta};
  std::vector<LookupBatcher> lookup_batchers = std::vector<LookupBatcher>(kMaxGroupCount);
  WritePool write_pool{main_executor, meta};
  BacklogThrottle backlog_throttle{cluster, meta, config.gateways.size(), metrics.delayed_uploads};
  BucketCounter bucket_counter;
  LocationCache location_cache;
  ForeignBlockCache foreign_block_cache;
  ReadCostModel read_costs;
  DecodeLimiter decode_limiter;
  InFlightLimiter read_ahead_limiter{16 * kMiB, 500ms};
  InFlightLimiter hedge_limiter{8 * kMiB, 100ms};  // Also for decodes around a slow holder.
  PopularityTable popularity;
  ReadCoalescer read_coalescer;
  SliceCache slice_cache{options.cache_memory_bytes};
  BlockingPool compute_pool{kComputeThreadsPerWorker * static_cast<int>(worker_executors.size())};
  std::atomic<uint64_t> uploading_bytes = 0;  // The declared sizes of the writes in progress.
  Packer* packer = nullptr;                   // Set by its constructor.
};

}  // namespace stripeline::gateway
