#pragma once

#include <prometheus/registry.h>

#include <functional>

#include "client/cluster_view.h"
#include "client/meta_groups.h"
#include "dispatch/plan_runner.h"
#include "maintenance/damage_monitor.h"
#include "maintenance/options.h"

namespace stripeline {

struct RebalanceProgress {
  uint64_t remaining_bytes = 0;
  uint64_t moved_bytes = 0;  // Only grows.
};

// What maintenance uses of the archiver leader. Everything in it lives until the process ends.
struct MaintenanceServices {
  MaintenanceOptions options;
  Executor executor;
  MetaGroups& groups;
  const ClusterViewWatcher& cluster;
  DamageMonitor& damage;
  RebalanceProgress& rebalancing;
  PlanRunner& runner;  // On the repair port and share.
  prometheus::Registry& metrics;
  std::function<bool()> is_job_running;
  // Queues the tombstones of a transaction for deletion, ahead of the reclaimer's next poll.
  std::function<void(const google::protobuf::RepeatedPtrField<proto::CopyRecord>&)> add_tombstones;
};

// Repairs, drains, compacts and scrubs for as long as the process leads. Never returns. It keeps
// no state that a new leader needs.
Task<void> RunMaintenance(MaintenanceServices services);

}  // namespace stripeline
