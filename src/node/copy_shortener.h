#pragma once

#include "node/node_context.h"
#include "proto/node.pb.h"

namespace stripeline {

// Serves ShortenCopyRequest.
Task<absl::StatusOr<proto::ShortenCopyResponse>> ShortenCopy(NodeContext& context,
                                                             proto::ShortenCopyRequest request);

}  // namespace stripeline
