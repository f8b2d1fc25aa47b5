#pragma once

#include <vector>

#include "gateway/storage/backend.h"

namespace stripeline::gateway {

// Restored metadata may list a part whose blocks were deleted after the backup. Reads one byte of
// each extent that `parts` include, and returns InvalidPart if it is lost, or else Unavailable if
// it is unreadable.
Task<absl::Status> VerifyRestoredParts(Backend& backend,
                                       std::vector<const proto::PartRecord*> parts);

}  // namespace stripeline::gateway
