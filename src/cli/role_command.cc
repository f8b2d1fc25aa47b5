#include "cli/role_command.h"

#include <memory>

namespace stripeline {

CLI::App* DefineRoleCommand(CLI::App& root, Role role, const std::string& description,
                            RoleFunction function) {
  CLI::App* command = root.add_subcommand(GetRoleName(role), description);
  auto name = std::make_shared<std::string>();
  command->add_option("--name", *name, "This process's name in the configuration")->required();
  SetConfigAction(*command, [role, name, function](ClusterConfig config) {
    return RunRole(std::move(config), role, *name, function);
  });
  return command;
}

}  // namespace stripeline
