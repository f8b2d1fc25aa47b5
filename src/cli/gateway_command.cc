#include "cli/role_command.h"
#include "gateway/gateway.h"

namespace stripeline {
namespace {

void DefineGateway(CLI::App& root) {
  DefineRoleCommand(root, Role::kGateway, "Run an S3 gateway", gateway::RunGateway);
}

const CommandRegistration kGateway(DefineGateway);

}  // namespace
}  // namespace stripeline
