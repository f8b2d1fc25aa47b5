#pragma once

#include <memory>

#include "base/address.h"
#include "base/ids.h"
#include "client/meta_client.h"
#include "net/async.h"
#include "topology/topology.h"

namespace stripeline {

// Returns the racks, nodes and node states of a complete `view`, without share overrides. A node
// is `alive` in it only if it sends heartbeats and has reconciled.
absl::StatusOr<Topology> BuildTopology(const proto::ClusterView& view);

Address GetNodeAddress(const proto::NodeRecord& node);

// Keeps a copy of the cluster view current by polling `meta`. While `meta` is unreachable the last
// view stays in place. Used from one event loop; it and `meta` must outlive that loop's tasks.
//
// view() and topology() are replaced in place by each update, so do not keep references to their
// elements across a suspension. Node and rack IDs stay valid until a recovery of the metadata
// (metadata/recovery.h), which can remove them or assign them to other nodes.
class ClusterViewWatcher {
 public:
  ClusterViewWatcher(Executor executor, MetaClient& meta, Duration poll_interval = 500ms)
      : executor_(std::move(executor)), meta_(meta), poll_interval_(poll_interval) {}

  // Starts polling in the background.
  void Start();

  // For a caller that keeps node IDs: after a recovery of the metadata, the view stays as it was,
  // is_invalidated() is true and Refresh returns Aborted.
  void InvalidateOnRecovery() { invalidates_on_recovery_ = true; }
  bool is_invalidated() const { return is_invalidated_; }

  // Fetches the view now, for example on meeting a node ID that topology() does not have yet.
  // Works without Start.
  Task<absl::Status> Refresh(Duration timeout = kDefaultMetaTimeout);

  Task<void> WaitUntilLoaded() { return loaded_.Wait(); }
  // Returns after the next successful poll.
  Task<void> WaitForUpdate() { return updated_.Wait(); }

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

 private:
  Task<void> PollForever();
  absl::Status Apply(proto::ClusterView update);

  Executor executor_;
  MetaClient& meta_;
  Duration poll_interval_;
  proto::ClusterView view_;
  Topology topology_;
  Semaphore refresh_lock_{1};
  TimePoint last_request_time_;  // Of the last successful poll.
  TimePoint next_disk_loads_time_;
  size_t disk_count_ = 0;
  bool invalidates_on_recovery_ = false;
  bool is_invalidated_ = false;
  Event loaded_;
  Condition updated_;
};

}  // namespace stripeline
