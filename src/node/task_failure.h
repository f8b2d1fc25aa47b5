#pragma once

// Errors of a task carry their culprit as a status payload, up to the TaskFailure of the response.

#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "proto/node.pb.h"

namespace stripeline {

// Blames `copy_id` if `status` says that it is absent or corrupt.
absl::Status BlameSource(absl::Status status, const std::string& copy_id);
// Blames the disk if `status` says that it is full.
absl::Status BlameDisk(absl::Status status);
// Names the flow, and blames its peer if `status` is a network error.
absl::Status BlamePeer(const absl::Status& status, const proto::TaskFlow& flow);

proto::TaskFailure ToTaskFailure(const absl::Status& status);

}  // namespace stripeline
