#pragma once

#include "cli/command.h"

namespace stripeline {

// Waits until a write quorum of nodes has stored the latest record of metadata/policy.h. The change
// is in force already, so this only prints a warning if too few nodes run, or after a few seconds.
Task<void> WaitForPolicyReplication(const ClientContext& context);

// Returns the error to report for a policy change that failed with `status`. The archiver leader
// does not answer while recovered metadata waits for the nodes, so the cause comes from `meta`.
Task<absl::Status> ExplainPolicyFailure(const ClientContext& context, absl::Status status);

}  // namespace stripeline
