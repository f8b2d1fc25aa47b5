#pragma once

#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Schedules a restore or a rollback of the metadata and, in some schedules, a second restore.
void ScheduleRollbacks(World& world);

}  // namespace stripeline::simulation
