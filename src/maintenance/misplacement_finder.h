#pragma once

#include "maintenance/maintenance.h"
#include "maintenance/repairer.h"

namespace stripeline {

// Feeds the repairer from one metadata group's index of the blocks that have too many replicas, in
// a rack or in all. Never returns. Its arguments live until the process ends.
Task<void> FindMisplacedBlocks(const MaintenanceServices& services, Repairer& repairer,
                               GroupId meta_group);

}  // namespace stripeline
