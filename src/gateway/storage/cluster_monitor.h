#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

#include "client/cluster_view.h"
#include "gateway/storage/cluster_state.h"

namespace stripeline::gateway {

// The one cluster view of a gateway process. It watches `meta` on the process's main event loop,
// and hands each version to the workers' loops. It must outlive all of them.
class ClusterMonitor {
 public:
  ClusterMonitor(const Executor& executor, MetaClient& meta, const std::vector<Executor>& workers);

  // Returns once the view is loaded and, within a timeout, has `expected_node_count` live nodes.
  // Call it on the main loop, before the workers serve.
  Task<void> Start(size_t expected_node_count);

  // Only for the main loop.
  const Executor& executor() const { return executor_; }
  ClusterViewWatcher& watcher() { return watcher_; }
  size_t CountAliveNodes() const;

  // Only for that worker's loop; the index after the last is that of the main loop. The result is
  // valid until the caller suspends.
  const ClusterState& GetState(size_t worker_index) const { return *workers_[worker_index].state; }

  // For any loop. Returns whether the state may lack a failure that the root would have noticed.
  bool IsStale() const;
  // For any loop. After success, the caller's state is newer than the call.
  Task<absl::Status> Refresh();
  // For any loop. Refreshes the view first.
  Task<absl::StatusOr<bool>> AreDeletesFrozen();

 private:
  struct Worker {
    Executor executor;
    std::shared_ptr<const ClusterState> state;
  };

  void PublishState();
  Task<void> PublishUpdates();
  Task<absl::Status> RefreshAndPublish();
  Task<absl::StatusOr<bool>> FetchDeleteFreeze();

  const Executor executor_;
  ClusterViewWatcher watcher_;
  std::shared_ptr<const ClusterSnapshot> published_snapshot_;
  std::vector<Worker> workers_;
  std::atomic<TimePoint> view_time_;
};

}  // namespace stripeline::gateway
