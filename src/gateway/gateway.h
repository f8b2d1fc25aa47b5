#pragma once

#include "net/role.h"

namespace stripeline::gateway {

// Runs the S3 gateway. It accepts connections on the role's event loop and serves each on one of
// several worker loops.
Task<absl::Status> RunGateway(RoleContext& context);

}  // namespace stripeline::gateway
