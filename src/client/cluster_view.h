#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/address.h"
#include "base/ids.h"
#include "client/cluster_snapshot.h"
#include "client/meta_client.h"
#include "client/node_table_client.h"
#include "net/async.h"
#include "topology/topology.h"

namespace stripeline {

// Returns the racks, nodes and node states of a complete `view`, without share overrides. A node
// is `alive` in it only if it sends heartbeats and has reconciled.
absl::StatusOr<Topology> BuildTopology(const proto::ClusterView& view);

// Keeps a copy of the cluster view current by polling `meta` for its changes. A process has one.
// While `meta` is unreachable the last view stays in place. Used from one event loop; it and `meta`
// must outlive that loop's tasks.
//
// view() and topology() are replaced in place by each update, so do not keep references to their
// elements across a suspension. Node and rack IDs stay valid until a recovery of the metadata
// (metadata/recovery.h), which can remove them or assign them to other nodes.
class ClusterViewWatcher {
 public:
  ClusterViewWatcher(Executor executor, MetaClient& meta,
                     proto::ViewPrecision precision = proto::VIEW_EXACT)
      : executor_(std::move(executor)), meta_(meta), precision_(precision) {}

  // Starts polling in the background.
  void Start();

  // For a caller that keeps node IDs: after a recovery of the metadata, the view stays as it was,
  // is_invalidated() is true and Refresh returns Aborted.
  void InvalidateOnRecovery() { invalidates_on_recovery_ = true; }
  bool is_invalidated() const { return is_invalidated_; }

  // Fetches the view now, for example on meeting a node ID that topology() does not have yet.
  // Works without Start.
  Task<absl::Status> Refresh(Duration timeout = kDefaultMetaTimeout) {
    return Poll(/*max_age=*/0s, timeout);
  }

  Task<void> WaitUntilLoaded() { return loaded_.Wait(); }
  // Returns after the next successful poll.
  Task<void> WaitForUpdate() { return updated_.Wait(); }

  // The view has every change before this time.
  TimePoint view_time() const { return view_time_; }

  // `racks`, `nodes` and `statuses` are complete and indexed by ID. Empty until loaded.
  const proto::ClusterView& view() const { return view_; }
  const Topology& topology() const { return topology_; }

  // `node` must be below topology().node_count().
  const proto::NodeRecord& node(NodeId node) const { return view_.nodes(static_cast<int>(node)); }
  const proto::NodeStatus& status(NodeId node) const {
    return view_.statuses(static_cast<int>(node));
  }
  // The node's base port.
  Address GetAddress(NodeId node_id) const { return GetNodeAddress(node(node_id)); }

  // Returns a copy for other threads: the same one until the view changes.
  std::shared_ptr<const ClusterSnapshot> GetSnapshot();

 private:
  Task<void> PollForever();
  Task<absl::Status> Poll(Duration max_age, Duration timeout);
  absl::Status ApplyDelta(ClusterViewDelta delta);
  absl::Status ApplyRecords(ClusterViewDelta& delta);
  void ChangeStatus(NodeId node_id, absl::FunctionRef<void(proto::NodeStatus&)> change);
  void UpdateNodeState(NodeId node_id);

  Executor executor_;
  MetaClient& meta_;
  proto::ViewPrecision precision_;
  proto::NodeTablePosition position_;
  proto::ClusterView view_;
  Topology topology_;
  ClusterSnapshot shared_parts_;  // A part is nullptr if it has changed since GetSnapshot.
  std::shared_ptr<const ClusterSnapshot> snapshot_;
  Semaphore poll_lock_{1};
  TimePoint view_time_;
  bool invalidates_on_recovery_ = false;
  bool is_invalidated_ = false;
  Event loaded_;
  Condition updated_;
};

}  // namespace stripeline
