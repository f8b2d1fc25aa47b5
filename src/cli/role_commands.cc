// `stripeline node`, `meta`, `gateway` and `archiver`: each runs one role in the foreground.

#include <memory>

#include "archiver/archiver.h"
#include "cli/command.h"
#include "gateway/gateway.h"
#include "meta/meta_role.h"
#include "net/role.h"
#include "node/node_role.h"

namespace stripeline {
namespace {

void DefineRole(CLI::App& root, Role role, const char* description, RoleFunction function) {
  CLI::App* command = root.add_subcommand(GetRoleName(role), description);
  auto name = std::make_shared<std::string>();
  command->add_option("--name", *name, "This process's name in the configuration")->required();
  SetConfigAction(*command, [role, name, function](ClusterConfig config) {
    return RunRole(std::move(config), role, *name, function);
  });
}

void DefineRoles(CLI::App& root) {
  DefineRole(root, Role::kNode, "Run a storage node", RunNode);
  DefineRole(root, Role::kMeta, "Run a member of the metadata service", RunMeta);
  DefineRole(root, Role::kGateway, "Run an S3 gateway", gateway::RunGateway);
  DefineRole(root, Role::kArchiver, "Run an archiver: the leader or a standby", RunArchiver);
}

const CommandRegistration kRoles(DefineRoles);

}  // namespace
}  // namespace stripeline
