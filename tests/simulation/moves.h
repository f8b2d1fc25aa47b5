#pragma once

#include "metadata/key_value.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Gives the slots random targets at random times, and for the last time when the faults end.
void ScheduleMoves(World& world);

// Call it before and after `meta` commits `writes`. If they are a step of a move, it may inject a
// fault or start a rollback right there.
void DisturbMoveStep(World& world, MetaServer& meta, const WriteSet& writes);

}  // namespace stripeline::simulation
