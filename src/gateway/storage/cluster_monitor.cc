#include "gateway/storage/cluster_monitor.h"

#include <boost/asio/dispatch.hpp>
#include <utility>

#include "net/run_on_executor.h"

namespace stripeline::gateway {
namespace {

// When a whole cluster starts, the first writes should not all go to the nodes that came up first.
constexpr Duration kNodeStartTimeout = 3s;
constexpr Duration kNodeStartPollInterval = 50ms;
constexpr Duration kMaxViewAge = 1s;  // Over two polls.

}  // namespace

ClusterMonitor::ClusterMonitor(const Executor& executor, MetaClient& meta,
                               const std::vector<Executor>& workers)
    : executor_(executor), watcher_(executor, meta, proto::VIEW_SUMMARY) {
  for (const Executor& worker : workers) workers_.push_back({.executor = worker});
  workers_.push_back({.executor = executor});
}

Task<void> ClusterMonitor::Start(size_t expected_node_count) {
  watcher_.Start();
  co_await watcher_.WaitUntilLoaded();
  const TimePoint deadline = Clock::now() + kNodeStartTimeout;
  while (CountAliveNodes() < expected_node_count && Clock::now() < deadline) {
    co_await Sleep(kNodeStartPollInterval);
  }
  SpawnNow(executor_, PublishUpdates());
}

size_t ClusterMonitor::CountAliveNodes() const {
  size_t count = 0;
  for (NodeId node = 0; node < watcher_.topology().node_count(); ++node) {
    if (watcher_.topology().node_state(node).alive) ++count;
  }
  return count;
}

Task<absl::Status> ClusterMonitor::Refresh() {
  return RunOnExecutor(executor_, RefreshAndPublish());
}

Task<absl::StatusOr<bool>> ClusterMonitor::AreDeletesFrozen() {
  return RunOnExecutor(executor_, FetchDeleteFreeze());
}

bool ClusterMonitor::IsStale() const { return Clock::now() - view_time_.load() > kMaxViewAge; }

void ClusterMonitor::PublishState() {
  view_time_ = watcher_.view_time();
  const std::shared_ptr<const ClusterSnapshot> snapshot = watcher_.GetSnapshot();
  if (std::exchange(published_snapshot_, snapshot) == snapshot) return;
  const auto state = std::make_shared<const ClusterState>(snapshot);
  for (Worker& worker : workers_) {
    asio::dispatch(worker.executor, [&worker, state] { worker.state = state; });
  }
}

Task<void> ClusterMonitor::PublishUpdates() {
  while (true) {
    PublishState();
    co_await watcher_.WaitForUpdate();
  }
}

// The caller's loop receives the state before the result.
Task<absl::Status> ClusterMonitor::RefreshAndPublish() {
  CO_RETURN_IF_ERROR(co_await watcher_.Refresh());
  PublishState();
  co_return absl::OkStatus();
}

Task<absl::StatusOr<bool>> ClusterMonitor::FetchDeleteFreeze() {
  CO_RETURN_IF_ERROR(co_await watcher_.Refresh());
  co_return watcher_.view().cluster().deletes_frozen();
}

}  // namespace stripeline::gateway
