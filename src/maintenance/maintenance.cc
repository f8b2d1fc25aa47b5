#include "maintenance/maintenance.h"

#include <deque>

#include "maintenance/compactor.h"
#include "maintenance/drain_finisher.h"
#include "maintenance/hot_replicator.h"
#include "maintenance/misplacement_finder.h"
#include "maintenance/rebalancer.h"
#include "maintenance/repairer.h"
#include "maintenance/scrubber.h"

namespace stripeline {

Task<void> RunMaintenance(MaintenanceServices services) {
  MaintenanceMetrics metrics(services.metrics);
  Repairer repairer(services, metrics);
  Scrubber scrubber(services, metrics);
  services.damage.ObserveDamagedCopies([&](NodeId node) { scrubber.ExpediteNode(node); });
  DrainFinisher drains(services);
  Rebalancer rebalancer(services, repairer, metrics);
  HotReplicator hot_replicator(services, repairer);
  Spawn(services.executor, drains.RunForever());
  Spawn(services.executor, rebalancer.RunForever());
  Spawn(services.executor, scrubber.RunForever());
  std::deque<Compactor> compactors;
  for (GroupId meta_group = 0; meta_group < services.groups.group_count(); ++meta_group) {
    Spawn(services.executor, hot_replicator.RunForever(meta_group));
    Spawn(services.executor, FindMisplacedBlocks(services, repairer, meta_group));
    Spawn(services.executor,
          compactors.emplace_back(services, metrics, repairer, meta_group).RunForever());
  }
  co_await repairer.RunForever();
}

}  // namespace stripeline
