#pragma once

#include "client/meta_client.h"
#include "net/rpc.h"

namespace stripeline::benchmarks {

// Answers the listings of fsck. A stub has no files, so it reads them from the copy index, which
// doubles those reads. Beside `orphan_fraction` of its copies, it has an orphan of the same block.
void RegisterFileMethods(RpcServer& server, MetaClient& meta, NodeId node, uint64_t incarnation,
                         double orphan_fraction);

// Makes the reads of a restarted node's reconcile, if the digests of `differing_count` prefixes
// differ. Those of all differ if the metadata has none.
Task<absl::Status> ReadDifferingCopies(MetaClient& meta, NodeId node, int differing_count);

}  // namespace stripeline::benchmarks
