#pragma once

#include <map>
#include <set>

#include "client/cluster_view.h"
#include "client/meta_client.h"
#include "net/rpc.h"

namespace stripeline {

// Stores the manifests of the parities that version 0.1.0 wrote, without which a restore cannot
// use them. It reads no payload. Every archiver runs it; they take the nodes in random order and
// skip those that are confirmed.
//
// Those parities all belong to the root metadata group.
//
// It and its arguments live until the process ends. `cluster` must be loaded and must not follow a
// recovery of the metadata.
class ManifestBackfill {
 public:
  ManifestBackfill(const Executor& executor, const TlsContext& tls, MetaClient& meta,
                   const ClusterViewWatcher& cluster)
      : executor_(executor), meta_(meta), cluster_(cluster), client_(executor, tls) {}

  // Starts the first nodes before it returns.
  void Start();

  // Returns once no node is in progress, or after `timeout`.
  Task<void> WaitUntilIdle(Duration timeout);

 private:
  struct Pass {
    TimePoint retry_time;
    Duration retry_delay{};
  };

  Task<void> StartNodesForever();
  void StartDueNodes();
  bool IsDue(const proto::NodeRecord& node) const;
  Task<void> RunPass(NodeId node);
  Task<absl::Status> StoreNodeManifests(NodeId node);
  // A failed write only updates `write_status`, so that one disk does not keep the others waiting.
  Task<absl::Status> StorePageManifests(NodeId node, const proto::ListCopiesResponse& page,
                                        absl::Status& write_status);

  Executor executor_;
  MetaClient& meta_;
  const ClusterViewWatcher& cluster_;
  RpcClient client_;
  std::set<NodeId> running_nodes_;
  std::map<NodeId, Pass> last_passes_;
  Condition pass_finished_;
};

}  // namespace stripeline
