#include "maintenance/maintenance.h"

#include "maintenance/compactor.h"
#include "maintenance/rebalancer.h"
#include "maintenance/repair_finder.h"
#include "maintenance/repairer.h"
#include "maintenance/scrubber.h"

namespace stripeline {

Task<void> RunMaintenance(MaintenanceServices services) {
  MaintenanceMetrics metrics(services.metrics);
  Repairer repairer(services, metrics);
  Scrubber scrubber(services, metrics);
  RepairFinder finder(services, repairer, scrubber);
  Rebalancer rebalancer(services, repairer, metrics);
  finder.Start();
  Spawn(services.executor, rebalancer.RunForever());
  Spawn(services.executor, scrubber.RunForever());
  Compactor compactor(services, metrics, repairer);
  Spawn(services.executor, compactor.RunForever());
  co_await repairer.RunForever();
}

}  // namespace stripeline
