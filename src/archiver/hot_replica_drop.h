#pragma once

#include "archiver/leader_services.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// Drops the hot replicas of the blocks that are cold again by the rule of `job`. Their stripes are
// whole, so nothing is encoded. Skips a metadata group that is down, which a later job covers.
Task<void> DropColdHotReplicas(LeaderServices& services, proto::JobRecord job);

}  // namespace stripeline
