#pragma once

// Errors of a task carry their origin as a status payload, up to the TaskFailure of the response.

#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "proto/node.pb.h"

namespace stripeline {

// Attributes `status` to `copy_id` if it says that it is absent or corrupt.
absl::Status AttributeToSource(absl::Status status, const std::string& copy_id);
// Attributes `status`, the result of writing an output, to a full or faulty disk, unless it says
// that the output was deleted meanwhile.
absl::Status AttributeToDisk(absl::Status status);
// Names the flow, and attributes `status` to its peer if it is a network error.
absl::Status AttributeToPeer(const absl::Status& status, const proto::TaskFlow& flow);

proto::TaskFailure ToTaskFailure(const absl::Status& status);

}  // namespace stripeline
