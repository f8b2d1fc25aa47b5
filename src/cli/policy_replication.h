#pragma once

#include "cli/command.h"

namespace stripeline {

// Waits until three nodes, or all that run, have stored the latest record of metadata/policy.h. The
// change is in force already, so this only prints a warning after a timeout of a few seconds.
Task<void> WaitForPolicyReplication(const ClientContext& context);

}  // namespace stripeline
