#pragma once

#include "cli/command.h"

namespace stripeline {

// Waits until a write quorum of nodes has stored the latest record of metadata/policy.h. The change
// is in force already, so this only prints a warning if too few nodes run, or after a few seconds.
Task<void> WaitForPolicyReplication(const ClientContext& context);

}  // namespace stripeline
