#pragma once

#include "client/meta_groups.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Creates kLifecycleBucket with its retention, before the processes start.
void CreateLifecycleBucket(World& world);

// Changes the bucket's rule and undeletes its objects until the faults end. Then it undeletes all,
// and leaves a rule in force.
Task<void> RunLifecycleClient(World& world, MetaGroups& meta);

}  // namespace stripeline::simulation
