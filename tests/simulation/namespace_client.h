#pragma once

#include "client/meta_groups.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Writes, copies, lists and deletes the keys of kScratchBucket, and the bucket itself, until the
// faults end. All such clients share those keys, so their operations conflict.
Task<void> RunNamespaceClient(World& world, MetaGroups& meta);

}  // namespace stripeline::simulation
