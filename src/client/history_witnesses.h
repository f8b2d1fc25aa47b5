#pragma once

#include "client/cluster_view.h"
#include "net/rpc.h"
#include "net/task.h"

namespace stripeline {

// Asks a sample of the live nodes of `cluster` to sync the current history mark, and returns how
// many did. Each of them reveals a rollback to before this call, also after a power loss.
Task<size_t> SyncHistoryMarks(RpcClient& client, const ClusterViewWatcher& cluster);

}  // namespace stripeline
