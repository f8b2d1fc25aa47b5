#pragma once

#include <prometheus/registry.h>

#include <cstdint>
#include <utility>

#include "net/async.h"
#include "net/tls.h"
#include "node/node_metrics.h"
#include "node/node_options.h"
#include "protocol/grant_holder.h"
#include "store/piece_store.h"

namespace stripeline {

// What the parts of a node share. Used from the node's event loop, which never touches the disk.
struct NodeContext {
  NodeContext(Executor loop, TlsContext tls_context, const NodeOptions& node_options,
              PieceStore& piece_store, prometheus::Registry& registry)
      : executor(std::move(loop)),
        tls(std::move(tls_context)),
        options(node_options),
        store(piece_store),
        metrics(NodeMetrics::Register(registry)),
        read_pool(options.read_threads),
        write_pool(options.write_threads),
        fold_pool(options.task_threads),
        scan_pool(options.task_threads) {}

  const Executor executor;
  const TlsContext tls;
  const NodeOptions options;
  PieceStore& store;
  const NodeMetrics metrics;

  // Assigned by `meta`.
  NodeId node_id = 0;
  uint64_t incarnation = 0;
  GrantHolder grants;

  // Separate, so that a read never queues behind an fsync, nor a fold behind a whole-file scan.
  BlockingPool read_pool;
  BlockingPool write_pool;
  BlockingPool fold_pool;
  BlockingPool scan_pool;
};

}  // namespace stripeline
