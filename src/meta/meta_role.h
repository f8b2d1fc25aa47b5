#pragma once

#include "net/role.h"

namespace stripeline {

// Runs one member of the metadata service. Returns only on a fatal error.
Task<absl::Status> RunMeta(RoleContext& context);

}  // namespace stripeline
