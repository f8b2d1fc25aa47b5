#pragma once

#include <functional>
#include <vector>

#include "client/meta_client.h"
#include "node/node_context.h"

namespace stripeline {

struct ReconcileOptions {
  proto::NodeRecord record;
  // Whether to look for files that are shorter than their records, as after a rollback of a disk.
  std::function<bool(DiskIndex)> checks_lengths;
  // Gets the disks that were compared, just before the incarnation counts toward durability.
  std::function<Task<void>(std::vector<IndexedDisk>)> on_compared;
  // Called before the unknown files are examined, which may mean reading them in full.
  std::function<void()> on_reconciled;
};

// Compares the files of the node's working disks with its copy index in `meta` and reports the
// differences. A disk that hangs or fails is left out. It deletes nothing: `meta` tombstones the
// files that it does not know. Safe while the node serves writes and deletes.
Task<absl::Status> ReconcileWithMeta(NodeContext& context, MetaClient& meta,
                                     ReconcileOptions options);

}  // namespace stripeline
