#pragma once

#include <functional>

#include "client/meta_client.h"
#include "node/node_context.h"

namespace stripeline {

// Compares the node's files with its copy index in `meta` and reports the differences. Once this
// has returned OK, the incarnation counts toward durability. It deletes nothing: `meta` tombstones
// the files that it does not know. Safe while the node serves writes and deletes.
// Calls `on_reconciled` before it examines the unknown files, which may mean reading them in full.
Task<absl::Status> ReconcileWithMeta(NodeContext& context, MetaClient& meta,
                                     std::function<void()> on_reconciled);

}  // namespace stripeline
