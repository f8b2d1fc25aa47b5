#include "cli/role_command.h"
#include "node/node_role.h"

namespace stripeline {
namespace {

void DefineNode(CLI::App& root) {
  DefineRoleCommand(root, Role::kNode, "Run a storage node", RunNode);
}
const CommandRegistration kNode(DefineNode);

}  // namespace
}  // namespace stripeline
