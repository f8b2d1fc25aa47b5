#include "node/node_context.h"

#include <utility>

#include "net/time_slice.h"

namespace stripeline {
namespace {

std::unique_ptr<BlockingPool> CreateBackgroundPool(const NodeOptions& options) {
  std::unique_ptr<BlockingPool> pool;
  StartBackgroundThread(options.task_priority, [&] {
    pool = std::make_unique<BlockingPool>(options.task_threads);
  }).join();
  return pool;
}

std::unique_ptr<BlockingPool> CreateReadPool(const NodeOptions& options) {
  std::unique_ptr<BlockingPool> pool;
  std::jthread([&] {
    SetTimeSlice(kReadPathTimeSlice);
    pool = std::make_unique<BlockingPool>(options.read_threads);
  }).join();
  return pool;
}

}  // namespace

NodeContext::NodeContext(NodeExecutors node_executors, TlsContext tls_context,
                         const NodeOptions& node_options, PieceStore& piece_store,
                         prometheus::Registry& registry)
    : executors(std::move(node_executors)),
      tls(std::move(tls_context)),
      options(node_options),
      store(piece_store),
      metrics(NodeMetrics::Register(registry)),
      read_pool(CreateReadPool(options)),
      write_pool(options.write_threads),
      fold_pool(CreateBackgroundPool(options)),
      scan_pool(CreateBackgroundPool(options)) {}

}  // namespace stripeline
