#pragma once

#include <deque>

#include "client/cluster_view.h"

namespace stripeline::benchmarks {

// The part of a gateway that follows the node table.
struct ViewFollower {
  ViewFollower(const Executor& executor, const TlsContext& tls, const ClusterConfig& config)
      : meta(executor, tls, config), watcher(executor, meta, proto::VIEW_SUMMARY) {}

  MetaClient meta;
  ClusterViewWatcher watcher;
};

// Returns once `count` followers have loaded the table.
inline Task<void> StartViewFollowers(Executor executor, const TlsContext& tls,
                                     const ClusterConfig& config, int count,
                                     std::deque<ViewFollower>& followers) {
  for (int index = 0; index < count; ++index) {
    ClusterViewWatcher& watcher = followers.emplace_back(executor, tls, config).watcher;
    watcher.Start();
    co_await watcher.WaitUntilLoaded();
  }
}

}  // namespace stripeline::benchmarks
