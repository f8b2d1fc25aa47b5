#include "cli/role_command.h"
#include "meta/meta_role.h"

namespace stripeline {
namespace {

void DefineMeta(CLI::App& root) {
  DefineRoleCommand(root, Role::kMeta, "Run a member of the metadata service", RunMeta);
}

const CommandRegistration kMeta(DefineMeta);

}  // namespace
}  // namespace stripeline
