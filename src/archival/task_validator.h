#pragma once

#include <cstdint>

#include "base/status.h"
#include "proto/node.pb.h"

namespace stripeline {

// Returns InvalidArgument with the first violated rule unless a node can run `task`: IDs, indexes,
// row counts and lengths are consistent, no flow is listed twice, and the steps write each byte of
// each output exactly once.
absl::Status ValidateNodeTask(const proto::NodeTask& task);

// Returns how many bytes of a piece of `piece_length` bytes are in the range of `step`.
uint64_t ClipToStep(const proto::TaskStep& step, uint64_t piece_length);

}  // namespace stripeline
