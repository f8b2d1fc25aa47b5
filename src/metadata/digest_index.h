#pragma once

// The stored digests (metadata/copy_digest.h) of the live and spare copies. A writer of version
// 0.2.1 would not maintain them, so MigrateCopyDigests builds them in key order of the copy index,
// once the cluster version excludes such a writer. Entries that it has passed are maintained from
// then on.

#include "metadata/transaction.h"

namespace stripeline::metadata {

// For each change of a block record. An empty record stands for a block that does not exist.
void UpdateCopyDigests(Transaction& state, const proto::BlockRecord& before,
                       const proto::BlockRecord& after);

// Returns whether the migration has passed all entries of the node's copy index.
bool HasCopyDigests(const Reader& state, NodeId node_id);

// Returns whether MigrateCopyDigests has work to do.
bool IsDigestMigrationDue(const Reader& state);

}  // namespace stripeline::metadata
