#pragma once

#include <set>

#include "cli/meta_connection.h"

namespace stripeline {

// Returns FailedPrecondition if switching `nodes` off would stop the metadata service or make data
// unreadable, counting what is down or in maintenance already. Refreshes the cluster view.
Task<absl::Status> CheckMaintenanceIsSafe(const ClientContext& context, MetaConnection& connection,
                                          std::set<NodeId> nodes);

}  // namespace stripeline
