#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/meta_client.h"
#include "node/node_context.h"

namespace stripeline {

struct DiskFiles {
  IndexedDisk disk;
  std::vector<CopyId> copy_ids;   // Sorted.
  std::vector<uint64_t> lengths;  // Payload bytes, parallel to `copy_ids`, if they were requested.
};

// The files of a node's working disks. They are listed before a copy index is read: a copy enters
// the index before its file is written, so a listed file that the index lacks is garbage.
struct FileInventory {
  proto::NodeRecord record;  // As of the start of the listing.
  uint64_t incarnation = 0;
  std::vector<DiskFiles> disks;
};

// A disk that hangs or fails is left out.
Task<absl::StatusOr<FileInventory>> ListFileInventory(NodeContext& context,
                                                      proto::NodeRecord record, bool with_lengths);

struct ReconcileOptions {
  GroupId group_id = kRootGroup;
  // Whether to look for files that are shorter than their records, as after a rollback of a disk.
  // It needs the lengths of all disks.
  std::function<bool(const IndexedDisk&)> checks_lengths;
  // While this is true, a request that the group does not answer is repeated, so the pass resumes.
  std::function<bool()> is_inventory_current;
  // Gets the disks that were compared, just before the incarnation counts toward durability.
  std::function<Task<void>(std::vector<IndexedDisk>)> on_compared;
  // Called after that, and before the unknown files are examined, which may mean reading them in
  // full.
  std::function<void(const std::vector<IndexedDisk>&)> on_reconciled;
};

// Compares the files that a group owns with its copy index in `meta`, and reports the differences.
// Only the prefixes whose digests differ are listed. It deletes nothing: `meta` tombstones the
// files that it does not know. Safe while the node serves writes and deletes.
Task<absl::Status> ReconcileWithGroup(NodeContext& context, MetaClient& meta,
                                      std::shared_ptr<const FileInventory> inventory,
                                      ReconcileOptions options);

}  // namespace stripeline
