#include "node/node_context.h"

#include <utility>

namespace stripeline {

NodeContext::NodeContext(NodeExecutors node_executors, TlsContext tls_context,
                         const NodeOptions& node_options, DiskSet& disk_set,
                         prometheus::Registry& registry)
    : executors(std::move(node_executors)),
      tls(std::move(tls_context)),
      options(node_options),
      disks(disk_set),
      metrics(NodeMetrics::Register(registry)) {}

}  // namespace stripeline
