#pragma once

#include "cli/command.h"

namespace stripeline {

// Adds `rebalance` and `adopt-slots` to the `metadata` command.
void DefineSlotCommands(CLI::App& metadata);

}  // namespace stripeline
