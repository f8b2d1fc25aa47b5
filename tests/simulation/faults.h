#pragma once

#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Schedules random faults between now and `world.fault_end_time`, by which all of them have ended.
// Any number of processes may be down at once, but at most two nodes ever lose synced data.
void ScheduleFaults(World& world);

// Crashes, pauses or cuts off `process` for a while.
void InjectProcessFault(World& world, Process& process);

}  // namespace stripeline::simulation
