#pragma once

#include "net/role.h"
#include "net/rpc.h"

namespace stripeline {

// Answers other members' requests for this machine's wall clock, and starts a task that keeps this
// process's cluster time at the median of the wall clocks of the root's voters. See
// journal/cluster-time.md.
void StartClockPoller(RoleContext& context, RpcServer& server,
                      std::vector<ProcessConfig> root_metas);

}  // namespace stripeline
