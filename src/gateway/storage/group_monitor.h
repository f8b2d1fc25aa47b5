#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "client/cluster_view.h"
#include "client/meta_groups.h"

namespace stripeline::gateway {

// Tracks which metadata groups answer, and limits the requests that wait for one that does not.
// Those would otherwise take the connections, admission slots and buffers of the other groups'
// keys. See journal/gateway-groups.md.
class GroupMonitor {
 public:
  // Per group that is down.
  static constexpr int kMaxWaitingRequestCount = 32;

  // Counts as a request in progress until it is destroyed.
  struct Decrement {
    void operator()(std::atomic<int>* count) const { --*count; }
  };
  using Ticket = std::unique_ptr<std::atomic<int>, Decrement>;

  // `meta` and `watcher` belong to the loop of `executor`, which the monitor must outlive.
  GroupMonitor(Executor executor, MetaGroups& meta, const ClusterViewWatcher& watcher);

  // Call it once the metadata has answered.
  void Start();

  // Returns when any group last answered. For the loop of `executor`.
  TimePoint answer_time() const { return answer_time_; }

  // The rest is thread-safe. The only group of a cluster is never down: no other needs protection.
  bool IsDown(GroupId group) const { return groups_[group].is_down; }
  // Admits a request for a key of `group`, or without `group` one that may need all groups. Returns
  // Unavailable if a needed group is down and kMaxWaitingRequestCount such requests are in
  // progress.
  absl::StatusOr<Ticket> AdmitRequest(std::optional<GroupId> group);

 private:
  struct Group {
    std::atomic<int> request_count = 0;
    std::atomic<bool> is_down = false;
  };

  Task<void> MonitorGroup(GroupId group);

  const Executor executor_;
  MetaGroups& meta_;
  const ClusterViewWatcher& watcher_;
  std::vector<Group> groups_;
  std::atomic<int> cross_group_request_count_ = 0;
  TimePoint answer_time_;
};

}  // namespace stripeline::gateway
