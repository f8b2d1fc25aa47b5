#pragma once

#include "proto/meta.pb.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Makes `request`, which `meta` has just received, that of a client with the bug of `world`.
void ApplyPlantedBug(World& world, proto::MetaRequest& request);
// Changes `response` to what a client with the bug of `world` takes it to mean.
void ApplyPlantedBug(World& world, const proto::MetaRequest& request,
                     proto::MetaResponse& response);

}  // namespace stripeline::simulation
