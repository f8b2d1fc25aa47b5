#include "archiver/archiver.h"
#include "cli/role_command.h"

namespace stripeline {
namespace {

void DefineArchiver(CLI::App& root) {
  DefineRoleCommand(root, Role::kArchiver, "Run an archiver: the leader or a standby", RunArchiver);
}

const CommandRegistration kArchiver(DefineArchiver);

}  // namespace
}  // namespace stripeline
