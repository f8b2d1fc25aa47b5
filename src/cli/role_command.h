#pragma once

#include <string>

#include "cli/command.h"
#include "net/role.h"

namespace stripeline {

// Adds the command `stripeline ROLE --config FILE --name NAME` and returns it.
CLI::App* DefineRoleCommand(CLI::App& root, Role role, const std::string& description,
                            RoleFunction function);

}  // namespace stripeline
