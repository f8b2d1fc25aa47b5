#pragma once

#include <functional>

#include "archiver/attempt_store.h"
#include "archiver/group_monitor.h"
#include "archiver/reclaimer.h"
#include "client/meta_groups.h"
#include "config/cluster_config.h"
#include "dispatch/control_channel.h"
#include "dispatch/node_directory.h"
#include "net/async.h"

namespace stripeline {

// What jobs use of the leader. Everything in it lives until the process ends.
struct LeaderServices {
  const ClusterConfig& config;
  Executor executor;
  MetaGroups& groups;
  MetaClient& meta;  // The root.
  GroupMonitor& group_monitor;
  NodeDirectory& directory;
  ControlChannel& channel;  // The archival traffic class.
  AttemptStore& attempts;
  Reclaimer& reclaimer;
  BlockingPool& planning_pool;
  BlockingPool& forecast_pool;
  ArchiverLocation location;
  // Until then the links may still carry flows of the previous leader or the previous segment.
  TimePoint links_idle_at;
  // Set while archival flows may run. Receives the limit of a share that `directory` has applied.
  std::function<void(LeaseLimitHandle)> on_share_change;
};

}  // namespace stripeline
